package shelving_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestPausedSeatsKeepNoNodeOutOfARebuild(t *testing.T) {
	f, limit := settled(t, 60, 5*terabyte), 19*writeShare
	for _, id := range f.zone("a")[12:] {
		f.node(id).SeatBytes = terabyte / 2
	}
	require.Greater(t, f.medianRebuild(1, trouble{}), 0.85*limit)
}

func TestADealSaysWhyEachReceiverGotNoMore(t *testing.T) {
	f := settled(t, 60, 5*terabyte)
	f.other["n9"] = 9 * terabyte / 2
	f.finish()
	lost := f.loads()["n0"]
	f.forget("n0")
	f.node("n3").Health = health.Slow
	f.node("n6").SeatBytes, f.node("n6").RestoredSeatBytes = terabyte/2, terabyte/2
	f.node("n12").SeatBytes = terabyte / 2
	shares := map[quorum.NodeID]shelving.Share{}
	for _, share := range f.plan().Shares {
		shares[share.Node], lost = share, lost-share.Bytes
	}
	require.Len(t, shares, 19)
	require.Zero(t, lost)
	for id, why := range map[quorum.NodeID]string{"n3": "it is unwell", "n6": "it has seats to restore", "n9": "its disk has no room", "n12": "it has its share"} {
		require.Equal(t, why, shares[id].Why)
		require.Equal(t, id == "n12", shares[id].Shelves > 0, id)
	}
}
