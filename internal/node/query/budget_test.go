package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// crowd has many queries at once read from slow disks, every other one giving up
// early. It returns the most memory that the scans of any one member reserved.
func crowd(t *testing.T, scanBytes int64) (peak int) {
	tell(t, querytest.Options{BlockBytes: 1024, ScanBytes: scanBytes}, func(s *story) {
		members := s.Nodes[:3]
		s.save(scrape("up", 500, noon))
		for _, n := range members {
			n.Flush()
			n.Disk.SetFaults(simdisk.Faults{Latency: 2 * time.Millisecond})
		}
		watching, stop := context.WithCancel(context.Background())
		defer stop()
		s.rt.Go(func() {
			for sched.Sleep(watching, s.rt, time.Millisecond) {
				for _, n := range members {
					peak = max(peak, s.metric(n, "scan_bytes"))
				}
			}
		})
		const queries = 24
		require.NoError(t, sched.Each(s.rt, queries, queries, func(i int) error {
			if i%2 == 0 {
				s.exact(s.d)
				return nil
			}
			ctx, cancel := s.rt.WithTimeout(context.Background(), time.Duration(i)*time.Millisecond/4)
			defer cancel()
			_, _ = s.d.Reader.Select(ctx, everything())
			return nil
		}))
		sched.Sleep(watching, s.rt, time.Second)
		for _, n := range members {
			require.Zero(t, s.metric(n, "scan_bytes"), "every scan gives back what it reserved")
		}
	})
	return peak
}

func TestScansWaitForMemory(t *testing.T) {
	const scanBytes = 128 << 10
	require.Greater(t, crowd(t, 0), 4*scanBytes, "the crowd would take more if it could")
	require.LessOrEqual(t, crowd(t, scanBytes), scanBytes)
}

func TestAScanThatNeedsMoreThanAllTheMemoryStillRuns(t *testing.T) {
	const scanBytes = 4 << 10
	require.Greater(t, crowd(t, scanBytes), scanBytes)
}
