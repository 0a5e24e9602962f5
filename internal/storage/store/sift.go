package store

import (
	"context"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// A part does not say which of its rows came from which write, so a write that has been merged can be had only with
// others. But known bounds each write's times, and what a peer missed usually lies in a few hours. The rows of those
// hours are all of the wanted writes and little else, so they are offered as a part of their own that claims just those.
// The rest must be of writes that the asker holds. Otherwise it would have rows that nothing claims, which repair
// never copies to the other replicas, and which verify would take for rows that those have lost.
//
// Likewise a small shelf's day is a sliver of a block or two. Whole blocks would have to be trimmed by each who got them.

const (
	// maxSiftedShare is the largest share of a part's time that is worth decoding the part to pick out.
	maxSiftedShare = 0.5
	// Sifting takes about as long for each series as a flush, and their labels come anyway. So
	// a part with manySiftedSeries is sifted only if that leaves out leastSparedRows of each.
	manySiftedSeries, leastSparedRows = 4096, 128
	// maxCutBlocks is the most blocks that are worth decoding to be rid of the unwanted keys in the first and last.
	maxCutBlocks = 8
	// maxSiftedBytes is the largest block that is sifted. The result must fit in one reply.
	maxSiftedBytes = 32 << 20
)

// Sieve says how to make an offered part, which is not stored anywhere, from one that is.
type Sieve struct {
	Part    lineage.PartID
	Keys    extent.Range
	Periods extent.Periods
}

// sift turns each offered part that has mostly rows of other times or keys than want's into one that is made by a Sieve.
func (s *Store) sift(offer *Offer, want extent.Extent, sieves map[lineage.PartID]*Sieve) {
	for i := range offer.Parts {
		p := &offer.Parts[i]
		if slices.ContainsFunc(p.Blocks, func(b part.Block) bool { return b.Size > min(s.MaxSeriesBytes(), maxSiftedBytes) }) {
			continue // a block is held whole to be sifted
		}
		if p.Sieve = sieves[p.Info.ID]; p.Sieve != nil {
			p.Info.ID, p.Info.Extent, p.Exact = s.newID(), p.Info.Extent.Intersect(want), false
			offer.Chain = append(offer.Chain, s.rootClaim(lineage.Split, p.Info.ID, p.Info.Extent))
		} else if len(p.Blocks) <= maxCutBlocks && !want.Hull().Covers(part.KeysOf(p.Blocks)) {
			p.Sieve = &Sieve{p.Info.ID, want.Hull(), extent.Periods{{MinTime: math.MinInt64, MaxTime: math.MaxInt64}}}
		}
	}
}

// sievesFor returns a Sieve for each of the parts that is worth one, given what the asker holds
// and the bounds of their writes.
func sievesFor(parts []*Part, want, held extent.Extent, times extent.Times) map[lineage.PartID]*Sieve {
	sieves, known := map[lineage.PartID]*Sieve{}, extent.Known{Times: times}
	for _, p := range parts {
		if p.Rows == 0 || want.Contains(p.Extent.ClipTo(want.Keys())) {
			continue
		}
		wanted := p.Extent.Intersect(want)
		periods := known.Periods(wanted, p.Day)
		share := periods.ShareOf(p.MinTime, p.MaxTime)
		if share > maxSiftedShare || p.Series >= manySiftedSeries && (1-share)*float64(p.Rows) < float64(leastSparedRows*p.Series) {
			continue
		}
		unwanted := p.Extent.ClipTo(wanted.Keys()).Subtract(want)
		if slices.Equal(periods.Union(known.Periods(unwanted, p.Day)), periods) {
			continue // the part has no rows at other times
		}
		others := unwanted.Subtract(held)
		if !known.Periods(others, p.Day).Overlaps(periods) {
			sieves[p.ID] = &Sieve{p.ID, extent.All, periods}
		}
	}
	return sieves
}

// ReadSifted is ReadBlocks for a part that a sieve makes. It returns the blocks that it has put at the start of buf.
func (s *Store) ReadSifted(ctx context.Context, day extent.Day, sieve *Sieve, blocks []part.Block, buf []byte) ([]part.Block, error) {
	err := s.readOffered(ctx, fileKey{day, sieve.Part}, func(p *Part) error {
		r, err := p.readRun(ctx, blocks, buf)
		if err != nil {
			return err
		}
		return pace.Compute(ctx, func() error {
			sifted, raw, err := r.Sift(ctx, blocks, buf, sieve.Keys, sieve.Periods, s.cfg.BlockBytes)
			if err == nil && int64(len(raw)) < part.Bytes(blocks) { // or the stored blocks, which have those rows too, are cheaper
				blocks = sifted
				copy(buf, raw)
			}
			return err
		})
	})
	return blocks, err
}
