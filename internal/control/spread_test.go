package control

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestAPlannedStepThatWouldCrowdCopiesIsLeftOut(t *testing.T) {
	u := &upkeep{term: &term{Config: Config{Log: slog.New(slog.DiscardHandler), Policy: placement.Policy{}.WithDefaults()}}}
	var members []placement.Node
	var keepers []shelving.Node
	for _, id := range []quorum.NodeID{"a1", "a2", "b1", "b2", "c1"} {
		n := placement.Node{ID: id, Zone: string(id[:1]), Live: true}
		members, keepers = append(members, n), append(keepers, shelving.Node{Node: n})
	}
	var seats []placement.Step
	var shelves []shelving.Step
	for _, to := range []quorum.NodeID{"b2", "a2"} {
		shard := &quorum.Record{Members: [3]quorum.Member{{Node: "a1"}, {Node: "b1"}, {Node: "c1"}}}
		seats = append(seats, placement.Step{Shard: shard, Action: placement.Begin, Move: quorum.Move{Leaving: "a1", Joining: to}})
		shelves = append(shelves, shelving.Step{
			Old: quorum.Shelves{{Keepers: [3]quorum.NodeID{"a1", "b1", "c1"}}},
			New: quorum.Shelves{{Keepers: [3]quorum.NodeID{to, "b1", "c1"}}},
		})
	}
	require.Equal(t, seats[1:], u.allowedSeats(members, seats))
	require.Equal(t, shelves[1:], u.allowedShelves(keepers, shelves))
}
