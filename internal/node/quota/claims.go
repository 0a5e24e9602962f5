package quota

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A relabelling can make two series equal, and they may come through different nodes. So the tenant's counter
// is told the time of each row, and its origin: a hash of the labels that it was sent with.

// claimBytes is the size of a claim's hashes: those of the stored labels and of the origin.
const claimBytes = 8 + 4

// AppendClaim adds the rows of one series to a Request's Claims. After the hashes comes their count,
// and then the distance of each from the one before, with a low bit that is set for a stale marker.
func AppendClaim(claims []byte, stored extent.Key, origin uint32, times []int64, values []uint64) []byte {
	claims = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(claims, stored.Lo), origin)
	claims = binary.AppendUvarint(claims, uint64(len(times)))
	var before int64
	for i, t := range times {
		coded := (t - before) << 1
		if before = t; values[i] == value.StaleNaN {
			coded |= 1
		}
		claims = binary.AppendVarint(claims, coded)
	}
	return claims
}

// claim is some rows that one origin has sent for a stored series.
type claim struct {
	series uint64
	origin uint32
	// number is that of its first row among the request's, and start is that row as it is coded.
	number int
	start  int64
	coded  []byte
}

type claimedRow struct {
	number int
	time   int64
	marker bool
}

// readClaims returns those up to any that is malformed, and how many rows they have.
func readClaims(encoded []byte) (claims []claim, rows int) {
	for len(encoded) > claimBytes {
		c := claim{series: binary.LittleEndian.Uint64(encoded), origin: binary.LittleEndian.Uint32(encoded[8:]), number: rows}
		count, size := binary.Uvarint(encoded[claimBytes:])
		c.coded = encoded[claimBytes+max(size, 0):]
		c.start, _ = binary.Varint(c.coded)
		encoded = c.coded
		for range count {
			if _, size = binary.Varint(encoded); size <= 0 {
				return claims, c.number
			}
			encoded, rows = encoded[size:], rows+1
		}
		c.coded = c.coded[:len(c.coded)-len(encoded)]
		claims = append(claims, c)
	}
	return claims, rows
}

func (c *claim) each(yield func(claimedRow) bool) {
	row := claimedRow{number: c.number}
	for rest := c.coded; len(rest) > 0; row.number++ {
		coded, size := binary.Varint(rest)
		rest, row.time, row.marker = rest[size:], row.time+coded>>1, coded&1 != 0
		if !yield(row) {
			return
		}
	}
}

// RowSet has a bit for each row of a Request's Claims, or is empty.
type RowSet []byte

// Has reports whether a row is in the set.
func (s RowSet) Has(row int) bool { return row/8 < len(s) && s[row/8]&(1<<(row%8)) != 0 }

func (s *RowSet) add(row, rows int) {
	if *s == nil {
		*s = make(RowSet, (rows+7)/8)
	}
	(*s)[row/8] |= 1 << (row % 8)
}

// bySeries returns the claims of each series, by their first times. At one time a marker goes first, since it makes room.
func bySeries(claims []claim) (groups [][]claim) {
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.start^1, b.start^1), a.number-b.number)
	})
	for len(claims) > 0 {
		end := 1
		for end < len(claims) && claims[end].series == claims[0].series {
			end++
		}
		groups, claims = append(groups, claims[:end]), claims[end:]
	}
	return groups
}

// judgeClaims finds the rows of a request that would mix two origins.
func (c *Counter) judgeClaims(a *account, req *Request, v *Verdict) {
	claims, rows := readClaims(req.Claims)
	groups := bySeries(claims)
	a.mu.Lock()
	defer a.mu.Unlock()
	if req.Deleted > a.deleted || a.histories == nil { // anyone may send other rows in place of deleted ones
		a.deleted, a.histories, a.runs = max(a.deleted, req.Deleted), map[uint64]history{}, 0
	}
	now := tickAt(c.rt.Uptime())
	for _, group := range groups {
		h, known := a.histories[group[0].series]
		if !known && !c.hasRoom(a) {
			v.Uncounted = true
			continue
		}
		room := cap(h.runs)
		h.judge(group, func(row int) { v.Mixed.add(row, rows) })
		h.seen, a.runs = now, a.runs+cap(h.runs)-room
		a.histories[group[0].series] = h
	}
}

// forgetHistories forgets those of the series that are no longer active.
func (s *seriesSet) forgetHistories(now tick) {
	maps.DeleteFunc(s.histories, func(_ uint64, h history) bool {
		idle := now-h.seen > tickAt(ActiveFor)
		if idle {
			s.runs -= cap(h.runs)
		}
		return idle
	})
}
