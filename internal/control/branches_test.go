package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestAProvisionalRecordYieldsOnlyToABranchThatBeganAfterTheTakeover(t *testing.T) {
	record := func(epoch quorum.Epoch, era uint64) *quorum.Record {
		return &quorum.Record{Keys: extent.All, Epoch: epoch, Era: era}
	}
	other, marked := record(10, 1), record(20, provisional)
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
		s := &state{table: c.own, head: head{Inherited: c.inherited, Tenure: Tenure{ID: 2, Era: 2}}}
		ts := testimonies{"n0": {Records: []*quorum.Record{marked}}, "n1": {Records: []*quorum.Record{other}}}
		require.Equal(t, quorum.Table{c.want}, ts.latestRecords(s), name)
	}
}

// A tenure that has outranked another lists the ended ones in no true order.
func TestOnlyATenuresOwnPastShowsARecordToBeOfADeadBranch(t *testing.T) {
	low, high := &quorum.Record{Keys: extent.All, Epoch: 10, Era: 1}, &quorum.Record{Keys: extent.All, Epoch: 20, Era: 2}
	for want, past := range map[*quorum.Record][]PastEra{
		high: {{Era: 2, Until: 25}, {Era: 1, Until: 15}},
		low:  {{Era: 1, Until: 15}, {Era: 2, Until: 5}},
	} {
		s := &state{head: head{Tenure: Tenure{ID: 3, Era: 3, Ended: []uint64{4, 1, 2}, Past: past}}}
		ts := testimonies{"n0": {Records: []*quorum.Record{low}}, "n1": {Records: []*quorum.Record{high}}}
		require.Equal(t, quorum.Table{want}, ts.latestRecords(s))
	}
}
