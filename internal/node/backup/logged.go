package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// loggedBytes bounds the rows that one read takes from the log, where they are packed.
const loggedBytes = 1 << 20

// readLogged returns some of the needed writes from the log, with no row of any other.
func (s *Server) readLogged(ctx context.Context, need *query.Need, room int64) (*Slices, error) {
	writes, err := s.store.ReadWrites(ctx, need.Day, need.Extent, loggedBytes)
	if err != nil || len(writes) == 0 {
		return new(Slices), err
	}
	var extents []extent.Extent
	var all []seriesRows
	places := map[rows.Series]int{}
	for _, w := range writes {
		extents = append(extents, extent.OfWrite(w.Keys, w.ID))
		batch := w.Batch.Unpack()
		for i, h := range batch.Series {
			series := h.Series()
			at, seen := places[*series]
			if !seen {
				at, places[*series], all = len(all), len(all), append(all, seriesRows{Series: series})
			}
			all[at].Append(batch.Times[i], batch.Values[i], batch.Extra(i))
		}
	}
	slices.SortFunc(all, func(a, b seriesRows) int { return rows.Compare(a.Series, b.Series) })
	slice, raw, err := sliceOfRows(need.Day, extent.UnionAll(extents...), all)
	if size := int64(len(raw)); size > room {
		return &Slices{Withheld: size}, err
	}
	return &Slices{Payload: rpc.Payload{Bytes: raw}, Slices: []place.Slice{slice}, Logged: true}, err
}

// sliceOfRows encodes the rows of some writes, whose series are sorted.
func sliceOfRows(day extent.Day, writes extent.Extent, all []seriesRows) (place.Slice, []byte, error) {
	var out bytes.Buffer
	w := part.NewWriter(&out, 0)
	for _, r := range all {
		r.Normalize()
		if err := w.Add(r.Series, &r.Samples); err != nil {
			return place.Slice{}, nil, err
		}
	}
	footer, err := w.Finish(part.Footer{Info: part.Info{Keys: writes.Hull()}})
	return place.Slice{Day: day, Extent: writes, Tenants: footer.Tenants, Blocks: footer.Blocks}, out.Bytes()[:part.Bytes(footer.Blocks)], err
}
