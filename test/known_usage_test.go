//go:build known

package test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// A round of the collector may come just in time.
func TestKnownANodeThatDiesInItsFirstMinuteMarksTheUsage(t *testing.T) {
	known.MayFail(t, "unmarked-first-minute", "short with no mark", func(t *testing.T) {
		f := start(t, harness.Config{Nodes: 4}, loadgen.Config{})
		c, n := newCustomers(f), f.Nodes[3]
		f.expect("acme", n, "/api/v1/import", numbered("m", 1), http.StatusNoContent)
		f.saveUsage()
		f.restart(n)
		f.converge()
		f.expect("acme", n, "/api/v1/import", numbered("m", 9), http.StatusNoContent)
		f.must(n.Kill(f.ctx))
		f.must(harness.Await(f.ctx, "control to miss it", 100*time.Millisecond, func(context.Context) error {
			return f.operator("forget", n.ID).Run()
		}))
		f.awaitStatus("three nodes", func(s adminapi.Status) bool { return s.Converged && len(s.Nodes) == 3 })
		acme := c.bill().Usage[0]
		require.True(t, acme.Rows == 10 || !acme.Complete, "short with no mark")
	})
}
