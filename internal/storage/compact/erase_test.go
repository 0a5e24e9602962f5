package compact_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// BenchmarkErase erases the first half of a tenant's rows from a flush of the reference workload, with one worker.
func BenchmarkErase(b *testing.B) {
	const series, steps = 50_000, 120
	all := parttest.Workload(series, 0, steps)
	line := all[0].Times[steps/2]
	purges := tenant.Policies{List: []*tenant.Policy{{Name: all[0].Tenant, Floor: line, Purged: line}}}.Purges()
	for range b.N {
		b.StopTimer()
		n := &node{t: b, ctx: b.Context(), rt: sched.Real, disk: simdisk.New(1)}
		n.start()
		n.flush(extent.All, all)
		b.StartTimer()
		found, err := n.compactor(compact.Config{Budget: pace.New(pace.Config{Runtime: n.rt, Processors: 1})}).NewEraser().Erase(n.ctx, purges)
		b.StopTimer()
		require.NoError(b, err)
		require.NotEmpty(b, found)
		_, err = n.Close(n.ctx)
		require.NoError(b, err)
	}
	parttest.ReportPerRow(b, series*steps)
}
