package simsched_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestSeedDecidesTheOrder(t *testing.T) {
	order := func(seed uint64) (got []int) {
		require.NoError(t, simsched.New(seed).Run(func(p *simsched.Process) {
			lock := sched.NewSemaphore(p, 1)
			require.NoError(t, sched.Each(p, 20, 20, func(i int) error {
				sched.Sleep(t.Context(), p, 0)
				err := lock.Acquire(t.Context())
				got = append(got, i)
				lock.Release()
				return err
			}))
		}))
		return got
	}
	first := order(1)
	require.Equal(t, first, order(1))
	require.NotEqual(t, first, order(2))
}

func TestTimeoutsRunOnVirtualTime(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		p.SetSkew(-time.Hour)
		ctx, cancel := p.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		require.False(t, sched.Sleep(ctx, p, 48*time.Hour))
		require.Equal(t, 24*time.Hour, p.Uptime().Round(time.Second))
		require.WithinDuration(t, p.World().Epoch.Add(23*time.Hour), p.Now(), time.Second)
	}))
}

func TestPausedAndKilledProcessesDoNothing(t *testing.T) {
	before := runtime.NumGoroutine()
	w := simsched.New(1)
	require.NoError(t, w.Run(func(main *simsched.Process) {
		p, ticks := w.NewProcess("ticker"), 0
		tick := func() {
			sched.Sleep(context.Background(), p, time.Second)
			ticks++
		}
		p.Go(func() {
			defer tick()
			for {
				tick()
			}
		})
		ticksAfter := func(event func()) int {
			event()
			sched.Sleep(t.Context(), main, 2500*time.Millisecond)
			return ticks
		}
		require.Equal(t, 2, ticksAfter(func() {}))
		require.Equal(t, 2, ticksAfter(p.Pause))
		require.Equal(t, 5, ticksAfter(p.Resume))
		require.Equal(t, 5, ticksAfter(func() { require.False(t, p.Do(p.Kill)) }))
		w.NewProcess("left behind").Go(tick)
	}))
	require.LessOrEqual(t, runtime.NumGoroutine(), before)
}

func TestRunReportsWhatWentWrong(t *testing.T) {
	for want, main := range map[string]func(*simsched.Process){
		"deadlock":         func(p *simsched.Process) { p.Wait(t.Context(), nil, sched.Forever) },
		"panic in main: x": func(*simsched.Process) { panic("x") },
		"still running": func(p *simsched.Process) {
			for sched.Sleep(t.Context(), p, 0) {
				continue
			}
		},
	} {
		w := simsched.New(1)
		w.MaxSteps = 1000
		require.ErrorContains(t, w.Run(main), want)
	}
}

// BenchmarkStep measures one switch of tasks, in a process with 50 idle ones.
func BenchmarkStep(b *testing.B) {
	require.NoError(b, simsched.New(1).Run(func(main *simsched.Process) {
		p := main.World().NewProcess("busy")
		for range 50 {
			p.Go(func() { p.Wait(b.Context(), sched.NewSignal(), sched.Forever) })
		}
		p.Do(func() {
			for b.Loop() {
				sched.Sleep(b.Context(), p, time.Millisecond)
			}
		})
	}))
}
