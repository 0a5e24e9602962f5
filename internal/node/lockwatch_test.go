package node

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadlockThatNoProbeReachesMakesANodeUnhealthy(t *testing.T) {
	var (
		plain  sync.Mutex
		shared sync.RWMutex
	)
	for name, locks := range map[string][2]sync.Locker{
		"mutex": {&plain, &plain}, "reader": {&shared, shared.RLocker()}, "writer": {shared.RLocker(), &shared},
	} {
		t.Run(name, func(t *testing.T) {
			var (
				log    strings.Builder
				dumps  int
				waited = "Lock]"
				tasks  sync.WaitGroup
			)
			n := &Node{watchdog: &watchdog{}, lockWatch: &lockWatch{log: slog.New(slog.NewTextHandler(&log, nil)), dump: func() []byte {
				dumps++
				return bytes.ReplaceAll(dumpTasks(), []byte("Lock]"), []byte(waited)) // the runtime's clock cannot be set
			}}}
			n.lockWatch.look()
			n.lockWatch.look()
			require.Zero(t, dumps, "a node with no task waiting is stopped for a dump")

			locks[0].Lock()
			tasks.Go(func() {
				locks[1].Lock()
				defer locks[1].Unlock()
			})
			require.Eventually(t, func() bool { n.lockWatch.look(); return dumps > 0 }, time.Minute, time.Millisecond)
			require.NoError(t, n.Unhealthy(), "a contended lock is no deadlock")

			waited = "Lock, 1 minutes]"
			n.lockWatch.look()
			n.lockWatch.look()
			require.ErrorContains(t, n.Unhealthy(), "deadlocked")
			require.Equal(t, 1, strings.Count(log.String(), "the node is deadlocked"))
			require.Contains(t, log.String(), "lockwatch_test.go")

			locks[0].Unlock()
			tasks.Wait()
			n.lockWatch.look()
			require.NoError(t, n.Unhealthy())
		})
	}
}
