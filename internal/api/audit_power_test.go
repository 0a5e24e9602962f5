package api_test

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAnAnsweredDryRunHasNoEntryAfterAPowerCut(t *testing.T) {
	drive := simdisk.New(1)
	start := func() *audit.Log {
		return audit.NewLog(audit.Config{Runtime: sched.Real, Self: "n1", Dir: drive.Dir(sched.Real, "data"), Log: slog.New(slog.DiscardHandler)})
	}
	parse := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _ = r.ParseForm() })
	f := newFront(api.Config{Audit: start(), Deletes: parse})
	requireReply(t, f.post("/api/v1/admin/tsdb/delete_series", []byte("match[]=m&dry_run=true"), "Content-Type", formType), http.StatusOK, "")
	require.Empty(t, start().Unsaved(), "after a crash")

	drive.DropUnsynced()
	require.Empty(t, start().Unsaved(), "the dry run has an entry")
}
