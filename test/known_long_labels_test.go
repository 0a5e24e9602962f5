//go:build known

package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Labels that differ only at their end take a hundredth of their size in a part.
func TestKnownAVerifyAndAMergeOfLongLabelsKeepToTheBudget(t *testing.T) {
	const count, scrapes = 40_000, 2 // 160 MB of labels in each
	b, statement := startBudgeted(t, 256, "--compact-interval=24h"), strings.Repeat("select a from t ", 256)
	for scrape := range int64(scrapes) {
		series := make([]loadgen.Series, count)
		for i := range series {
			series[i] = steady("statements", 0, startOfYesterday+scrape, 0, 1)
			series[i].Labels["sql"] = fmt.Sprint(statement, i)
		}
		for some := range slices.Chunk(series, 500) {
			b.must(b.importAll(b.ctx, some...))
		}
		b.converge()
		b.must(b.flushAll(b.ctx))
	}
	b.keepsToBudget(func(context.Context) error {
		v := ask[adminapi.Verification](b.fixture, "verify")
		require.Empty(t, v.Problems)
		require.EqualValues(t, count*scrapes, v.Rows)
		return nil
	})
	b.keepsToBudget(b.victim.Settle)
}

func TestKnownAFloodOfLongLabelsKeepsToTheBudget(t *testing.T) {
	b := startBudgeted(t, 256)
	b.keepsToBudget(func(ctx context.Context) error {
		flood, err := b.Driver(loadgen.New(loadgen.Config{Series: 1_000_000, Padding: 60_000, RequestRows: 20, Start: time.Now().Add(-time.Hour)}))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		err = flood.Send(ctx, loadgen.Plan{To: 1, Senders: 16})
		t.Log(flood.Ledger.Rows(), "rows were saved")
		require.Positive(t, flood.Ledger.Rows())
		return err
	})
}
