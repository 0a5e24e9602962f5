package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAHealSharesAVerySlowDiskWithCommits(t *testing.T) {
	for _, limit := range []float64{133e3, 400e3} {
		for _, taken := range []float64{0.2, 0.35, 0.6} {
			simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, limit: limit}, func(n *node) {
				n.commitEvery(time.Duration(4096 / (taken * limit) * float64(time.Second)))
				n.sleep(time.Second)
				n.write(pace.TwoCopies)
				speeds, p99 := n.watch(30 * time.Second)
				share := speeds[pace.TwoCopies] / limit / (1 - taken)
				t.Logf("%.0f B/s, %.0f%% taken: %.0f%% of the rest, a p90 of %v and a p99 of %v", limit, 100*taken, 100*share, n.commits[len(n.commits)*9/10], p99)
				require.InDelta(t, 0.75, share, 0.15)
				require.Less(t, p99, 500*time.Millisecond)
			})
		}
	}
}

func TestWritesLeaveRoomForQueriesThatReadFromTheDisk(t *testing.T) {
	simulate(t, cappedDisk, func(n *node) {
		n.Queried()
		n.tasks.Go(func() {
			for part := n.Watch(n.ctx, diskFile{n}); n.sleep(sched.Jitter(n.rt, 10*time.Millisecond)); {
				n.Queried()
				began := n.rt.Uptime()
				_, _ = part.ReadAt(make([]byte, 4<<10), 0)
				n.commits = append(n.commits, n.rt.Uptime()-began)
			}
		})
		n.sleep(time.Second)
		n.write(pace.TwoCopies)
		n.sleep(time.Second)
		speeds, p99 := n.watch(30 * time.Second)
		require.InDelta(t, 0.72, speeds[pace.TwoCopies]/cappedDisk.limit, 0.15)
		require.Less(t, p99, 5*time.Millisecond)
	})
}

func TestTheOldestOfARepairsBatchesEndsFirst(t *testing.T) {
	simulate(t, disk{speed: mib, latency: time.Millisecond}, func(n *node) {
		const batches, tasks = 4, 8
		ends, all := make([]time.Duration, batches), sched.NewGroup(n.rt)
		for i := range batches {
			file := pace.ReaderAt(n.For(n.ctx, pace.TwoCopies), diskFile{n})
			for range tasks {
				all.Go(func() {
					_, _ = file.ReadAt(make([]byte, mib/tasks), 0)
					ends[i] = n.rt.Uptime()
				})
			}
			n.sleep(time.Millisecond)
		}
		all.Wait()
		require.IsIncreasing(t, ends)
		require.Less(t, ends[0], ends[batches-1]/2)
	})
}
