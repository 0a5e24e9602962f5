package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/blocks"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// oneRowEach fills a block with a series for each value of the label cluster.
func oneRowEach(f *fixture, at time.Time, values ...string) func(storage.Appender) {
	return func(a storage.Appender) {
		for i, v := range values {
			_, err := a.Append(0, labels.FromStrings("__name__", "m", "cluster", v), at.UnixMilli(), float64(i))
			f.must(err)
		}
	}
}

func TestAnImportGivesTheLabelsThatRemoteWriteWould(t *testing.T) {
	f, dir, at := start(t, harness.Config{}, oneTenant), t.TempDir(), time.Now().Add(-time.Hour)
	for _, replica := range []string{"a", "b"} {
		amendMeta(f, writeBlock(t, dir, oneRowEach(f, at, "orders", "")), `{"labels": {"__org_id__": "x", "__replica__": "`+replica+`"}}`)
	}
	require.Equal(t, 2, f.importBlocks(dir, "--label=cluster=prod").Imported)
	require.Equal(t, []string{
		`{__name__="m", __replica__="a", cluster="orders"}`, `{__name__="m", __replica__="a", cluster="prod"}`,
		`{__name__="m", __replica__="b", cluster="orders"}`, `{__name__="m", __replica__="b", cluster="prod"}`,
	}, slices.Sorted(maps.Keys(f.countsOf("default"))))

	for flag, reason := range map[string]string{"cluster=orders": "would both become", "cluster=": "would both become", "__replica__=": "would mix"} {
		failures := f.importBlocks(dir, "--tenant=merged", "--label="+flag).Failures
		require.Len(t, failures, 2)
		require.Contains(t, failures[0].Error, reason)
	}
	require.Empty(t, f.countsOf("merged"))
}

func TestAnImportMixesNoSeriesOfBlocksThatOverlap(t *testing.T) {
	f, dir, at := start(t, harness.Config{}, oneTenant), t.TempDir(), time.Now().Add(-time.Hour)
	for i, site := range []string{"eu", "us"} {
		amendMeta(f, writeBlock(t, dir, func(a storage.Appender) {
			for _, side := range []time.Duration{-time.Second, time.Second} {
				oneRowEach(f, at.Add(side*time.Duration(i+1)), "logs")(a)
			}
		}), `{"labels": {"cluster": "`+site+`"}}`)
	}
	for range 2 {
		require.Len(t, f.importBlocks(dir).Failures, 1)
		require.Equal(t, map[string]int{`{__name__="m", cluster="logs"}`: 2}, f.countsOf("default"))
	}
}

func staleMarker(f *fixture, at time.Time) func(storage.Appender) {
	return func(a storage.Appender) {
		_, err := a.Append(0, labels.FromStrings("__name__", "m"), at.UnixMilli(), math.Float64frombits(value.StaleNaN))
		f.must(err)
	}
}

func TestAnImportJoinsASeriesThatBeginsAtAnothersStaleMarker(t *testing.T) {
	f, at := start(t, harness.Config{}, oneTenant), time.Now().Add(-time.Hour)
	report := f.importBlocks(writeBlock(t, t.TempDir(), func(a storage.Appender) {
		oneRowEach(f, at.Add(-time.Second), "")(a)
		oneRowEach(f, at, "prod")(a)
		staleMarker(f, at)(a)
	}), "--label=cluster=prod")
	require.Equal(t, []int{1, 1}, []int{report.Imported, report.Joined})
}

func TestAnImportedStaleMarkerDoesNotEndTheSeriesThatIsJoinedToItsOwn(t *testing.T) {
	f, at := start(t, harness.Config{}, oneTenant), time.Now().Add(-time.Hour)
	report := f.importBlocks(writeBlock(t, t.TempDir(), func(a storage.Appender) {
		oneRowEach(f, at.Add(-time.Minute), "")(a)
		oneRowEach(f, at.Add(-5*time.Second), "prod")(a)
		staleMarker(f, at)(a)
	}), "--label=cluster=prod")
	require.Equal(t, []int{1, 1}, []int{report.Imported, report.Joined})
	found, err := f.d.Client.Query(f.ctx, f.victim.URL, "default", "m", at.Add(time.Second).UnixMilli())
	f.must(err)
	require.Len(t, found, 1)
}

