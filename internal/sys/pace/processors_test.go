package pace_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// machine is a budget of eight processors, in virtual time.
type machine struct {
	node
	running [pace.Balance + 1]int
}

func onMachine(t *testing.T, test func(m *machine)) {
	t.Helper()
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		ctx, stop := context.WithCancel(t.Context())
		m := &machine{node: node{rt: p, ctx: ctx, tasks: sched.NewGroup(p), disk: cappedDisk}}
		m.Budget = pace.New(pace.Config{Runtime: p, Processors: 8})
		test(m)
		stop()
		m.tasks.Wait()
	}))
}

// compute has a class want twice as many processors as there are.
func (m *machine) compute(class pace.Class) (stop func()) {
	ctx, stop := context.WithCancel(m.For(m.ctx, class))
	step := func() error { //nolint:unparam // the signature is Compute's
		m.running[class]++
		m.sleep(sched.Jitter(m.rt, 10*time.Millisecond))
		m.running[class]--
		return nil
	}
	for range 16 {
		m.tasks.Go(func() {
			for pace.Compute(ctx, step) == nil {
				continue
			}
		})
	}
	return stop
}

// runningAfter returns how many processors a class has after some time.
func (m *machine) runningAfter(d time.Duration, class pace.Class) int {
	m.sleep(d)
	return m.running[class]
}

func TestWorkGetsNoMoreProcessorsThanItHasMemoryFor(t *testing.T) {
	for memory, want := range map[int64]int{1: 1, 64 << 20: 2, 1 << 30: 8} {
		for _, class := range []pace.Class{pace.Blocking, pace.OneCopy, pace.Merge} {
			onMachine(t, func(m *machine) {
				m.Budget = pace.New(pace.Config{Runtime: m.rt, Processors: 8, MemoryBytes: memory})
				m.compute(class)
				require.Equal(t, want, m.runningAfter(time.Second, class))
				m.Queried()
				require.LessOrEqual(t, m.runningAfter(time.Second, class), want)
			})
		}
	}
}

func TestWorkGetsEveryProcessorUntilRequestsCome(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.compute(pace.Merge)
		require.Equal(t, 8, m.runningAfter(time.Second, pace.Merge))
		m.Queried()
		require.Equal(t, 4, m.runningAfter(100*time.Millisecond, pace.Merge))
		require.Equal(t, 8, m.runningAfter(3*time.Second, pace.Merge))
	})
}

func TestUrgentWorkGetsEveryProcessorAndTheRestKeepsOne(t *testing.T) {
	for class, least := range map[pace.Class]int{pace.Blocking: 7, pace.OneCopy: 7, pace.TwoCopies: 7} {
		onMachine(t, func(m *machine) {
			m.commit()
			m.compute(class)
			m.compute(pace.Scrub)
			require.GreaterOrEqual(t, m.runningAfter(3*time.Second, class), least)
			require.Equal(t, 1, m.running[pace.Scrub])
		})
	}
}

func TestAHeadStartIsKeptForAWhileOnly(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.Cold(time.Minute)
		m.For(m.ctx, pace.TwoCopies)
		keep := func(d time.Duration) {
			for range d / (100 * time.Millisecond) {
				m.KeepHeadStart()
				m.sleep(100 * time.Millisecond)
			}
		}
		keep(4 * time.Second)
		require.True(t, m.HealsFirst())
		require.Equal(t, 1, pace.Width(m.For(m.ctx, pace.Flush)))
		keep(3 * time.Second)
		require.False(t, m.HealsFirst())
	})
}

func TestWorkThatIsGivenUpFreesItsPlace(t *testing.T) {
	onMachine(t, func(m *machine) {
		for range 50 {
			stop := m.compute(pace.Merge)
			m.sleep(sched.Jitter(m.rt, 20*time.Millisecond))
			stop()
		}
		m.compute(pace.Merge)
		require.Equal(t, 8, m.runningAfter(time.Second, pace.Merge))
	})
}

func TestAColdNodeReplaysOnAllProcessors(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.Cold(time.Minute)
		m.Committed(time.Millisecond)
		require.Equal(t, 4, pace.Width(m.For(m.ctx, pace.Merge)))
		m.compute(pace.Flush)
		m.sleep(100 * time.Millisecond)
		require.Equal(t, 8, m.running[pace.Flush])

		m.Queried()
		m.sleep(100 * time.Millisecond)
		require.Equal(t, 4, m.running[pace.Flush], "it is read all the same")
	})
}
