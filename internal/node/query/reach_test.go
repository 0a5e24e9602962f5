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

func TestAScanOfManyBlocksStaysWithinItsMemory(t *testing.T) {
	const scanBytes = 1 << 20 // the blocks' entries alone would take twice that
	tell(t, querytest.Options{BlockBytes: 1, ScanBytes: scanBytes}, func(s *story) {
		for day := range int64(4) {
			s.save(scrape("up", 2500, noon+24*hour*day))
		}
		members := s.Nodes[:3]
		for _, n := range members {
			n.Flush()
			n.Disk.SetFaults(simdisk.Faults{Latency: time.Millisecond})
		}
		watching, stop := context.WithCancel(context.Background())
		defer stop()
		var peak int
		s.rt.Go(func() {
			for sched.Sleep(watching, s.rt, 20*time.Millisecond) {
				for _, n := range members {
					peak = max(peak, s.metric(n, "scan_bytes"))
				}
			}
		})
		s.exact(s.d)
		require.Positive(t, peak)
		require.Less(t, peak, scanBytes)
	})
}

func TestAScanOfManyPartsOpensSomeAtATime(t *testing.T) {
	tell(t, querytest.Options{MaxPartBytes: 1}, func(s *story) {
		for day := range int64(30) {
			s.save(scrape("up", 80, noon+24*hour*day))
		}
		for _, n := range s.Nodes[:3] {
			n.Flush()
		}
		require.Greater(t, len(s.a.Store.Parts()), 2048)
		s.exact(s.d)
		require.GreaterOrEqual(t, s.count(s.a, "pages")+s.count(s.b, "pages")+s.count(s.c, "pages"), 3)
	})
}