func TestAStaleMarkerInAnotherBlockDoesNotEndAJoinedSeries(t *testing.T) {
	f, at := start(t, harness.Config{}, oneTenant), time.Now().Add(-time.Hour).Truncate(time.Second)
	marker := staleMarker(f, at)
	row := func(after time.Duration, cluster string) func(storage.Appender) {
		return oneRowEach(f, at.Add(after), cluster)
	}
	last, first, second := row(-time.Minute, ""), row(-5*time.Second, "prod"), row(55*time.Second, "prod")
	between := at.Add(-2 * time.Second).Format(time.RFC3339)
	type block = []func(storage.Appender)
	for name, c := range map[string]struct {
		blocks []block
		// runs has a flag for each run of the import.
		runs []string
		want int
	}{
		"next-block":  {[]block{{last, first}, {marker, second}}, []string{"--concurrency=4"}, 1},
		"marker-only": {[]block{{last, first}, {marker}}, []string{"--concurrency=1"}, 1},
		"shards":      {[]block{{last, marker}, {first, second}}, []string{"--concurrency=4"}, 1},
		"two-runs":    {[]block{{last, first}, {marker, second}}, []string{"--from=" + between, "--to=" + between}, 1},
		"really-ends": {[]block{{row(-2*time.Minute, "prod"), last}, {marker, second}}, []string{"--concurrency=4"}, 0},
	} {
		dir := t.TempDir()
		for _, rows := range c.blocks {
			writeBlock(t, dir, func(a storage.Appender) {
				for _, add := range rows {
					add(a)
				}
			})
		}
		for _, flag := range c.runs {
			require.Empty(t, f.importBlocks(dir, "--label=cluster=prod", "--tenant="+name, flag).Failures, name)
		}
		found, err := f.d.Client.Query(f.ctx, f.victim.URL, name, "m", at.Add(time.Second).UnixMilli())
		f.must(err)
		require.Len(t, found, c.want, name)
	}
}

func TestAStaleMarkerWaitsForANeighbourThatCannotBeRead(t *testing.T) {
	f, dir, at := start(t, harness.Config{}, oneTenant), t.TempDir(), time.Now().Add(-time.Hour)
	index := filepath.Join(writeBlock(t, dir, oneRowEach(f, at.Add(-5*time.Second), "prod")), "index")
	writeBlock(t, dir, staleMarker(f, at))
	f.must(os.Rename(index, index+".away"))
	require.Len(t, f.importBlocks(dir, "--label=cluster=prod").Failures, 2)
	f.must(os.Rename(index+".away", index))
	require.Equal(t, 2, f.importBlocks(dir, "--label=cluster=prod").Imported)
	found, err := f.d.Client.Query(f.ctx, f.victim.URL, "default", "m", at.Add(time.Second).UnixMilli())
	f.must(err)
	require.Len(t, found, 1)
}

func TestAnImportGivesEveryDirectoryAVerdict(t *testing.T) {
	f, dir, from := start(t, harness.Config{}, oneTenant), t.TempDir(), time.Now().Add(-10*time.Hour)
	for _, name := range []string{"", "alpha", "gone", "omega", "deeper/still"} {
		writeBlock(t, filepath.Join(dir, name), hourly(t, "m", from, 5))
	}
	require.Equal(t, 1, f.importBlocks(dir, "--tenant=gone").Passed[blocks.NotTheTenants])
	succeed(t, f.operator("tenants", "delete", "gone", "--reason=left"))

	report := f.importBlocks(dir)
	require.Equal(t, []string{"deeper"}, report.Unread)
	require.Len(t, report.Failures, 1)
	require.Contains(t, report.Failures[0].Error, "is deleted")
	for _, name := range []string{"default", "alpha", "omega"} {
		require.Equal(t, map[string]int{`{__name__="m"}`: 5}, f.countsOf(name))
	}
	require.Len(t, f.importBlocks(dir, "--tenant=other").Failures, 3, "the tenants' directories were not read")
}

