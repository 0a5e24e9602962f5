package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func record(keys extent.Range, epoch quorum.Epoch) *quorum.Record {
	return &quorum.Record{Keys: keys, Epoch: epoch, Members: [3]quorum.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
}

func edited(r *quorum.Record, edit func(*quorum.Record)) *quorum.Record {
	next := r.Clone()
	next.Epoch++
	edit(next)
	return next
}

// merge has s hear from peers at r's epoch.
func merge(s *quorum.Standing, r *quorum.Record, proven bool, peers ...quorum.NodeID) {
	for _, peer := range peers {
		s.Merged(r, peer, proven)
	}
	s.Settle([]*quorum.Record{r})
}

func TestAStartCommitsAfterOnePeerAndVouchesAfterBoth(t *testing.T) {
	r, s := record(extent.All, 1), quorum.NewStanding("a", nil)
	merge(s, r, false)
	require.False(t, s.MayCommit(r))

	merge(s, r, false, "b", "b", "stranger")
	require.True(t, s.MayCommit(r))
	require.False(t, s.MayVouch(r))
	require.Equal(t, []quorum.NodeID{"c"}, s.Awaited(r))

	merge(s, r, false, "c")
	require.True(t, s.MayVouch(r))
}

func TestAnswersFromDifferentEpochsDoNotAddUp(t *testing.T) {
	first, s := record(extent.All, 1), quorum.NewStanding("a", nil)
	merge(s, first, true, "b")
	second := edited(first, func(*quorum.Record) {})
	merge(s, second, true, "c")
	require.False(t, s.Proven(second))
}

func TestAForgetfulMemberCommitsOnlyOnceProven(t *testing.T) {
	r := edited(record(extent.All, 1), func(r *quorum.Record) { r.Member("a").Forgetful = true })
	s := quorum.NewStanding("a", nil)
	merge(s, r, true, "b")
	require.False(t, s.MayCommit(r))
	merge(s, r, true, "c")
	require.True(t, s.MayCommit(r))
}

func TestAForgottenPeerIsAwaitedUntilExcused(t *testing.T) {
	r := edited(record(extent.All, 1), func(r *quorum.Record) { r.Member("c").Forgotten = true })
	s := quorum.NewStanding("a", nil)
	merge(s, r, true, "b")
	require.False(t, s.Proven(r))
	require.True(t, s.AwaitsOnlyForgotten(r))

	r = edited(r, func(r *quorum.Record) { r.Member("a").Excused = true })
	merge(s, r, true)
	require.False(t, s.Proven(r), "the peer that is left must be heard at the new epoch")
	merge(s, r, true, "b")
	require.True(t, s.Proven(r))
}

func TestAMove(t *testing.T) {
	settled := record(extent.All, 1)
	moving := edited(settled, func(r *quorum.Record) { r.Move = &quorum.Move{Leaving: "c", Joining: "d"} })
	moved := edited(moving, func(r *quorum.Record) {
		r.Move, r.Members[2], r.Former = nil, quorum.Member{Node: "d", Since: moving.Epoch}, []quorum.NodeID{"c"}
	})

	leaver := quorum.NewStanding("c", []quorum.Proof{{Keys: extent.All}})
	require.True(t, leaver.MayVouch(settled))
	require.False(t, leaver.MayVouch(moving))
	require.False(t, leaver.MayCommit(moving))

	joiner := quorum.NewStanding("d", nil)
	merge(joiner, moving, false, "a", "b", "c")
	require.False(t, joiner.MayJoin(moving), "unproven members teach a joiner nothing")
	merge(joiner, moving, true, "a", "c")
	require.True(t, joiner.MayJoin(moving))
	require.False(t, joiner.MayVouch(moving))
	merge(joiner, moved, true)
	require.True(t, joiner.MayVouch(moved))

	returned := edited(moved, func(r *quorum.Record) { r.Members[2] = quorum.Member{Node: "c", Since: 9} })
	require.False(t, leaver.Proven(returned), "proof from an earlier stay is void")
}

func TestChildrenInheritProofEvenWhenSeenOneAtATime(t *testing.T) {
	halves := extent.All.Split(2)
	s := quorum.NewStanding("a", []quorum.Proof{{Keys: extent.All}})
	table := quorum.Table{record(extent.All, 1)}.Adopt(record(halves[0], 2))
	s.Settle(table)
	table = table.Adopt(record(halves[1], 2))
	s.Settle(table)
	require.True(t, s.MayVouch(table[0]))
	require.True(t, s.MayVouch(table[1]))
}

// Whatever order a history of edits and splits arrives in, the table tiles the
// keys, never accepts a record that a newer one overlaps, and ends at the newest.
func TestTableInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []*quorum.Record{record(extent.All, 1)}
		newest := quorum.Table(history)
		for epoch := range quorum.Epoch(rapid.IntRange(1, 12).Draw(t, "changes")) {
			parent := rapid.SampledFrom(newest).Draw(t, "shard")
			for _, keys := range parent.Keys.Split(rapid.IntRange(1, 2).Draw(t, "children")) {
				history = append(history, record(keys, epoch+2))
			}
			newest = newest.Adopt(history...)
		}
		table := quorum.Table{history[0]}
		var seen []*quorum.Record
		for _, r := range rapid.Permutation(history).Draw(t, "order") {
			table, seen = table.Adopt(r), append(seen, r)
			require.True(t, table.Complete())
			for _, old := range history {
				for _, newer := range seen {
					if newer.Epoch > old.Epoch && newer.Keys.Overlaps(old.Keys) {
						_, err := table.Match(old.Ref())
						require.ErrorAs(t, err, new(*quorum.StaleError))
					}
				}
			}
		}
		require.Equal(t, newest, table)
	})
}

func TestRequiredDropsOnlyWhatTwoDeny(t *testing.T) {
	writes := func(first, last uint32) extent.Extent {
		return extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last}))
	}
	require.Equal(t, writes(1, 6), quorum.Required(writes(1, 4), writes(3, 6)))
	require.Equal(t, writes(3, 5), quorum.Required(writes(1, 4), writes(3, 6), writes(5, 5)))
}
