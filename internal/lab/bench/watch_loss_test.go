package bench

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestOnlyABuildWithoutThreeCopiesIsTimedByConvergence(t *testing.T) {
	for reply, want := range map[string]bool{
		`{"converged": true}`:                        true,
		`{"converged": false}`:                       false,
		`{"converged": true, "three_copies": false}`: false,
		`{"converged": false, "three_copies": true}`: true,
	} {
		var status adminapi.AnyStatus
		require.NoError(t, json.Unmarshal([]byte(reply), &status))
		require.Equal(t, want, threeCopies.reached(status), reply)
	}
}

func TestTheClockOfALostDisk(t *testing.T) {
	// A letter is one second's status: Whole, Short of copies with the node up and empty, a Late write, Down, or Forgotten.
	for statuses, want := range map[string]struct{ heal, fromOnset float64 }{
		"SWWDDDSSSW": {4.5, 7.5}, // wiped: from the last time that it was down
		"WSSSW":      {4.5, 4.5}, // back too soon to be seen down
		"WLWDSW":     {2.5, 3.5}, // a late write before the fault starts nothing
		"WDDFFW":     {3.5, 5.5}, // forgotten
		"WDDDW":      {4.5, 4.5}, // replaced while down
		"WDSDSW":     {4.5, 5.5}, // too busy to answer once, which does not start the clock again
	} {
		clock := lossClock{lost: "n1"}
		for i, letter := range statuses {
			require.NotEqual(t, rebuilt, clock.stage, statuses)
			status := adminapi.AnyStatus{ThreeCopies: new(letter == 'W')}
			status.Nodes = []adminapi.NodeStatus{{ID: "n0", Up: true}}
			if i == len(statuses)-1 {
				status.Nodes[0].RepairBytesIn = 90e6
			}
			if letter != 'F' {
				bytes := map[rune]int64{'W': 180e6, 'L': 180e6}[letter] // half of it is no longer its own
				status.Nodes = append(status.Nodes, adminapi.NodeStatus{ID: "n1", Up: letter != 'D', Bytes: bytes})
			}
			clock.note(status, window{second(float64(i)), second(float64(i) + 0.5)})
		}
		require.Equal(t, rebuilt, clock.stage, statuses)
		r := clock.report(1e6)
		for name, value := range map[string]float64{
			"heal_seconds": want.heal, "seconds_from_onset": want.fromOnset, "disk_speeds": 90 / want.heal,
		} {
			got, _ := r.Get(name)
			require.InDelta(t, value, got, 1e-9, "%s: %s", statuses, name)
		}
	}
}
