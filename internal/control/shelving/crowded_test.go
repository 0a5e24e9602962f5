package shelving_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// crowd gives the first shelf two keepers in one zone, beside a former keeper with the last copy in its own.
// The new keeper reports a quarter of the others' bytes. crowd returns the former keeper, and that report.
func (f *fleet) crowd() (former quorum.NodeID, small *shelving.Holding) {
	sound, crowded := f.Shelves[0], f.Shelves[0].Clone()
	zone := f.zone(f.node(sound.Keepers[1]).Zone)
	crowded.Keepers[0] = zone[slices.IndexFunc(zone, func(id quorum.NodeID) bool { return !sound.Keeps(id) })]
	f.Shelves[0] = crowded
	f.finish()
	crowded.Former = []quorum.NodeID{sound.Keepers[0]}
	small = &f.node(crowded.Keepers[0]).Report.Holdings[0]
	small.Closed /= 4
	return sound.Keepers[0], small
}

// The keeper has every row, and has merged them better than the others.
func TestASmallCopyDoesNotKeepAZoneCrowded(t *testing.T) {
	f := settled(t, 12, terabyte)
	former, _ := f.crowd()
	require.Empty(t, f.plan().Mending)
	f.requireZones(3)
	require.True(t, f.Shelves[0].Keeps(former))
}

func TestALaggingKeeperInACrowdedZoneIsMended(t *testing.T) {
	f := settled(t, 12, terabyte)
	_, small := f.crowd()
	small.Lagging = true
	require.Contains(t, f.plan().Mending, f.Shelves[0].Keepers[0])
}

// A former keeper that is spared leaves once the copy is made, so until then the copy is under way.
func TestASmallCopyIsBeingFilledWhileASparedFormerKeeperStays(t *testing.T) {
	f := settled(t, 12, terabyte)
	former, _ := f.crowd()
	f.node(former).FreeBytes = f.node(former).TotalBytes * 8 / 100
	require.Contains(t, f.plan().Mending, f.Shelves[0].Keepers[0])
}
