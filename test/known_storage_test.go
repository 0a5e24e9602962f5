//go:build known

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestKnownASeriesOfOver256MiBInADayIsRepaired(t *testing.T) {
	const requests, each, buckets = 60, 100, 6000 // 288 MB
	f := start(t, harness.Config{NodeFlags: []string{"--memory-bytes=4GiB", forgetLog}, ControlFlags: []string{openYesterday}}, oneTenant)
	for i := range int64(requests) {
		err := f.writeAll(noisyHistograms(0, startOfYesterday+i*each, 1, each, buckets))
		if i > 0 {
			err = unlessRefused(err)
		}
		f.must(err)
	}
	f.converge()
	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	f.settle(f.peers...)
	for _, n := range f.peers {
		f.restart(n) // by which time its log has gone
	}
	f.must(f.victim.Start())

	const hopeless = 5
	var refusals int
	f.must(harness.Await(f.ctx, "the refill", 100*time.Millisecond, func(ctx context.Context) error {
		log, err := os.ReadFile(f.victim.Log)
		if refusals = strings.Count(string(log), "the blocks asked for are over the limit"); err != nil || refusals >= hopeless {
			return err
		}
		status, err := f.peers[0].Admin.Status(ctx)
		if err == nil && !status.Converged {
			err = errors.New(strings.Join(status.Reasons, "; "))
		}
		return err
	}))
	require.Less(t, refusals, hopeless, "the wiped node cannot fetch its rows")
}

// fillOneSeries saves 20 million rows of one series and one day, which take under a megabyte. It calls between after each million.
func (f *fixture) fillOneSeries(ctx context.Context, between func() error) error {
	const requests, each = 200, 100_000
	for i := range int64(requests) {
		err := f.importAll(ctx, steady("sensor", 0, startOfYesterday+i*each, 1, each))
		if i > 0 {
			err = unlessRefused(err)
		}
		if err == nil && i%10 == 9 {
			err = between()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) flushAll(ctx context.Context) error {
	return harness.Each(f.Nodes, func(n *harness.Node) error { return n.Admin.Flush(ctx) })
}

func TestKnownAFlushOfOneLongSeriesKeepsToTheBudget(t *testing.T) {
	b := startBudgeted(t, 256, "--compact-interval=24h")
	b.keepsToBudget(func(ctx context.Context) error {
		return errors.Join(b.fillOneSeries(ctx, func() error { return nil }), b.flushAll(ctx))
	})
}

func TestKnownAMergeOfOneLongSeriesKeepsToTheBudget(t *testing.T) {
	b := startBudgeted(t, 256, "--compact-interval=24h")
	b.keepsToBudget(func(ctx context.Context) error {
		return errors.Join(b.fillOneSeries(ctx, func() error { return b.flushAll(ctx) }), b.victim.Settle(ctx))
	})
}

func TestKnownAVerifyOfLongSeriesKeepsToTheBudget(t *testing.T) {
	const requests, each, buckets = 120, 50, 6000 // 288 MB
	b := startBudgeted(t, 256)
	b.keepsToBudget(func(ctx context.Context) error {
		for i := range int64(requests) {
			b.must(b.writeAll(noisyHistograms(0, startOfYesterday+i*each, 1, each, buckets)))
			b.must(b.importAll(ctx, steady("sensor", 0, startOfYesterday+i*100_000, 1, 100_000)))
		}
		b.converge()
		b.settle(b.victim)
		v := ask[adminapi.Verification](b.fixture, "verify")
		require.Empty(t, v.Problems)
		require.EqualValues(t, requests*(each+100_000), v.Rows)
		return nil
	})
}

func TestKnownAHealOfHistogramsKeepsToTheBudget(t *testing.T) {
	const series, scrapes, buckets = 1000, 360, 160
	b := startBudgeted(t, 256, "--compact-interval=24h")
	for scrape := range int64(scrapes) {
		batch := make([]prompb.TimeSeries, series)
		for i := range batch {
			batch[i] = noisyHistograms(i, startOfYesterday+1000*scrape, 0, 1, buckets)
		}
		b.must(b.writeAll(batch...))
	}
	b.converge()
	b.must(b.victim.Admin.Flush(b.ctx))
	b.settle(b.peers...)

	// With under half of the rows lost, they are asked for by their ids, and not as the peers' merged blocks.
	var lost int64
	for _, p := range b.parts(b.victim) {
		if lost+p.Rows < series*scrapes*45/100 {
			b.must(b.victim.RemovePart(b.ctx, p.File))
			lost += p.Rows
		}
	}
	b.keepsToBudget(func(ctx context.Context) error {
		if err := b.victim.Admin.Scrub(ctx); err != nil {
			return err
		}
		_, err := b.Converge(ctx, b.peers[0])
		return err
	})
}

func TestKnownAWriteOfLongLabelsOnManyDaysKeepsToTheBudget(t *testing.T) {
	const series, days = 600, 88
	b := startBudgeted(t, 512)
	request := writev2.Request{Symbols: []string{"", "__name__", "queries", "instance", "statement", strings.Repeat("x", 60_000), "worker"}}
	samples := make([]writev2.Sample, days)
	for i := range samples {
		samples[i] = writev2.Sample{Value: 1, Timestamp: startOfYesterday - int64(days-2-i)*dayMillis}
	}
	for i := range series {
		own := uint32(len(request.Symbols)) // on both sides of the long label, so that no series shares it with the one before
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, own, 4, 5, 6, own}, Samples: samples})
		request.Symbols = append(request.Symbols, fmt.Sprint(i))
	}
	raw, err := request.Marshal()
	b.must(err)
	b.keepsToBudget(func(ctx context.Context) error {
		return unlessRefused(submit(ctx, b.Nodes[0], "t", "write", "application/x-protobuf;proto=io.prometheus.write.v2.Request", snappy.Encode(nil, raw)))
	})
}

func TestKnownAFloodOfNewSeriesStaysUnderTheContainersLimit(t *testing.T) {
	const budget = 256
	f := start(t, harness.Config{NodeFlags: []string{fmt.Sprint("--memory-bytes=", budget<<20), "--cores=10"}},
		loadgen.Config{Series: 30_000, Lifetime: 1, Interval: 100 * time.Millisecond})
	ctx, cancel := context.WithTimeout(f.ctx, 90*time.Second)
	defer cancel()
	stop := f.d.Start(ctx, loadgen.Plan{Senders: 30}, 0)
	defer func() { _ = stop() }() // the flood may be refused
	for loadgen.Sleep(ctx, 100*time.Millisecond) {
		for _, n := range f.Nodes {
			peak := harness.UsageOf(n.Pid()).PeakBytes >> 20
			require.LessOrEqual(t, peak, int64(budget), "%s took %d MiB, with a budget of %d", n.ID, peak, budget)
		}
	}
}
