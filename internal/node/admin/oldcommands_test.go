package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The steps have the fields that 0.3.0's commands send. The node has no components, so a step that it took would fail otherwise.
func TestTheCommandsOfD3e39d4AreRefused(t *testing.T) {
	mux := http.NewServeMux()
	a := &Admin{cfg: Config{Budget: pace.New(pace.Config{Runtime: sched.Real})}, Backups: new(backup.Server), Salvager: new(salvage.Receiver)}
	a.routeBackup(mux)
	a.routeSalvage(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	inventory := map[string]any{"Cluster": 0, "Day": 20_000, "Restoring": true}
	for path, step := range map[string]any{
		adminapi.OutlinePath: struct{}{}, adminapi.ComparePath: inventory, adminapi.AnnouncePath: inventory, adminapi.GivePath: map[string]any{"Restoring": true},
	} {
		_, err := adminapi.TakeStep[salvage.Empty](t.Context(), adminapi.NewClient(server.URL, "", nil), path, step)
		require.ErrorContains(t, err, "install the cluster's release of stemma on this machine", path)
	}
}
