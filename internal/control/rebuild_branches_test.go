package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestAProvisionalRecordYieldsOnlyToABranchThatBeganAfterTheTakeover(t *testing.T) {
	record := func(epoch quorum.Epoch, era uint64) *quorum.Record {
		return &quorum.Record{Keys: extent.All, Epoch: epoch, Era: era}
	}
	other, marked := record(10, 1), record(20, wire.ProvisionalEra)
	for name, c := range map[string]struct {
		own       quorum.Table
		inherited quorum.Epoch
		want      *quorum.Record
	}{
		"control has lost its data":         {nil, 0, marked},
		"control is an old copy":            {quorum.Table{record(5, 1)}, 5, marked},
		"the other record led to it":        {quorum.Table{marked}, 15, marked},
		"the old machines gave out another": {quorum.Table{marked}, 5, other},
	} {
		s := &state{table: c.own, head: head{Inherited: c.inherited, Tenure: wire.Tenure{ID: 2, Era: 2}}}
		ts := testimonies{"n0": {Records: []*quorum.Record{marked}}, "n1": {Records: []*quorum.Record{other}}}
		require.Equal(t, quorum.Table{c.want}, ts.latestRecords(s), name)
	}
}

// A tenure that has outranked another lists the ended ones in no true order.
func TestOnlyATenuresOwnPastShowsARecordToBeOfADeadBranch(t *testing.T) {
	low, high := &quorum.Record{Keys: extent.All, Epoch: 10, Era: 1}, &quorum.Record{Keys: extent.All, Epoch: 20, Era: 2}
	for want, past := range map[*quorum.Record][]wire.PastEra{
		high: {{Era: 2, Until: 25}, {Era: 1, Until: 15}},
		low:  {{Era: 1, Until: 15}, {Era: 2, Until: 5}},
	} {
		s := &state{head: head{Tenure: wire.Tenure{ID: 3, Era: 3, Ended: []uint64{4, 1, 2}, Past: past}}}
		ts := testimonies{"n0": {Records: []*quorum.Record{low}}, "n1": {Records: []*quorum.Record{high}}}
		require.Equal(t, quorum.Table{want}, ts.latestRecords(s))
	}
}

func TestARebuildPassesOverNoAncestorOfARecord(t *testing.T) {
	tenure := wire.Tenure{ID: 3, Era: 3, Past: []wire.PastEra{{Era: 2, Until: 20}, {Era: 1, Until: 10}}}
	for name, c := range map[string]struct {
		epoch, chosen quorum.Epoch
		era           uint64
		want          bool
	}{
		"it was inherited":                {15, 30, 2, false},
		"it is older than the known past": {5, 30, 9, true},
		"it is of the same era":           {25, 30, 3, false},
		"it is provisional":               {25, 30, wire.ProvisionalEra, false},
		"a rebuild came after it":         {25, 25 + quorum.RebuildGap, 2, false},
		"its era ran on":                  {25, 30, 2, true},
		"its era is a sibling":            {25, 30, 9, true},
		"its epoch is higher":             {35, 30, wire.ProvisionalEra, true},
	} {
		chosen := &quorum.Record{Keys: extent.All, Epoch: c.chosen, Era: 3}
		s := &state{table: quorum.Table{chosen}, head: head{Tenure: tenure}}
		ts := testimonies{"n0": {Identity: wire.Identity{Tenure: tenure}, Records: []*quorum.Record{{Keys: extent.All, Epoch: c.epoch, Era: c.era}}}}
		require.Equal(t, c.want, len(ts.passedOver(s, s.table)) > 0, name)
	}
}

func TestARebuildKeepsTheDoubtsOfASiblingWithLowerEpochs(t *testing.T) {
	witness := func(era, recorded uint64, epoch, parted quorum.Epoch) *wire.Testimony {
		tenure := wire.Tenure{ID: era, Era: era, Past: []wire.PastEra{{Era: 1, Until: parted}}}
		return &wire.Testimony{Identity: wire.Identity{Tenure: tenure}, Records: []*quorum.Record{{Keys: extent.All, Epoch: epoch, Era: recorded}}}
	}
	for _, eras := range [][2]uint64{{2, 3}, {wire.ProvisionalEra, 3}, {2, wire.ProvisionalEra}, {wire.ProvisionalEra, wire.ProvisionalEra}} {
		s, ts := &state{}, testimonies{"former": witness(2, eras[0], 207, 206), "member": witness(3, eras[1], 180, 170)}
		table := ts.latestRecords(s)
		require.Equal(t, ts["member"].Records, ts.passedOver(s, table)[table[0]], eras)
	}
}

func TestWhatTwoBranchesBothRecordedIsKeptOnce(t *testing.T) {
	mark := quorum.Loss{MaxTime: 9, Unrestored: &quorum.Unrestored{Keys: extent.Ranges{extent.All}}}
	r := &quorum.Record{Keys: extent.All, Epoch: 30, Doubts: []quorum.Doubt{{ID: 5, Until: 7}}, Losses: []quorum.Loss{{At: 1, MaxTime: 3}, mark}}
	d, before, other := (&state{}).draft(0), r.Clone(), r.Clone()
	d.keepLosses(r, other)
	require.Equal(t, before, r)

	other.Doubts[0] = quorum.Doubt{ID: 5, Incident: 1, Until: quorum.Endless}
	other.Losses[0].At = 2
	d.keepLosses(r, other)
	d.keepLosses(r, other)
	require.Len(t, r.Doubts, 1)
	require.True(t, r.Halted())
	require.Len(t, r.Losses, 3)
}