// watchedSource calls a function after each listing.
type watchedSource struct {
	blocks.Source
	listed func(dir string)
}

func (s watchedSource) List(ctx context.Context, dir string) (files, dirs []string, _ error) {
	defer s.listed(dir)
	return s.Source.List(ctx, dir)
}

// importWatched imports one block at a time, and calls then after the first listing of a directory whose path ends in a suffix.
func (f *fixture) importWatched(dir, suffix string, then func()) blocks.Report {
	source, err := blocks.OpenSource(dir)
	f.must(err)
	then = sync.OnceFunc(then)
	report, err := blocks.Import{
		Source: watchedSource{source, func(listed string) {
			if strings.HasSuffix(listed, suffix) {
				then()
			}
		}},
		Node: adminapi.NewClient(f.peers[0].URL, "", nil), From: math.MinInt64, To: math.MaxInt64,
		Record: f.importRecord(), Concurrency: 1, Patience: time.Minute, Progress: func(string) {},
	}.Run(f.ctx)
	f.must(err)
	require.Empty(f.t, report.Failures)
	return report
}

func TestAnImportFindsWhatIsCompactedWhileItLists(t *testing.T) {
	f, dir, from := start(t, harness.Config{}, oneTenant), t.TempDir(), time.Now().Add(-10*time.Hour)
	source, successor := writeBlock(t, filepath.Join(dir, "shop"), hourly(t, "m", from, 5)), writeBlock(t, t.TempDir(), hourly(t, "m", from, 5))
	f.must(os.Mkdir(filepath.Join(dir, "shop", "markers"), 0o700))
	f.importWatched(dir, "markers", func() {
		assert.NoError(t, os.Rename(successor, filepath.Join(dir, "shop", filepath.Base(successor))))
		assert.NoError(t, os.WriteFile(filepath.Join(source, "deletion-mark.json"), nil, 0o600))
	})
	require.Equal(t, map[string]int{`{__name__="m"}`: 5}, f.countsOf("shop"))
}

func TestAnImportRecordsNoBlockThatExpiredBeforeItsTurn(t *testing.T) {
	f, dir := start(t, harness.Config{}, oneTenant), t.TempDir()
	f.importBlocks(writeBlock(t, t.TempDir(), hourly(t, "m", time.Now().Add(-time.Hour), 1)))
	for _, daysAgo := range []int{2, 20} {
		writeBlock(t, dir, hourly(t, "m", time.Now().AddDate(0, 0, -daysAgo), 5))
	}
	report := f.importWatched(dir, "chunks", func() { assert.NoError(t, f.operator("tenants", "retention", "default", "10d").Run()) })
	require.Equal(t, []int{1, 1, 1}, []int{report.Planned, report.Imported, report.Passed[blocks.TooOld]})

	succeed(t, f.operator("tenants", "retention", "default", "default"))
	require.Equal(t, 1, f.importBlocks(dir).Imported)
	require.Equal(t, map[string]int{`{__name__="m"}`: 11}, f.countsOf("default"))
}

// whileSiteIsDown kills every process, does something to each, and starts them again.
func (f *fixture) whileSiteIsDown(change func(harness.Process) error) {
	all := slices.Clone(f.Control)
	for _, n := range f.Nodes {
		all = append(all, n.Process)
	}
	for _, step := range []func(harness.Process) error{func(p harness.Process) error { return p.Kill(f.ctx) }, change, harness.Process.Start} {
		for _, p := range all {
			f.must(step(p))
		}
	}
	f.converge()
}

