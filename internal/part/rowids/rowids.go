// Package rowids records each row's write id, so that exactly the rows of some
// writes can be taken out of a merged part. The ids are a second part with the
// same series and times, whose values are the ids.
package rowids

import (
	"math"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/part"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// maxStreams is how many streams a part may have. They are numbered from 0.
const maxStreams = 4

// Value returns an id as an integer value, which the part's codec packs as deltas.
func Value(id extent.WriteID) uint64 {
	return math.Float64bits(float64(uint64(id.Seq)*maxStreams + uint64(id.Stream)))
}

func idOf(value uint64) extent.WriteID {
	n := uint64(math.Float64frombits(value))
	return extent.WriteID{Stream: extent.StreamID(n % maxStreams), Seq: uint32(n / maxStreams)}
}

// Extract writes the rows of the wanted writes, which lie from minT to maxT.
func Extract(values, ids *part.Reader, want extent.IDs, minT, maxT int64, out *part.Writer) error {
	var idBlock *part.Contents
	var all, allIDs, kept rows.Samples
	idBlocks, at := ids.Footer().Blocks, 0
	for block, err := range values.Scan(values.Footer().Blocks) {
		if err != nil {
			return err
		}
		series, err := block.AllSeries()
		if err != nil {
			return err
		}
		for i := range series {
			if idBlock == nil || at == idBlock.Len() {
				if idBlock, err = ids.Block(idBlocks[0]); err != nil {
					return err
				}
				idBlocks, at = idBlocks[1:], 0
			}
			if err := block.Samples(i, minT, maxT, &all); err != nil {
				return err
			}
			if err := idBlock.Samples(at, minT, maxT, &allIDs); err != nil {
				return err
			}
			at++
			kept.Reset()
			for j, t := range all.Times {
				if want.Has(idOf(allIDs.Values[j])) {
					kept.Append(t, all.Values[j], all.Extra(j))
				}
			}
			if err := out.Add(&series[i], &kept); err != nil {
				return err
			}
		}
	}
	return nil
}
