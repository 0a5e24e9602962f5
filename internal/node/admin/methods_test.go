package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestNoRouteTakesAMethodThatItDoesNotCarryOut(t *testing.T) {
	a := &Admin{Backups: new(backup.Server), cfg: Config{Budget: pace.New(pace.Config{Runtime: sched.Real, Memory: memory.NewPool(sched.Real, 1<<30)})}}
	require.Equal(t, routetest.Found{GetAndPost: []string{adminapi.Prefix + "tenants/limits"}}, routetest.Walk(t, a.Handler()))
}
