package repair

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func writes(first, last uint32) extent.Extent {
	return extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last}))
}

func TestWants(t *testing.T) {
	cells := func(known, held extent.Extent) []store.Cell {
		return []store.Cell{{Known: extent.Known{Extent: known}, Held: held}}
	}
	holder := func(node quorum.NodeID, held extent.Extent) copyOf {
		return copyOf{holding: &holding{node: node, cells: cells(held, held)}, reliance: present}
	}
	wantsWith := func(seat quorum.Member, own []store.Cell, copies ...copyOf) ([]fetch.Want, lag) {
		return wantsOf(&quorum.Record{Members: [3]quorum.Member{seat, {Node: "b"}, {Node: "c"}}}, "a", own, copies, 0, lapses{})
	}
	founder, newcomer, standIn := quorum.Member{Node: "a"}, quorum.Member{Node: "a", Since: 5}, quorum.Member{Node: "a", Since: 5, For: "z"}
	b, c := holder("b", writes(1, 20)), holder("c", writes(1, 20))
	joined := cells(writes(1, 20), writes(11, 20))

	t.Run("writes in flight are not wanted", func(t *testing.T) {
		sending := holder("b", writes(1, 20))
		sending.inFlight = writes(16, math.MaxUint32).IDs()
		wants, _ := wantsWith(founder, cells(writes(1, 10), writes(1, 10)), sending, c)
		require.Equal(t, []fetch.Want{{Extent: writes(11, 15), Urgency: fetch.TwoCopies, Holders: []quorum.NodeID{"b", "c"}}}, wants)
	})
	t.Run("only what a stand-in leaves alone is deferred", func(t *testing.T) {
		_, l := wantsWith(standIn, joined, b, c)
		require.True(t, l.deferred)
		_, l = wantsWith(standIn, joined, b, holder("c", writes(1, 21)))
		require.False(t, l.deferred)
	})
	t.Run("a new member copies history in bulk", func(t *testing.T) {
		moved := &quorum.Record{Members: [3]quorum.Member{newcomer, {Node: "b"}, {Node: "c"}}, Former: []quorum.NodeID{"z"}}
		wants, _ := wantsOf(moved, "a", joined, []copyOf{b, c}, 0, lapses{})
		require.Equal(t, []fetch.Want{{Extent: writes(1, 10), Urgency: fetch.Bulk, Holders: []quorum.NodeID{"b", "c"}}}, wants)
	})
	t.Run("history stays history once its first writes are copied", func(t *testing.T) {
		rec := &quorum.Record{Members: [3]quorum.Member{standIn, {Node: "b"}, {Node: "c"}}}
		_, l := wantsOf(rec, "a", joined, []copyOf{b, c}, 0, lapses{})
		begun := cells(writes(1, 20), writes(1, 3).Union(writes(11, 20)))
		wants, _ := wantsOf(rec, "a", begun, []copyOf{b, c}, 0, lapses{overdue: true, pastDays: l.pastDays})
		require.Equal(t, []fetch.Want{{Extent: writes(4, 10), Urgency: fetch.Bulk, Holders: []quorum.NodeID{"b", "c"}}}, wants)
	})
	t.Run("once the leaver has gone, what is left has only two copies", func(t *testing.T) {
		wants, _ := wantsWith(newcomer, joined, b, c)
		require.Equal(t, []fetch.Want{{Extent: writes(1, 10), Urgency: fetch.TwoCopies, Holders: []quorum.NodeID{"b", "c"}}}, wants)
	})
	t.Run("a stand-in defers history until it is down to one copy", func(t *testing.T) {
		wants, l := wantsWith(standIn, joined, b, c)
		require.Empty(t, wants)
		require.Equal(t, 1, l.wants)
		wants, _ = wantsWith(standIn, joined, b, copyOf{holding: c.holding})
		require.Equal(t, []fetch.Want{{Extent: writes(1, 10), Urgency: fetch.OneCopy, Holders: []quorum.NodeID{"b"}}}, wants)
	})
	t.Run("what nobody holds is not fetched", func(t *testing.T) {
		wants, l := wantsWith(founder, cells(writes(1, 21), writes(1, 20)), b, c)
		require.Empty(t, wants)
		require.True(t, l.unheld)
	})
}
