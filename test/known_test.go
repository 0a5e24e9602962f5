//go:build known

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// The files with this tag show known bugs, open or fixed, on real processes. This one has what they share.

const (
	dayMillis = 24 * 60 * 60 * 1000
)

// budgeted is a cluster whose nodes have a memory budget.
type budgeted struct {
	*fixture
	mebibytes int64
}

func startBudgeted(t *testing.T, mebibytes int64, flags ...string) budgeted {
	flags = append(flags, fmt.Sprint("--memory-bytes=", mebibytes<<20), "--cores=4")
	return budgeted{start(t, harness.Config{NodeFlags: flags, ControlFlags: []string{openYesterday}}, oneTenant), mebibytes}
}

// excess is an error if a node has ever been over its budget.
func (b budgeted) excess() error {
	for _, n := range b.Nodes {
		if peak := harness.UsageOf(n.Pid()).PeakBytes >> 20; peak > b.mebibytes {
			return fmt.Errorf("%s took %d MiB, with a budget of %d", n.ID, peak, b.mebibytes)
		}
	}
	return nil
}

// keepsToBudget requires that the nodes stay within their budget during some work, which it cuts short if they do not.
func (b budgeted) keepsToBudget(work func(context.Context) error) {
	b.t.Helper()
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	go func() {
		for b.excess() == nil && loadgen.Sleep(ctx, 10*time.Millisecond) {
			continue
		}
		cancel()
	}()
	err := work(ctx)
	for _, n := range b.Nodes {
		b.t.Logf("%s peaked at %d MiB of %d", n.ID, harness.UsageOf(n.Pid()).PeakBytes>>20, b.mebibytes)
	}
	b.must(b.excess())
	b.must(err)
}

// submit makes one request, and discards a reply that says it succeeded. Any other is a *loadgen.StatusError.
func submit(ctx context.Context, n *harness.Node, owner, path, contentType string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.URL+"/api/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set(tenant.Header, owner)
	request.Header.Set("Content-Type", contentType)
	if path == "write" {
		request.Header.Set("Content-Encoding", "snappy")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		text, err := io.ReadAll(response.Body)
		return errors.Join(&loadgen.StatusError{Code: response.StatusCode, Body: string(text)}, err)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// unlessRefused passes over a request that was refused by a limit, which is one way to fix a bug.
func unlessRefused(err error) error {
	if status, ok := errors.AsType[*loadgen.StatusError](err); ok && status.Code != http.StatusInternalServerError {
		return nil
	}
	return err
}

// insist repeats a request for as long as a sender would.
func insist(ctx context.Context, request func() error) error {
	for {
		if err := request(); err == nil || !loadgen.Retryable(err) || !loadgen.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// readAs makes a request of the read API through the first node.
func (f *fixture) readAs(ctx context.Context, owner, call string, form url.Values) error {
	return submit(ctx, f.Nodes[0], owner, call, "application/x-www-form-urlencoded", []byte(form.Encode()))
}

// graphForm asks for a range that ends at a time in milliseconds.
func graphForm(query string, end int64, span, step time.Duration) url.Values {
	return url.Values{
		"query": {query}, "start": {loadgen.Seconds(end - span.Milliseconds())}, "end": {loadgen.Seconds(end)}, "step": {fmt.Sprint(step.Seconds())},
	}
}

// steady returns a series of a metric that has the value 1 at so many times.
func steady(metric string, instance int, first, interval int64, count int) loadgen.Series {
	s := loadgen.Series{Labels: map[string]string{"__name__": metric, "instance": fmt.Sprint(instance)}}
	for i := range int64(count) {
		s.Times, s.Values = append(s.Times, first+i*interval), append(s.Values, 1)
	}
	return s
}

// importOnce imports series through the first node.
func (f *fixture) importOnce(ctx context.Context, owner string, series ...loadgen.Series) error {
	var body bytes.Buffer
	for _, s := range series {
		if err := json.NewEncoder(&body).Encode(s); err != nil {
			return err
		}
	}
	return submit(ctx, f.Nodes[0], owner, "import", "application/json", body.Bytes())
}

// importAll saves series for the tenant "t".
func (f *fixture) importAll(ctx context.Context, series ...loadgen.Series) error {
	return insist(ctx, func() error { return f.importOnce(ctx, "t", series...) })
}

// noisyHistograms returns a series of native histograms whose buckets take eight bytes each, however they are compressed.
func noisyHistograms(instance int, first, interval int64, count, buckets int) prompb.TimeSeries {
	series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "latency"}, {Name: "instance", Value: fmt.Sprint(instance)}}}
	for i := range int64(count) {
		counts, total := make([]float64, buckets), 0.0
		for j := range counts {
			counts[j] = rand.Float64()
			total += counts[j]
		}
		series.Histograms = append(series.Histograms, prompb.Histogram{
			Timestamp: first + i*interval, Schema: 8, Sum: 1, Count: &prompb.Histogram_CountFloat{CountFloat: total},
			ZeroCount:     &prompb.Histogram_ZeroCountFloat{},
			PositiveSpans: []prompb.BucketSpan{{Length: uint32(buckets)}}, PositiveCounts: counts,
		})
	}
	return series
}

// writeAll saves series for the tenant "t" by remote write.
func (f *fixture) writeAll(series ...prompb.TimeSeries) error {
	raw, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	f.must(err)
	body := snappy.Encode(nil, raw)
	return insist(f.ctx, func() error { return submit(f.ctx, f.Nodes[0], "t", "write", "application/x-protobuf", body) })
}

// openYesterday keeps yesterday's rows with their shard, at any hour. It is a flag of control.
const openYesterday = "--close-after=30h"

// startOfYesterday is in milliseconds.
var startOfYesterday = (time.Now().UnixMilli()/dayMillis - 1) * dayMillis
