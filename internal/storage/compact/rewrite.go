package compact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// errIndivisible means that a split would not help: the part is one key, or only its footer is over the limit.
// A trim would not if little of the part has been released.
var errIndivisible = errors.New("the part cannot be split")

// errTooLong means that a merge could make too long a block of one series. The next plan knows its inputs' blocks.
var errTooLong = errors.New("the parts may have too much of one series")

// rewrite adds a task, whose inputs a snapshot has pinned, to a Rewriting. Or it changes nothing but to record their damage.
func (c *Compactor) rewrite(ctx context.Context, t task, snapshot *store.Snapshot, into *store.Rewriting) error {
	class := pace.Merge
	if t.urgent {
		class = pace.Flush // queries pay for the parts, as writes would for heads
	}
	ctx = c.cfg.Budget.For(ctx, class)
	inputs, ok := pick(snapshot, t.inputs)
	if !ok {
		return store.ErrConflict
	}
	err := c.rewritePinned(ctx, t, inputs, into)
	if unreadable, ok := errors.AsType[*inputError](err); ok && ctx.Err() == nil {
		c.cfg.Store.Fail(ctx, inputs[unreadable.index], unreadable.error)
	}
	return err
}

// pick finds the planned inputs in a snapshot of one day, unless one has gone since.
func pick(snapshot *store.Snapshot, planned []*candidate) (inputs []*store.Part, ok bool) {
	if len(snapshot.Days) == 0 {
		return nil, false
	}
	live := snapshot.Days[0].Parts
	for _, c := range planned {
		i := slices.IndexFunc(live, func(p *store.Part) bool { return p.ID == c.id })
		if i < 0 {
			return nil, false
		}
		inputs = append(inputs, live[i])
	}
	return inputs, true
}

func (c *Compactor) rewritePinned(ctx context.Context, t task, inputs []*store.Part, into *store.Rewriting) error {
	sources, promised, err := open(ctx, inputs)
	if err != nil {
		return err
	}
	if t.kind == merge && c.makesTooLong(t, sources) {
		return errTooLong
	}
	if t.copies {
		if err := c.tryLongSeries(ctx, sources, t.policy.maxSeriesBytes); err != nil {
			return err
		}
	}
	sources[0].purges, sources[0].purgesOf = t.purges, tenant.Group(t.purges)
	if (t.kind == split && t.policy.fits(sources[0])) || (t.kind == trim && !sources[0].worthTrimming()) {
		return errIndivisible
	}
	cuts, err := t.policy.cuts(sources)
	if err != nil {
		return err
	}
	if len(inputs) == 1 && len(cuts) == 1 && t.kind != trim && t.kind != erase {
		return errIndivisible
	}
	r := rewriter{Compactor: c, sources: sources}
	exact := !slices.ContainsFunc(sources, func(s *source) bool { return !s.reader.Footer().ExactAs(inputs[s.index].ID) })
	return into.Add(ctx, t.day, inputs, cuts, func(i int, w *part.Writer) error {
		if exact {
			w.MarkExact()
		}
		if err := r.fill(ctx, cuts[i], w); err != nil {
			return err
		}
		if read := r.rowsIn.Load(); i == len(cuts)-1 && read != promised {
			return fmt.Errorf("%w: read %d rows of %d", errRowsLost, read, promised)
		}
		return nil
	})
}

// makesTooLong reports whether a merge, which was planned without knowing all its inputs' longest blocks, must be planned again.
// The index does not have those, so they are noted from the footers.
func (c *Compactor) makesTooLong(t task, sources []*source) bool {
	known := make([]*candidate, len(sources))
	for _, s := range sources {
		input := *t.inputs[s.index]
		for _, b := range s.blocksIn(extent.All) {
			input.longest = max(input.longest, b.Size)
		}
		known[s.index] = &input
	}
	var sum int64
	for _, l := range layersOf(known) {
		sum += l.longest()
	}
	if sum <= t.policy.maxSeriesBytes || !slices.ContainsFunc(t.inputs, func(in *candidate) bool { return in.longest == 0 }) {
		return false
	}
	for _, input := range known {
		c.notes[input.id].longest = max(input.longest, 1)
	}
	return true
}

// open returns the inputs as sources, and the number of their live rows. The
// earliest comes first, so that merging a series is usually appending to it.
func open(ctx context.Context, inputs []*store.Part) (sources []*source, rows int64, err error) {
	for i, p := range inputs {
		s := &source{index: i, keys: p.Extent.Keys()}
		if s.reader, err = p.Reader(ctx); err != nil {
			return nil, 0, s.blame(err)
		}
		n, err := s.liveRows()
		if err != nil {
			return nil, 0, err
		}
		sources, rows = append(sources, s), rows+n
	}
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.reader.Footer().MinTime, b.reader.Footer().MinTime) })
	return sources, rows, nil
}

// rewriter fills the outputs of one job.
type rewriter struct {
	*Compactor
	sources []*source
	rowsIn  atomic.Int64
}

func (r *rewriter) fill(ctx context.Context, cut extent.Range, w *part.Writer) error {
	sources := slices.DeleteFunc(slices.Clone(r.sources), func(s *source) bool { return !s.keys.Overlaps(cut) })
	steps, err := stepsFor(sources, cut)
	if err != nil {
		return err
	}
	for _, s := range sources {
		w.AddTenants(s.keptTenants())
	}
	for wave := range waves(steps, r.cfg.Store.MaxSeriesBytes()) {
		err := w.AddPieces(ctx, r.cfg.Runtime, len(wave), func(i int) (*part.Piece, error) {
			piece, rows, err := wave[i].run(sources, w)
			r.rowsIn.Add(rows)
			return piece, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
