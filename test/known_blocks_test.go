//go:build known

package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// backupOfOneBlock returns a place with yesterday's histograms of one series in one block, as earlier releases merged them.
func (f *fixture) backupOfOneBlock(count, buckets int) (at string, blockBytes int64) {
	var file bytes.Buffer
	w, series := part.NewWriter(&file, 0), rows.NewSeries("old", rows.EncodeLabels(labels.FromStrings("__name__", "latency")))
	var samples rows.Samples
	for i := range int64(count) {
		h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}}
		for range buckets {
			h.PositiveBuckets = append(h.PositiveBuckets, rand.Float64())
		}
		samples.Append(startOfYesterday+i, 0, rows.EncodeExtra(rows.Extra{FloatHistogram: h}))
	}
	f.must(w.Add(series, &samples))
	keys := extent.Range{First: series.Key, Last: series.Key}
	footer, err := w.Finish(part.Footer{Info: part.Info{Keys: keys}})
	f.must(err)

	at, day := f.t.TempDir(), extent.DayOf(startOfYesterday)
	b, err := bucket.Open(at, "", f.t.TempDir())
	f.must(err)
	draft, err := place.Place{Runtime: sched.Real, Bucket: b}.Begin(f.ctx, 1, place.Lines{PurgeLine: day, Horizon: day}, time.Now(), 0)
	f.must(err)
	slice := place.Slice{Day: day, Extent: extent.OfWrite(keys, extent.WriteID{Stream: 1, Seq: 1}), Tenants: footer.Tenants, Blocks: footer.Blocks}
	f.must(draft.Add(f.ctx, slice, file.Bytes()[:part.Bytes(footer.Blocks)]))
	_, err = draft.Finish(f.ctx, nil, nil, 0)
	f.must(err)
	return at, footer.Blocks[0].Size
}

func TestKnownABlockOfOver256MiBIsRestoredRepairedAndBackedUp(t *testing.T) {
	const count, buckets, budget = 4800, 6000, 256 << 20
	f := start(t, harness.Config{ControlFlags: []string{openYesterday}}, oneTenant)
	at, blockBytes := f.backupOfOneBlock(count, buckets)
	require.Greater(t, blockBytes, int64(rpc.MaxMessageBytes))
	succeed(t, f.operator("restore", at))
	f.converge()

	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	f.victim.Command = append(f.victim.Command, fmt.Sprint("--memory-bytes=", budget))
	f.must(f.victim.Run(f.ctx))
	f.converge()
	f.must(f.victim.Admin.Scrub(f.ctx))
	parts := f.parts(f.victim)
	require.Len(t, parts, 1)
	require.EqualValues(t, count, parts[0].Rows)
	require.Less(t, harness.UsageOf(f.victim.Pid()).PeakBytes, int64(budget), "repair and the scrub do not hold the block")

	made := ask[place.Summary](f, "backup", "create", t.TempDir())
	require.Equal(t, place.Whole, made.State)
	require.Greater(t, made.Bytes, blockBytes)
}
