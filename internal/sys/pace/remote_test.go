package pace_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// onS3 returns a heal's bytes a second over a link to S3, and the median time of a query's read beside it.
// The round trip grows by added as the heal begins.
func onS3(t *testing.T, link disk, added time.Duration) (speed float64, median time.Duration) {
	simulate(t, link, func(n *node) {
		n.Budget = pace.New(pace.Config{Runtime: n.rt, RemoteBucket: true})
		var reads []time.Duration
		n.tasks.Go(func() {
			for object := n.Watch(n.ctx, diskFile{n}); n.sleep(10 * time.Millisecond); {
				began := n.rt.Uptime()
				n.Queried()
				_, _ = object.ReadAt(make([]byte, 1<<10), 0)
				reads = append(reads, n.rt.Uptime()-began)
			}
		})
		n.sleep(time.Second)
		n.latency += added
		buf := make([]byte, mib)
		for range 128 {
			n.tasks.Go(func() {
				for object := pace.ReaderAt(n.For(n.ctx, pace.TwoCopies), diskFile{n}); n.ctx.Err() == nil; {
					read, _ := object.ReadAt(buf, 0)
					n.written[pace.TwoCopies] += float64(read)
				}
			})
		}
		n.sleep(8 * time.Second)
		reads = nil
		speeds, _ := n.watch(4 * time.Second)
		slices.Sort(reads)
		speed, median = speeds[pace.TwoCopies], reads[len(reads)/2]
	})
	return speed, median
}

func TestAHealLeavesALinkToS3FitForQueries(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	speed, median := onS3(t, disk{speed: 120 * mib, latency: roundTrip}, 0)
	t.Logf("%.0f MiB/s, and reads of %v", speed/mib, median)
	require.Greater(t, speed, 0.8*120*mib)
	require.Less(t, median, roundTrip*3/2)

	speed, _ = onS3(t, disk{speed: 10_000 * mib, latency: roundTrip}, 0)
	require.Greater(t, speed, 1900.0*mib, "a link with room to spare keeps the whole window")

	speed, _ = onS3(t, disk{speed: 10_000 * mib, latency: time.Millisecond}, roundTrip)
	require.Greater(t, speed, 1900.0*mib, "so does one that has become slower by itself")
}