func TestAnImportsRecordDoesNotOutliveARollback(t *testing.T) {
	f, from := start(t, harness.Config{}, oneTenant), time.Now().Add(-10*time.Hour)
	block := writeBlock(t, t.TempDir(), hourly(t, "m", from, 2))
	copies := t.TempDir()
	f.whileSiteIsDown(func(p harness.Process) error { return os.CopyFS(filepath.Join(copies, p.ID), os.DirFS(p.Dir)) })
	require.Equal(t, 1, f.importBlocks(block).Imported)
	f.whileSiteIsDown(func(p harness.Process) error {
		return errors.Join(os.RemoveAll(p.Seal), os.RemoveAll(p.Dir), os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.ID))))
	})

	// As many live rows must not pass for the block's.
	status, body := f.call(http.MethodPost, "/api/v1/import",
		fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[0,1],"timestamps":[%d,%d]}`, from.UnixMilli()+1, from.UnixMilli()+2))
	require.Equal(t, http.StatusNoContent, status, body)
	require.Equal(t, 1, f.importBlocks(block).Imported)
	require.Equal(t, map[string]int{`{__name__="m"}`: 4}, f.countsOf("default"))
	require.Equal(t, 1, f.importBlocks(block).Passed[blocks.Earlier])
}

func TestAnImportRepeatsNoRowThatCameLive(t *testing.T) {
	f, at := start(t, harness.Config{}, oneTenant), time.Now().Add(-time.Hour).UnixMilli()
	status, body := f.call(http.MethodPost, "/api/v1/import", fmt.Sprintf(`{"metric":{"__name__":"h"},"values":[null,null],"timestamps":[%d,%d],`+
		`"start_timestamps":{"0":5},"histograms":{"0":{"schema":0,"zero_threshold":0,"sum":1,"positive_spans":[{"offset":0,"length":3}],`+
		`"integer":{"count":3,"zero_count":0,"positive":[1,-1,2]}}}}`, at+1, at+2))
	require.Equal(t, http.StatusNoContent, status, body)
	block := writeBlock(t, t.TempDir(), func(a storage.Appender) {
		gappy := &histogram.Histogram{Count: 3, Sum: 1, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []int64{1, -1, 2}}
		for i, h := range []*histogram.Histogram{gappy, gappy, {Sum: math.Float64frombits(value.StaleNaN)}, gappy} {
			_, err := a.AppendHistogram(0, labels.FromStrings("__name__", "h"), at+int64(i), h.Copy(), nil)
			f.must(err)
		}
	})
	require.Equal(t, 1, f.importBlocks(block).Imported)
	require.Equal(t, map[string]int{`{__name__="h"}`: 4}, f.countsOf("default"))
}

func TestAnImportKeepsTheSignOfAHistogramsZeroSum(t *testing.T) {
	f, at, minusZero := start(t, harness.Config{}, oneTenant), time.Now().Add(-time.Hour).UnixMilli(), math.Copysign(0, -1)
	block := writeBlock(t, t.TempDir(), func(a storage.Appender) {
		must := func(_ storage.SeriesRef, err error) { f.must(err) }
		must(a.AppendHistogram(0, labels.FromStrings("__name__", "integer"), at, &histogram.Histogram{Count: 1, ZeroCount: 1, Sum: minusZero}, nil))
		must(a.AppendHistogram(0, labels.FromStrings("__name__", "float"), at, nil, &histogram.FloatHistogram{Count: 1, ZeroCount: 1, Sum: minusZero}))
	})
	require.Empty(t, f.importBlocks(block).Failures)
	stored := f.rowsOf("default")
	require.Len(t, stored, 2)
	for name, samples := range stored {
		require.Equal(t, []uint64{math.Float64bits(minusZero)}, samples.Values, name)
	}
}
