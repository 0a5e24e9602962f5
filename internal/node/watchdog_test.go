package node

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestOnlyAProbeThatDoesNotReturnMakesANodeUnhealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			log  strings.Builder
			wait atomic.Int64
		)
		w := &watchdog{rt: sched.Real, log: slog.New(slog.NewTextHandler(&log, nil)), probes: []probe{
			{"the store", func() {}},
			{"repair", func() { sched.Sleep(t.Context(), sched.Real, time.Duration(wait.Load())) }},
		}}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go w.run(ctx)

		wait.Store(int64(50 * time.Second))
		for range 600 {
			time.Sleep(time.Second)
			require.NoError(t, w.err(), "a contended lock is no deadlock")
		}
		wait.Store(int64(time.Hour))
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		require.ErrorContains(t, w.err(), "repair is deadlocked")
		require.Equal(t, 1, strings.Count(log.String(), "the node is deadlocked"))
		require.Contains(t, log.String(), "watchdog_test.go", "the log shows where each task waits")
	})
}
