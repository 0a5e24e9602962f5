package test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// backupOfOneBlock returns a place with yesterday's histograms of one series in one block, as earlier releases merged them.
func (f *fixture) backupOfOneBlock(count, buckets int) (at string, blockBytes int64) {
	var file bytes.Buffer
	day := extent.DayOf(time.Now().UnixMilli()) - 1
	w, series := part.NewWriter(&file, 0), rows.NewSeries("old", rows.EncodeLabels(labels.FromStrings("__name__", "latency")))
	var samples rows.Samples
	for i := range int64(count) {
		h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}}
		for range buckets {
			h.PositiveBuckets = append(h.PositiveBuckets, rand.Float64())
		}
		samples.Append(day.Start()+i, 0, rows.EncodeExtra(rows.Extra{FloatHistogram: h}))
	}
	f.must(w.Add(series, &samples))
	keys := extent.Range{First: series.Key, Last: series.Key}
	footer, err := w.Finish(part.Footer{Info: part.Info{Keys: keys}})
	f.must(err)

	at = f.t.TempDir()
	draft, err := f.placeAt(at).Begin(f.ctx, 1, place.Lines{PurgeLine: day, Horizon: day}, time.Now(), 0)
	f.must(err)
	slice := place.Slice{Day: day, Extent: extent.OfWrite(keys, extent.WriteID{Stream: 1, Seq: 1}), Tenants: footer.Tenants, Blocks: footer.Blocks}
	f.must(draft.Add(f.ctx, slice, file.Bytes()[:part.Bytes(footer.Blocks)]))
	_, err = draft.Finish(f.ctx, nil, nil, 0)
	f.must(err)
	return at, footer.Blocks[0].Size
}

// narrowClient calls a node through a proxy that passes no more than a piece either way.
func (f *fixture) narrowClient() *adminapi.Client {
	const most = salvage.PieceBytes + 64<<10
	node, err := url.Parse(f.peers[0].URL)
	f.must(err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Body = http.MaxBytesReader(nil, r.Body, most)
		return nil
	}
	server := httptest.NewServer(http.MaxBytesHandler(proxy, most))
	f.t.Cleanup(server.Close)
	client := adminapi.NewClient(server.URL, "", nil)
	client.LongBytes = 1
	return client
}

func TestALongBlockIsRestoredAndBackedUpInPieces(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	at, blockBytes := f.backupOfOneBlock(200, 6000)
	require.Greater(t, blockBytes, int64(2*salvage.PieceBytes))
	cluster, from, to := f.narrowClient().Backups(), f.placeAt(at), f.placeAt(t.TempDir())

	_, err := backup.Restore(f.ctx, from, cluster, backup.Request{MaxTime: math.MaxInt64}, func(int64) {})
	f.must(err)
	made, err := backup.Create(f.ctx, cluster, to, func(int64) {})
	f.must(err)
	require.Equal(t, place.Whole, made.State)
	require.Equal(t, f.onlyBlockIn(from).Checksum, f.onlyBlockIn(to).Checksum)
}

func (f *fixture) placeAt(dir string) place.Place {
	b, err := bucket.Open(dir, "", f.t.TempDir())
	f.must(err)
	return place.Place{Runtime: sched.Real, Bucket: b}
}

func (f *fixture) onlyBlockIn(p place.Place) part.Block {
	_, m, err := p.Choose(f.ctx, "")
	f.must(err)
	m.Files = slices.DeleteFunc(m.Files, func(file place.File) bool { return file.Day == extent.LastingDay })
	require.Len(f.t, m.Files, 1)
	r, err := p.Read(f.ctx, m.Files[0], make([]byte, m.Files[0].Size))
	f.must(err)
	require.Len(f.t, r.Footer().Blocks, 1)
	return r.Footer().Blocks[0]
}
