//go:build known

package test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const longRequests, longEach, longBuckets = 120, 50, 6000 // 288 MB

// startWithALongSeries saves and flushes a series that is larger than the budget. The rows of a request are
// interval apart, and each request begins stride after the one before.
func startWithALongSeries(t *testing.T, stride, interval int64) budgeted {
	b := startBudgeted(t, 256, "--compact-interval=24h")
	for i := range int64(longRequests) {
		b.must(b.writeAll(noisyHistograms(0, startOfYesterday+i*stride, interval, longEach, longBuckets)))
	}
	b.converge()
	b.must(b.flushAll(b.ctx))
	return b
}

func TestKnownALookUpOfALongSeriesKeepsToTheBudget(t *testing.T) {
	b := startWithALongSeries(t, longEach, 1)
	b.keepsToBudget(func(ctx context.Context) error {
		read := func(call, form string) error {
			return submit(ctx, b.Nodes[0], "t", call, "application/x-www-form-urlencoded", []byte(form))
		}
		err := read("query", "query=count_over_time(latency[3d])")
		if err == nil || !strings.Contains(err.Error(), "one series has more than the limit of 32 MiB") {
			return errors.Join(errors.New("the query was not refused by name"), err)
		}
		return errors.Join(read("series", "match[]=latency"), read("labels", "match[]=latency"))
	})
}

func TestKnownAVerifyOfAnUnorderedLongSeriesKeepsToTheBudget(t *testing.T) {
	b := startWithALongSeries(t, 1, longRequests)
	b.keepsToBudget(func(ctx context.Context) error { return stemma(ctx, "verify", "--addr", b.victim.URL).Run() })
}

func TestKnownALongSeriesThatIsSentTwiceIsStoredOnce(t *testing.T) {
	const rows = 2 * longEach // 4.8 MB
	b := startBudgeted(t, 256, "--compact-interval=24h")
	series := noisyHistograms(0, startOfYesterday, 1, rows, longBuckets)
	for range 2 {
		b.must(b.writeAll(series))
		b.converge()
		b.must(b.flushAll(b.ctx))
	}
	b.settle(b.victim)
	var stored int64
	for _, p := range b.parts(b.victim) {
		stored += p.Rows
	}
	require.EqualValues(t, rows, stored, "rows that were sent again are stored again")
}
