package pace_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// starved is a runtime in which a task that has slept then waits for a processor, for up to lag.
type starved struct {
	sched.Runtime
	lag *time.Duration
}

func (s starved) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) bool {
	before := s.Uptime()
	received := s.Runtime.Wait(ctx, ch, limit)
	if *s.lag > 0 && s.Uptime() > before+100*time.Microsecond {
		luck := float64(s.Uint64()%1000) / 1000
		sched.Sleep(ctx, s.Runtime, time.Duration(luck*luck*float64(*s.lag)))
	}
	return received
}

func TestStarvedProcessorsAreNotTakenForASlowDisk(t *testing.T) {
	for _, lag := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond} {
		for _, d := range []disk{cappedDisk, {speed: 2000 * mib, latency: time.Millisecond}} {
			speed := func(requests bool) (speed float64) {
				simulate(t, d, func(n *node) {
					n.rt = starved{n.rt, &lag}
					n.Budget = pace.New(pace.Config{Runtime: n.rt, Processors: 8})
					if requests {
						n.commit()
					}
					n.write(pace.TwoCopies)
					speeds, _ := n.watch(20 * time.Second)
					speed = speeds[pace.TwoCopies]
				})
				return speed
			}
			share := speed(true) / speed(false)
			t.Logf("a lag of %v: %.0f%% of the speed without requests", lag, 100*share)
			require.Greater(t, share, 0.7)
		}
	}
}

func TestALimitIsReachedThoughTimersFireLate(t *testing.T) {
	simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, limit: 20 * mib}, func(n *node) {
		var lag time.Duration
		n.rt = starved{n.rt, &lag}
		n.Budget = pace.New(pace.Config{Runtime: n.rt, Processors: 8})
		n.commit()
		n.write(pace.TwoCopies)
		n.sleep(5 * time.Second)
		lag = 40 * time.Millisecond
		speeds, _ := n.watch(3 * time.Second)
		require.Greater(t, speeds[pace.TwoCopies], 0.6*20*mib)
	})
}

func TestALimitThatANeighbourCausedDoesNotLast(t *testing.T) {
	for _, gap := range []time.Duration{700 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		simulate(t, cappedDisk, func(n *node) {
			n.commit()
			n.sleep(time.Second)
			n.tasks.Go(func() { // a spell in which the neighbour has the disk, and then its hiccups
				for range 10 {
					n.free = max(n.free, n.rt.Uptime()) + 290*time.Millisecond
					n.sleep(300 * time.Millisecond)
				}
				for n.sleep(sched.Jitter(n.rt, gap)) {
					n.free = max(n.free, n.rt.Uptime()) + 30*time.Millisecond
				}
			})
			n.write(pace.TwoCopies)
			n.sleep(25 * time.Second)
			speeds, _ := n.watch(10 * time.Second)
			t.Logf("hiccups every %v: %.1f MiB/s", gap, speeds[pace.TwoCopies]/mib)
			require.Greater(t, speeds[pace.TwoCopies], 0.55*150*mib)
		})
	}
}

func TestWorkThatWaitsForEachSyncIsNotStarvedByANoisyDisk(t *testing.T) {
	speed := func(requests bool) (speed float64) {
		simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, noise: 100 * time.Millisecond}, func(n *node) {
			if requests {
				n.commit()
			}
			for ctx := n.For(n.ctx, pace.TwoCopies); n.rt.Uptime() < time.Minute; speed += 64 << 10 {
				done, err := pace.Write(ctx, 64<<10)
				require.NoError(t, err)
				n.use(64 << 10)
				done()
			}
		})
		return speed
	}
	share := speed(true) / speed(false)
	t.Logf("%.0f%% of the speed without requests", 100*share)
	require.Greater(t, share, 0.85)
}
