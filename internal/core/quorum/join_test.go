package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// halves returns two neighbours. Node a founded both, left the high one, and came back to it at epoch 7.
func halves() (low, high *quorum.Record) {
	keys := extent.All.Split(2)
	low = &quorum.Record{Keys: keys[0], Epoch: 5, Members: [3]quorum.Member{{Node: "a", Fence: 1}, {Node: "b"}, {Node: "c"}}}
	high = &quorum.Record{Keys: keys[1], Epoch: 8, Members: [3]quorum.Member{{Node: "c"}, {Node: "a", Since: 7, Fence: 4}, {Node: "b"}}}
	return low, high
}

func TestProofOfAJoinedShardTakesProofOfBothStays(t *testing.T) {
	low, high := halves()
	joined := quorum.Join(low, high)
	require.Equal(t, extent.All, joined.Keys)
	require.EqualValues(t, 4, joined.Member("a").Fence)

	ofLow, ofHigh := quorum.Proof{Keys: low.Keys}, quorum.Proof{Keys: high.Keys, Since: 7}
	require.True(t, quorum.Proves([]quorum.Proof{ofLow, ofHigh}, joined, "a"))
	require.True(t, quorum.Proves([]quorum.Proof{ofLow, {Keys: high.Keys}}, joined, "b"))
	require.False(t, quorum.Proves([]quorum.Proof{ofLow}, joined, "a"))
	require.False(t, quorum.Proves([]quorum.Proof{ofHigh}, joined, "a"))
	require.False(t, quorum.Proves([]quorum.Proof{{Keys: extent.All}}, joined, "a"), "from before it left")
}

func TestOnlyOrdinaryNeighboursWithTheSameMembersJoin(t *testing.T) {
	for name, change := range map[string]func(*quorum.Record){
		"another member": func(r *quorum.Record) { r.Members[0].Node = "d" },
		"a mark":         func(r *quorum.Record) { r.Members[0].Forgetful = true },
		"a stand-in":     func(r *quorum.Record) { r.Members[0].Partial = true },
		"a move":         func(r *quorum.Record) { r.Move = &quorum.Move{Leaving: "a", Joining: "d"} },
		"a former one":   func(r *quorum.Record) { r.Former = []quorum.NodeID{"d"} },
		"a doubt":        func(r *quorum.Record) { r.Doubts = []quorum.Doubt{{}} },
		"a loss":         func(r *quorum.Record) { r.Losses = []quorum.Loss{{}} },
		"a gap":          func(r *quorum.Record) { r.Keys.First = r.Keys.First.Next() },
	} {
		low, high := halves()
		change(high)
		require.Nil(t, quorum.Join(low, high), name)
	}
}

func TestARecordThatAJoinRetiredStaysRetired(t *testing.T) {
	low, high := halves()
	joined := quorum.Join(low, high)
	joined.Epoch = 9
	child := joined.Clone()
	child.Keys, child.Epoch = extent.All.Split(4)[0], 10

	table := quorum.Table{}.Adopt(low, high, joined, child, high) // the last is a message that was delayed
	require.True(t, table.At(high.Keys.First).IsHint())
}

func TestAJoinKeepsTheSettledLossesOfGroupsAndLimits(t *testing.T) {
	low, high := halves()
	lasting := func(at int64) quorum.Loss {
		return quorum.Loss{MinTime: quorum.Lasting.MinTime, MaxTime: quorum.Lasting.MaxTime, At: at, Settled: true}
	}
	mark := lasting(7)
	mark.Unrestored = &quorum.Unrestored{Keys: extent.Ranges{extent.All}}
	low.Losses, high.Losses = []quorum.Loss{lasting(5), mark}, []quorum.Loss{lasting(9), mark}
	joined := quorum.Join(low, high)
	require.NotNil(t, joined)
	require.Len(t, joined.Losses, 2)
	require.EqualValues(t, 9, joined.Losses[0].At, "later changes must go above both")
	require.EqualValues(t, 7, joined.Losses[1].At)
	require.False(t, joined.MarksAnswers())

	high.Losses[0].Settled = false
	require.Nil(t, quorum.Join(low, high), "the warning would spread")
	high.Losses[0] = quorum.Loss{MaxTime: 1, Settled: true}
	require.Nil(t, quorum.Join(low, high), "its rows have not expired")
}
