package labelindex

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// unindexedParts returns how many parts no file lists.
func (n *fixture) unindexedParts() (parts int) {
	snapshot := n.store.SnapshotParts(extent.All, today, today)
	defer snapshot.Close()
	for _, p := range snapshot.Days[0].Parts {
		if p.Series >= 8*n.fewSeries() && len(n.cfg.Index.Cover(n.t.Context(), p)) == 0 {
			parts++
		}
	}
	return parts
}

func TestARepairDoesNotWaitForTheLabelFileOfASmallFlush(t *testing.T) {
	n := newFixture(t)
	n.scrape(60_000, 1)
	require.NoError(t, n.store.Flush(n.cfg.Budget.For(t.Context(), pace.TwoCopies), extent.All))
	require.NotZero(t, n.unindexedParts())

	ctx, cancel := context.WithCancel(t.Context())
	tasks := sched.NewGroup(sched.Real)
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { n.RunPutOff(ctx) })
	require.Eventually(t, func() bool { return n.unindexedParts() == 0 }, time.Minute, 10*time.Millisecond)
}

func TestOtherFlushesWriteTheirLabelFilesAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		class  pace.Class
		series int
	}{"routine": {pace.Flush, 60_000}, "large": {pace.TwoCopies, 400_000}} {
		n := newFixture(t)
		n.scrape(test.series, 1)
		largest := n.largeHeads()[0]
		require.NoError(t, n.store.Flush(n.cfg.Budget.For(t.Context(), test.class), largest.Keys))
		require.Zero(t, n.unindexedParts(), name)
	}
}
