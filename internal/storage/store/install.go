package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Slice is a run of adjacent blocks to copy from a peer's part.
type Slice struct {
	// Source.Blocks is the run. Raw yields its bytes, some whole blocks at a
	// time, and each piece need only last until the next is asked for.
	Source OfferedPart
	Raw    iter.Seq2[[]byte, error]
	// Within, if set, is the keys to claim. Blocks may reach beyond them, into what other nodes should hold.
	Within extent.Range
	// Chain and Times are those of the Offer.
	Chain []lineage.Claim
	Times extent.Times
}

// Install checks a slice's chain and checksums, writes it as a new part, and claims
// the source's extent over its keys. It decodes nothing. If Raw fails, the blocks that
// came before are installed all the same. Concurrent calls share the index's fsyncs.
func (s *Store) Install(ctx context.Context, slice Slice) error {
	if !s.isRunning() {
		return ErrClosed
	}
	history, err := slice.check()
	if err != nil {
		return fmt.Errorf("install: %w", err)
	}
	source := slice.Source.Info
	within := cmp.Or(slice.Within, extent.All)
	e, needed := source.Extent.Clip(part.KeysOf(slice.Source.Blocks)).Clip(within), false
	s.locked(func() {
		needed = !e.IsEmpty() && source.Day >= s.horizon && !s.dayIfAny(source.Day).settle(e.Hull()).inParts.Contains(e)
	})
	if !needed {
		return nil
	}

	id, job := s.newID(), s.newJob(source.Day)
	defer job.close()
	job.skipCache = true
	var fetch lineage.Claim
	var cutShort error
	err = job.write(ctx, id, func(w *part.Writer, _ func() int64) (part.Footer, error) {
		var copied []part.Block
		if copied, cutShort = slice.copyTo(w); len(copied) == 0 {
			return part.Footer{}, cutShort
		}
		keys := part.KeysOf(copied)
		e = e.Clip(keys)
		fetch = s.claim(lineage.Fetch, []lineage.PartID{source.ID}, lineage.Output{Part: id, Keys: extent.Ranges{keys}.Intersect(extent.Ranges{within})})
		return part.Footer{Info: part.Info{Keys: keys, Extent: e}, Claim: fetch, Tenants: slice.Source.Tenants}, nil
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
	return cutShort
}

// check returns the catalog of the slice's chain, if that bears out the source's extent.
func (slice *Slice) check() (*lineage.Catalog, error) {
	source, blocks := slice.Source.Info, slice.Source.Blocks
	if len(blocks) == 0 {
		return nil, errors.New("the slice has no blocks")
	}
	for i := range blocks[1:] {
		if blocks[i+1].Keys.First != blocks[i].Keys.Last.Next() { // the claim would cover keys that were not copied
			return nil, fmt.Errorf("the blocks of part %v are not adjacent", source.ID)
		}
	}
	history, err := lineage.Replay(slice.Chain)
	if err != nil {
		return nil, err
	}
	return history, history.Check(source.ID, source.Extent)
}

// copyTo returns the blocks that w has taken, and why if they are not all. If w itself fails, none count.
func (slice *Slice) copyTo(w *part.Writer) ([]part.Block, error) {
	blocks, done := slice.Source.Blocks, 0
	for raw, err := range slice.Raw {
		if err != nil {
			return blocks[:done], err
		}
		first := done
		for left := int64(len(raw)); left > 0 && done < len(blocks); done++ {
			left -= blocks[done].Size
		}
		if err := w.AddBlocks(blocks[first:done], raw); err != nil {
			return nil, err
		}
	}
	if done < len(blocks) {
		return blocks[:done], io.ErrUnexpectedEOF
	}
	return blocks, nil
}

// boundedBy returns e, with the time bounds of the part that holds it.
func boundedBy(p index.Part, e extent.Extent) *extent.Known {
	return &extent.Known{Extent: e, Times: extent.Times{}.With(e.IDs(), p.MinTime, p.MaxTime)}
}
