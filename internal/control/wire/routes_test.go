package wire

import (
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestRoutesSurviveTheirEncoding(t *testing.T) {
	require.Equal(t, [2]int{9, 3}, [2]int{reflect.TypeFor[quorum.Record]().NumField(), reflect.TypeFor[quorum.Move]().NumField()}, "Routes must carry a new field")
	node := rapid.SampledFrom([]quorum.NodeID{"", "a", "b", "c", "d"})
	rapid.Check(t, func(t *rapid.T) {
		var sent Routes
		for _, keys := range extent.All.Split(rapid.IntRange(1, 5).Draw(t, "shards")) {
			r := &quorum.Record{Keys: keys, Epoch: quorum.Epoch(rapid.Uint64().Draw(t, "epoch")), Era: rapid.Uint64().Draw(t, "era")}
			for seat := range r.Members {
				r.Members[seat] = quorum.Member{
					Node: node.Draw(t, "node"), For: node.Draw(t, "for"), Since: quorum.Epoch(rapid.Uint64().Draw(t, "since")), Fence: rapid.Uint64().Draw(t, "fence"),
					Partial: rapid.Bool().Draw(t, "partial"), Forgetful: rapid.IntRange(0, 9).Draw(t, "mark") == 5,
				}
			}
			r.Move = rapid.Ptr(rapid.Custom(func(t *rapid.T) quorum.Move {
				return quorum.Move{Leaving: node.Draw(t, "leaving"), Joining: node.Draw(t, "joining"), For: node.Draw(t, "for")}
			}), true).Draw(t, "move")
			r.Former = append(r.Former, rapid.SliceOfN(node, 0, 4).Draw(t, "former")...)
			sent = append(sent, r)
		}
		encoded, err := cbor.Marshal(sent)
		require.NoError(t, err)
		var got Routes
		require.NoError(t, cbor.Unmarshal(encoded, &got))
		require.Equal(t, sent, got)
	})
}

func FuzzRoutes(f *testing.F) {
	encoded, err := cbor.Marshal(Routes{{Keys: extent.All, Epoch: 1, Move: &quorum.Move{Joining: "a"}, Former: []quorum.NodeID{"b"}}})
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var routes Routes
		if routes.UnmarshalCBOR(data) == nil {
			require.NotContains(t, routes, (*quorum.Record)(nil))
		}
	})
}
