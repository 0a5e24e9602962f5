package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/lineage"
	"github.com/corvane-telemetry/stemma/internal/part"
	"github.com/corvane-telemetry/stemma/internal/store/index"
)

// Slice is a run of adjacent blocks copied from a peer's part.
type Slice struct {
	// Source.Blocks is the run, and Raw its bytes.
	Source OfferedPart
	Raw    []byte
	// Chain and Times are those of the Offer.
	Chain []lineage.Claim
	Times extent.Times
}

// Install checks a slice's chain and checksums, writes it as a new part, and
// claims the source's extent over its keys. It decodes nothing, and does not
// keep Raw. Concurrent calls share the index's fsyncs.
func (s *Store) Install(ctx context.Context, slice Slice) error {
	if !s.isRunning() {
		return ErrClosed
	}
	source, blocks := slice.Source.Info, slice.Source.Blocks
	if len(blocks) == 0 {
		return errors.New("install: the slice has no blocks")
	}
	for i, b := range blocks[1:] {
		if b.Keys.First != blocks[i].Keys.Last.Next() { // the claim would cover keys that were not copied
			return fmt.Errorf("install: the blocks of part %v are not adjacent", source.ID)
		}
	}
	history, err := lineage.Replay(slice.Chain)
	if err == nil {
		err = history.Check(source.ID, source.Extent)
	}
	if err != nil {
		return fmt.Errorf("install: %w", err)
	}
	keys := part.KeysOf(blocks)
	e := source.Extent.Clip(keys)
	var needed bool
	s.locked(func() { needed = source.Day >= s.horizon && !s.dayIfAny(source.Day).settle(keys).inParts.Contains(e) })
	if !needed {
		return nil
	}

	id := s.newID()
	fetch := s.claim(lineage.Fetch, []lineage.PartID{source.ID}, lineage.Output{Part: id, Keys: extent.Ranges{keys}})
	job := s.newJob(source.Day)
	defer job.close()
	err = job.write(ctx, id, func(w *part.Writer, _ func() int64) (part.Footer, error) {
		footer := part.Footer{Info: part.Info{Keys: keys, Extent: e}, Claim: fetch, Tenants: slice.Source.Tenants}
		return footer, w.AddBlocks(blocks, slice.Raw)
	})
	if err != nil {
		return fmt.Errorf("install: %w", err)
	}
	chain := history.Chain(source.ID)
	s.locked(func() { chain = s.claims(s.dayIfAny(source.Day)).Lacks(chain) })
	job.edit.Claims = index.EncodeClaims(append(chain, fetch)...)
	job.edit.Known = &extent.Known{Extent: e, Times: slice.Times.Only(e.IDs())}
	if slice.Times.IsEmpty() {
		job.edit.Known = boundedBy(job.edit.Parts[0], e)
	}
	if err := s.editDay(job.edit); err != nil {
		return err
	}
	s.dropCovered(source.Day, e)
	return nil
}

// boundedBy returns e, with the time bounds of the part that holds it.
func boundedBy(p index.Part, e extent.Extent) *extent.Known {
	return &extent.Known{Extent: e, Times: extent.Times{}.With(e.IDs(), p.MinTime, p.MaxTime)}
}
