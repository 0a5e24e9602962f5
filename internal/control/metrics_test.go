package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// dropping is a KV that may leave commits unanswered, as etcd does with those of a leader that it deposes.
type dropping struct {
	control.KV
	rt    sched.Runtime
	drops bool
}

func (kv *dropping) Commit(ctx context.Context, guard control.Entry, entries []control.Entry) error {
	if kv.drops && !sched.Sleep(ctx, kv.rt, time.Hour) {
		return ctx.Err()
	}
	return kv.KV.Commit(ctx, guard, entries)
}

func TestAControlThatLosesTheLeadWithinACommitIsNotActive(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		metrics, kv := prometheus.NewRegistry(), &dropping{KV: w.kv, rt: w.p}
		active := func() (is bool) {
			all, err := metrics.Gather()
			require.NoError(t, err)
			for _, f := range all {
				is = is || f.GetName() == "stemma_control_active" && f.GetMetric()[0].GetGauge().GetValue() == 1
			}
			return is
		}
		w.cfg.Metrics = metrics
		w.startControl("c0", kv)
		kv.drops = true
		w.p.Go(func() { _, _ = try(w, wire.Throttle, wire.ThrottleRequest{BytesPerSecond: 1 << 20}) })
		w.sleep(time.Second)
		require.True(t, active())

		w.kv.SetLeader("c1")
		w.sleep(3 * time.Second)
		require.False(t, active())
	})
}
