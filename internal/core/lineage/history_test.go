package lineage

import (
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// In a history every write has one row in each of a few key atoms, and every part
// carries its rows as a bit set that is computed without extents.
const atomCount = 8

var atoms = extent.All.Split(atomCount)

type rowSet struct{ bits *big.Int }

func noRows() rowSet                    { return rowSet{new(big.Int)} }
func (s rowSet) plus(o rowSet) rowSet   { return rowSet{new(big.Int).Or(s.bits, o.bits)} }
func (s rowSet) minus(o rowSet) rowSet  { return rowSet{new(big.Int).AndNot(s.bits, o.bits)} }
func (s rowSet) within(o rowSet) rowSet { return rowSet{new(big.Int).And(s.bits, o.bits)} }
func (s rowSet) isEmpty() bool          { return s.bits.Sign() == 0 }
func (s rowSet) String() string         { return s.bits.Text(16) }
func writeID(write int) extent.WriteID {
	return extent.WriteID{Stream: extent.StreamID(write % 2), Seq: uint32(write/2 + 1)}
}

type replica struct {
	catalog *Catalog
	live    map[PartID]rowSet
	stale   map[PartID]rowSet // replaced parts that may reappear, as after a crash
	lost    map[PartID]rowSet
}

type history struct {
	replicas [3]replica
	all      naive // every claim ever made, never folded
	writes   int
	lastPart PartID
}

func (h *history) rowsWhere(has func(write, atom int) bool) rowSet {
	s := noRows()
	for bit := range h.writes * atomCount {
		if has(bit/atomCount, bit%atomCount) {
			s.bits.SetBit(s.bits, bit, 1)
		}
	}
	return s
}

func (h *history) rowsAt(keys extent.Ranges) rowSet {
	return h.rowsWhere(func(_, atom int) bool { return keys.Covers(atoms[atom]) })
}

func (h *history) rowsOf(e extent.Extent) rowSet {
	return h.rowsWhere(func(write, atom int) bool { return e.HasWrite(atoms[atom], writeID(write)) })
}

func ids(parts map[PartID]rowSet) []PartID { return slices.Sorted(maps.Keys(parts)) }

func (r *replica) pieces() []Piece {
	var pieces []Piece
	for _, id := range ids(r.live) {
		e, _ := r.catalog.Extent(id)
		pieces = append(pieces, Piece{id, e, int64(id) * 7919 % 100})
	}
	return pieces
}

// claim records that rows became one part for each set of keys.
func (h *history) claim(t *rapid.T, r *replica, c Claim, rows rowSet, cuts ...extent.Ranges) {
	for _, keys := range cuts {
		h.lastPart++
		c.Outputs = append(c.Outputs, Output{h.lastPart, keys})
		r.live[h.lastPart] = rows.within(h.rowsAt(keys))
	}
	require.NoError(t, r.catalog.Record(c))
	h.all = append(h.all, c)
}

func (h *history) drawReplica(t *rapid.T) *replica {
	return &h.replicas[rapid.IntRange(0, 2).Draw(t, "replica")]
}

func drawParts(t *rapid.T, parts map[PartID]rowSet, most int) []PartID {
	if len(parts) == 0 {
		t.Skip("no such part yet")
	}
	return rapid.Permutation(ids(parts)).Draw(t, "parts")[:rapid.IntRange(1, min(most, len(parts))).Draw(t, "count")]
}

// drawCuts tiles the key space at random atoms, so replicas split as rivals.
func drawCuts(t *rapid.T) []extent.Ranges {
	cuts := []extent.Ranges{{atoms[0]}}
	for _, atom := range atoms[1:] {
		if rapid.IntRange(0, 3).Draw(t, "cut") == 3 {
			cuts = append(cuts, extent.Ranges{atom})
		}
		cuts[len(cuts)-1][0].Last = atom.Last
	}
	return cuts
}

// write sends a few writes, each of which a replica may miss, and flushes them.
func (h *history) write(t *rapid.T) {
	first := h.writes
	h.writes += rapid.IntRange(1, 3).Draw(t, "writes")
	for i := range h.replicas {
		got := map[int]bool{}
		var roots extent.Extent
		for write := first; write < h.writes; write++ {
			if got[write] = rapid.IntRange(0, 3).Draw(t, "dropped") < 3; got[write] {
				roots = roots.Union(extent.OfWrite(extent.All, writeID(write)))
			}
		}
		rows := h.rowsWhere(func(write, _ int) bool { return got[write] })
		h.claim(t, &h.replicas[i], Claim{Kind: Flush, Roots: roots}, rows, extent.Ranges{extent.All})
	}
}

// rewrite merges, splits or does both at once.
func (h *history) rewrite(t *rapid.T) {
	r := h.drawReplica(t)
	inputs, rows := drawParts(t, r.live, 4), noRows()
	for _, id := range inputs {
		rows, r.stale[id] = rows.plus(r.live[id]), r.live[id]
		delete(r.live, id)
	}
	h.claim(t, r, Claim{Kind: Merge, Inputs: inputs}, rows, drawCuts(t)...)
}

func (h *history) damage(t *rapid.T) {
	r := h.drawReplica(t)
	id := drawParts(t, r.live, 1)[0]
	r.lost[id] = r.live[id]
	delete(r.live, id)
	good := extent.Ranges{extent.All}.Subtract(rapid.SampledFrom(drawCuts(t)).Draw(t, "bad"))
	h.claim(t, r, Claim{Kind: Damage, Inputs: []PartID{id}}, r.lost[id], good)
}

func (h *history) revive(t *rapid.T) {
	r := h.drawReplica(t)
	id := drawParts(t, r.stale, 1)[0]
	r.live[id] = r.stale[id]
	delete(r.stale, id)
	// Its footer has the extent, even if the catalog has forgotten the part.
	_, out := h.all.origin(id)
	require.NoError(t, r.catalog.Record(Claim{Kind: Adopt, Roots: h.all.extentOf(id), Outputs: []Output{out}}))
}

func (h *history) fold(t *rapid.T) {
	r := h.drawReplica(t)
	keep, limit := slices.Concat(ids(r.live), ids(r.lost)), rapid.IntRange(0, 24).Draw(t, "limit")
	twin, err := Replay(r.catalog.Claims())
	require.NoError(t, err)
	r.catalog.Fold(keep, limit)
	require.LessOrEqual(t, r.catalog.Len(), max(limit, len(keep)))

	slices.Reverse(keep)
	twin.Fold(keep, limit)
	require.Equal(t, r.catalog.Claims(), twin.Claims(), "folding is deterministic")
}

// fetch asks a peer for lost parts, by extent and by bare id, and for missed
// writes. It checks each answer and copies the picks.
func (h *history) fetch(t *rapid.T) {
	asker, peer := h.drawReplica(t), h.drawReplica(t)
	var wants []Want
	for _, id := range ids(asker.lost) {
		e, _ := asker.catalog.Extent(id)
		wants = append(wants, Want{Extent: e}, Want{Part: id})
	}
	for write := range h.writes {
		if missed := extent.OfWrite(extent.All, writeID(write)); !h.rowsOf(missed).minus(asker.held()).isEmpty() {
			wants = append(wants, Want{Extent: missed})
		}
	}
	if asker == peer || len(wants) == 0 {
		t.Skip("nothing to ask")
	}

	answers, chain := AnswerWants(peer.catalog, peer.pieces(), wants)
	var picked []PartID
	for i, answer := range answers {
		h.checkAnswer(t, peer, wants[i], answer)
		for _, pick := range answer.Picks {
			picked = append(picked, pick.Part)
		}
	}
	require.Equal(t, naive(peer.catalog.Claims()).chain(picked...), chain)

	copied := rapid.SampledFrom(answers).Draw(t, "copied").Picks
	if len(copied) > 0 && rapid.Bool().Draw(t, "one part at a time") {
		copied = copied[:1]
		chain = Narrow(chain, 0, copied[0].Part)
	}
	for _, claim := range chain {
		require.NoError(t, asker.catalog.Record(claim))
	}
	require.Empty(t, asker.catalog.Lacks(chain))
	for _, pick := range copied {
		require.NoError(t, checkChain(chain, pick.Part, h.all.extentOf(pick.Part)))
		h.claim(t, asker, Claim{Kind: Fetch, Inputs: []PartID{pick.Part}}, peer.live[pick.Part], pick.Keys)
	}
}

func (r *replica) held() rowSet {
	rows := noRows()
	for _, part := range r.live {
		rows = rows.plus(part)
	}
	return rows
}

func (h *history) checkAnswer(t *rapid.T, peer *replica, want Want, answer Answer) {
	if want.Extent.IsEmpty() {
		if _, ok := peer.catalog.Extent(want.Part); !ok {
			require.Equal(t, Answer{Unknown: true}, answer)
			return
		}
		want.Extent = h.all.extentOf(want.Part)
	}
	picks, rest := Cover(want.Extent, peer.pieces())
	require.Equal(t, Answer{Picks: picks, Rest: rest}, answer, "one sweep answers as one want at a time does")
	require.Equal(t, h.all.rest(want.Extent, ids(peer.live)), rest, "the oracle agrees")

	wanted := h.rowsOf(want.Extent)
	read := func(except int) rowSet {
		rows := noRows()
		for i, pick := range picks {
			if i != except {
				rows = rows.plus(peer.live[pick.Part].within(h.rowsAt(pick.Keys)))
			}
		}
		return rows.within(wanted)
	}
	require.Equal(t, wanted.within(peer.held()).String(), read(-1).String(), "the picks have every wanted row that the peer has")
	require.Equal(t, wanted.minus(peer.held()).String(), h.rowsOf(rest).String())
	for i, pick := range picks {
		unique := read(-1).minus(read(i))
		for _, atom := range atoms {
			require.Equal(t, pick.Keys.Covers(atom), !unique.within(h.rowsAt(extent.Ranges{atom})).isEmpty(), "pick %v is needed at each of its keys", pick)
		}
	}
}

// check holds after every step: extents name exactly the rows of their parts.
func (h *history) check(t *rapid.T) {
	for _, r := range h.replicas {
		require.NoError(t, r.catalog.Recompute())
		for _, parts := range []map[PartID]rowSet{r.live, r.lost} {
			for id, rows := range parts {
				e, ok := r.catalog.Extent(id)
				require.True(t, ok, "part %v was forgotten", id)
				require.True(t, h.all.extentOf(id).Equal(e), "part %v has %v", id, e)
				require.Zero(t, rows.bits.Cmp(h.rowsOf(e).bits), "part %v has %v", id, e)
			}
		}
	}
}

// TestRandomHistories runs three replicas that write, merge, split, lose, revive,
// fetch and fold on their own. A failure prints the seed that replays it.
func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h history
		for i := range h.replicas {
			h.replicas[i] = replica{NewCatalog(), map[PartID]rowSet{}, map[PartID]rowSet{}, map[PartID]rowSet{}}
		}
		h.write(t)
		t.Repeat(map[string]func(*rapid.T){
			"write": h.write, "rewrite": h.rewrite, "rewrite again": h.rewrite, "damage": h.damage,
			"revive": h.revive, "fold": h.fold, "fetch": h.fetch, "": h.check,
		})
	})
}
