package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
)

// The steps have the fields that d3e39d4's commands send. The node has no components, so a step that it took would fail otherwise.
func TestTheCommandsOfD3e39d4AreRefused(t *testing.T) {
	mux := http.NewServeMux()
	a := &Admin{Backups: new(backup.Server), Salvager: new(salvage.Receiver)}
	a.routeBackup(mux)
	a.routeSalvage(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	inventory := map[string]any{"Cluster": 0, "Day": 20_000, "Restoring": true}
	for path, step := range map[string]any{
		outlinePath: struct{}{}, comparePath: inventory, announcePath: inventory, givePath: map[string]any{"Restoring": true},
	} {
		_, err := takeStep[salvage.Empty](t.Context(), NewClient(server.URL, "", nil), path, step)
		require.ErrorContains(t, err, "install the cluster's release of stemma on this machine", path)
	}
}

func TestAStepMayLeaveARequiredFieldEmpty(t *testing.T) {
	encoded, err := encodeStep(&salvage.Inventory{})
	require.NoError(t, err)
	_, err = decodeStep[salvage.Inventory](encoded, "By")
	require.NoError(t, err)
	encoded, err = encodeStep(&backup.Inquiry{})
	require.NoError(t, err)
	_, err = decodeStep[backup.Inquiry](encoded, "Confirm")
	require.NoError(t, err)
}
