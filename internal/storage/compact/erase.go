package compact

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// erase is the one kind of job that leaves rows out. Its outputs claim the same writes as its input, so replicas
// that erase at different times still cover each other: they differ only in rows that nobody may read.
const erase jobKind = "erase"

// Eraser rewrites the parts that have rows which are purged. It judges a part by what is in it and stores
// nothing, so it does not matter how or when the part came. It is for one task.
type Eraser struct {
	compactor *Compactor
	purges    tenant.Purges
	// clean has the parts that were read, and have nothing of those purges.
	clean map[lineage.PartID]bool
}

// NewEraser returns an Eraser whose jobs take turns with the Compactor's.
func (c *Compactor) NewEraser() *Eraser { return &Eraser{compactor: c} }

// Erase goes over the parts once, and returns the purges for which it found rows. After an error some rows are left.
func (e *Eraser) Erase(ctx context.Context, purges tenant.Purges) (found tenant.Purges, err error) {
	c := e.compactor
	wasClean := e.clean
	if !slices.Equal(purges, e.purges) {
		wasClean = nil
	}
	e.purges, e.clean = purges, map[lineage.PartID]bool{}
	all := c.cfg.Store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	all.Close() // pinning them all for long would keep every merge's inputs on the disk
	var failures []error
	for _, view := range slices.Backward(all.Days) {
		var tasks []task
		for _, p := range view.Parts {
			var due tenant.Purges
			var err error
			if !wasClean[p.ID] {
				due, err = e.inspect(ctx, p)
			}
			switch {
			case err != nil:
				failures = append(failures, err)
			case len(due) == 0:
				e.clean[p.ID] = true
			default:
				tasks, found = append(tasks, e.taskFor(p, due)), append(found, due...)
			}
		}
		for batch := range batches(tasks) {
			failures = append(failures, e.run(ctx, batch))
		}
	}
	return found, errors.Join(failures...)
}

// inspect returns the purges of which a part has rows. The index rules out nearly every part unread.
func (e *Eraser) inspect(ctx context.Context, p *store.Part) (due tenant.Purges, err error) {
	var likely tenant.Purges
	for _, purge := range e.purges.In(p.Keys) {
		if p.MayHaveRowsOf(purge) {
			likely = append(likely, purge)
		}
	}
	if len(likely) == 0 {
		return nil, nil
	}
	cfg := &e.compactor.cfg
	ctx = cfg.Budget.For(ctx, pace.Merge)
	snapshot := cfg.Store.SnapshotParts(p.Keys, p.Day, p.Day)
	defer snapshot.Close()
	pinned, ok := pick(snapshot, []*candidate{{id: p.ID}})
	if !ok {
		return nil, nil // what has replaced it is looked at next time
	}
	reader, err := pinned[0].Reader(ctx)
	for i := 0; i < len(likely) && err == nil; i++ {
		var has bool
		if has, err = reader.MayHavePurged(likely[i], p.Extent.Keys()); has {
			due = append(due, likely[i])
		} else if err == nil {
			p.NoteCleanOf(likely[i])
		}
	}
	if err != nil && ctx.Err() == nil {
		cfg.Store.Fail(ctx, pinned[0], err)
	}
	return due, err
}

func (e *Eraser) taskFor(p *store.Part, due tenant.Purges) task {
	policy := e.compactor.policy()
	policy.shards = e.compactor.cfg.Shards(p.Day)
	input := &candidate{id: p.ID, extent: p.Extent, keys: p.Extent.Keys(), bytes: p.Size}
	return task{job{kind: erase, inputs: []*candidate{input}, purges: due}, p.Day, policy}
}

// run takes the turn for one batch, so that merges go on during a long purge.
func (e *Eraser) run(ctx context.Context, batch []task) error {
	c := e.compactor
	if err := c.turn.Acquire(ctx); err != nil {
		return err
	}
	defer c.turn.Release()
	for _, t := range batch {
		if id := t.inputs[0].id; c.notes[id] == nil {
			c.notes[id] = &note{seen: c.cfg.Calendar.Age()}
		}
	}
	var failures []error
	for _, o := range c.attempt(ctx, batch) {
		if !errors.Is(o.err, store.ErrConflict) {
			failures = append(failures, o.err)
		}
	}
	return errors.Join(failures...)
}

// mayLoseRowsOf reports whether a block cannot be copied. One with a tenant that keptTenants leaves out never can.
func (s *source) mayLoseRowsOf(b part.Block) bool {
	return slices.ContainsFunc(s.purges.In(b.Keys), func(p tenant.Purge) bool { return p.Series == nil || p.MayLieIn(b.Keys, b.MinTime, b.MaxTime) })
}

// keptTenants returns the tenants whose blocks may be copied. One that is being erased is named again if rows of it stay.
func (s *source) keptTenants() []string {
	if len(s.purges) == 0 {
		return s.reader.Footer().Tenants
	}
	return slices.DeleteFunc(slices.Clone(s.reader.Footer().Tenants), func(name string) bool {
		_, erased := s.purges.Of(name)
		return erased
	})
}

// eraseSeries is mergeSeries for the one entry of a series that may lose rows. It reads those too, and judges
// each row by itself, so that the checks of the output do not rest on the code that drops them.
func (m *merger) eraseSeries(series *rows.Series, w *part.Writer, e entry, purges tenant.Purges) error {
	var hash uint64
	for run, err := range e.runs(math.MinInt64, &m.next) {
		if err != nil {
			return e.source.blame(err)
		}
		m.rowsIn += int64(run.Len())
		for i, t := range run.Times {
			if !purges.Take(t, run.Extra(i)) {
				hash += hashRow(run.Row(i))
			}
		}
		purges.Drop(run)
		if err := w.Extend(series, run); err != nil {
			return err
		}
	}
	m.written.add(series, hash)
	return nil
}
