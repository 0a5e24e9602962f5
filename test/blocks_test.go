package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/blocks"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// writeBlock has Prometheus's own code write a block in dir, and returns its path.
func writeBlock(t testing.TB, dir string, fill func(storage.Appender)) string {
	t.Helper()
	w, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, (1000 * 24 * time.Hour).Milliseconds())
	require.NoError(t, err)
	defer w.Close()
	appender := w.Appender(t.Context())
	fill(appender)
	require.NoError(t, appender.Commit())
	id, err := w.Flush(t.Context())
	require.NoError(t, err)
	return filepath.Join(dir, id.String())
}

// hourly fills a block with one series, which has a row for each of some hours from a time.
func hourly(t testing.TB, name string, from time.Time, hours int) func(storage.Appender) {
	return func(a storage.Appender) {
		for i := range hours {
			_, err := a.Append(0, labels.FromStrings("__name__", name), from.Add(time.Duration(i)*time.Hour).UnixMilli(), float64(i))
			require.NoError(t, err)
		}
	}
}

// amendMeta gives a block the section that Thanos and Mimir add.
func amendMeta(f *fixture, block, section string) {
	text, err := os.ReadFile(filepath.Join(block, "meta.json"))
	f.must(err)
	f.must(os.WriteFile(filepath.Join(block, "meta.json"), bytes.Replace(text, []byte("{"), []byte(`{"thanos": `+section+","), 1), 0o600))
}

func (f *fixture) importRecord() string {
	return filepath.Join(filepath.Dir(f.victim.Dir), "imported.txt")
}

func (f *fixture) importCommand(source string, flags ...string) *exec.Cmd {
	return f.operator(launch.Amend([]string{"import-blocks", source, "--record", f.importRecord()}, flags...)...)
}

// importBlocks requires that the command fails just when a block does.
func (f *fixture) importBlocks(source string, flags ...string) (report blocks.Report) {
	f.t.Helper()
	var stderr strings.Builder
	cmd := f.importCommand(source, append(flags, "--json")...)
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	require.NoError(f.t, json.Unmarshal(output, &report), "%s", &stderr)
	require.Equal(f.t, len(report.Failures) > 0, err != nil, "%s%s", output, &stderr)
	return report
}

// rowsOf returns all of a tenant's rows, by series.
func (f *fixture) rowsOf(tenant string) map[string]*rows.Samples {
	resp, err := adminapi.NewClient(f.peers[0].URL, "", nil).AsTenant(f.ctx, tenant, http.MethodGet, "/api/v1/export?match[]="+url.QueryEscape(`{__name__!=""}`), "", nil)
	f.must(err)
	defer resp.Body.Close()
	var body bytes.Buffer
	_, err = body.ReadFrom(resp.Body)
	f.must(err)
	all := map[string]*rows.Samples{}
	for text := range bytes.Lines(body.Bytes()) {
		line, err := jsonl.Parse(text)
		f.must(err)
		name := labels.New(line.Labels...).String()
		if all[name] == nil {
			all[name] = new(rows.Samples)
		}
		all[name].Merge(&line.Samples)
	}
	return all
}

func (f *fixture) countsOf(tenant string) map[string]int {
	counts := map[string]int{}
	for name, samples := range f.rowsOf(tenant) {
		counts[name] = samples.Len()
	}
	return counts
}

func TestOverlappingBlocksImportWithPrometheussAnswers(t *testing.T) {
	f, dir := start(t, harness.Config{}, oneTenant), t.TempDir()
	f.must(f.victim.Kill(f.ctx))
	const steps, pods = 6000, 30
	began := time.Now().Add(-72 * time.Hour).Truncate(time.Second)
	at := func(step int) int64 { return began.UnixMilli() + 15_000*int64(step) }
	odd := []uint64{value.StaleNaN, value.NormalNaN, 0x7ff8000000000abc, 1 << 63, math.Float64bits(math.Inf(-1))}
	for _, span := range [][2]int{{0, 4000}, {2017, steps}, {2017, steps}} {
		path := writeBlock(t, dir, func(a storage.Appender) {
			must := func(_ storage.SeriesRef, err error) { f.must(err) }
			for i := span[0]; i < span[1]; i++ {
				for pod := range pods {
					must(a.Append(0, labels.FromStrings("__name__", "calls", "pod", fmt.Sprint(pod)), at(i), float64(i*pod%5000)))
				}
				must(a.Append(0, labels.FromStrings("__name__", "odd", "note", `é},"values":[`), at(i), math.Float64frombits(odd[i%len(odd)])))
				must(a.AppendHistogram(0, labels.FromStrings("__name__", "whole"), at(i), tsdbutil.GenerateTestHistogram(int64(i%700)), nil))
				must(a.AppendHistogram(0, labels.FromStrings("__name__", "custom"), at(i), nil, tsdbutil.GenerateTestCustomBucketsFloatHistogram(int64(i))))
			}
		})
		block, err := tsdb.OpenBlock(nil, path, nil, nil)
		f.must(err)
		f.must(block.Delete(f.ctx, at(1000), at(2999), labels.MustNewMatcher(labels.MatchEqual, "pod", "7")))
		f.must(block.Close())
	}

	require.Equal(t, 3, f.importBlocks(dir).Imported)
	stored := f.rowsOf("default")
	require.Len(t, stored, pods+3)
	for name, samples := range stored {
		want := steps
		if strings.Contains(name, `pod="7"`) {
			want -= 2000
		}
		require.Equal(t, want, samples.Len(), name)
		for i := 0; strings.Contains(name, "odd") && i < steps; i++ {
			require.Equal(t, odd[i%len(odd)], samples.Values[i])
		}
	}

	db, err := tsdb.Open(dir, nil, nil, nil, nil)
	f.must(err)
	defer db.Close()
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: time.Minute})
	for _, query := range []string{
		"sum(increase(calls[2d]))", "histogram_quantile(0.9, rate(whole[2d]))", "histogram_count(increase(whole[2d]))", "histogram_sum(rate(custom[2d]))",
	} {
		q, err := engine.NewInstantQuery(f.ctx, db, nil, "scalar("+query+")", time.UnixMilli(at(steps)))
		f.must(err)
		want, err := q.Exec(f.ctx).Scalar()
		f.must(err)
		_, body := f.call(http.MethodPost, "/api/v1/query", url.Values{"query": {"scalar(" + query + ")"}, "time": {fmt.Sprint(at(steps) / 1000)}}.Encode())
		var reply struct{ Data struct{ Result [2]any } }
		f.must(json.Unmarshal([]byte(body), &reply))
		got, err := strconv.ParseFloat(fmt.Sprint(reply.Data.Result[1]), 64)
		require.NoError(t, err, body)
		require.False(t, math.IsNaN(got), query)
		require.InEpsilon(t, want.V, got, 1e-12, query)
	}
}

// writeMimirBucket fills a directory as Mimir would. The tenant a has one damaged block, whose path it returns.
func writeMimirBucket(f *fixture, dir string) (damaged string) {
	t, recent := f.t, time.Now().Add(-100*time.Hour)
	mark := func(path ...string) {
		f.must(os.MkdirAll(filepath.Dir(filepath.Join(path...)), 0o700))
		f.must(os.WriteFile(filepath.Join(path...), []byte("{}"), 0o600))
	}
	a, b, gone := filepath.Join(dir, "a"), filepath.Join(dir, "b"), filepath.Join(dir, "gone")
	amendMeta(f, writeBlock(t, a, hourly(t, "sharded", recent, 10)), `{"labels": {"__compactor_shard_id__": "1_of_2"}}`)
	amendMeta(f, writeBlock(t, b, hourly(t, "external", recent, 20)), `{"labels": {"cluster": "eu"}}`)
	amendMeta(f, writeBlock(t, b, hourly(t, "coarse", recent, 20)), `{"downsample": {"resolution": 300000}}`)
	mark(writeBlock(t, a, hourly(t, "marked", recent, 5)), "deletion-mark.json")
	mark(a, "markers", filepath.Base(writeBlock(t, a, hourly(t, "marked_beside", recent, 5)))+"-deletion-mark.json")
	writeBlock(t, gone, hourly(t, "of_a_deleted_tenant", recent, 5))
	mark(gone, "markers", "tenant-deletion-mark.json")
	mark(dir, "__mimir_cluster", "mimir_cluster_seed.json")
	writeBlock(t, b, hourly(t, "ancient", recent.AddDate(-1, 0, 0), 5))
	damaged = writeBlock(t, a, hourly(t, "damaged", recent, 30))
	f.must(harness.Flip(filepath.Join(damaged, "chunks", "000001"), 20, 1))
	return damaged
}

func requireMimirBucketImported(f *fixture, report blocks.Report, damaged string) {
	require.Equal(f.t, map[blocks.Reason]int{blocks.Deleted: 3, blocks.Downsampled: 1, blocks.TooOld: 1}, report.Passed)
	require.Len(f.t, report.Failures, 1)
	require.Equal(f.t, "a/"+filepath.Base(damaged), report.Failures[0].Blocks)
	require.Contains(f.t, report.Failures[0].Error, "checksum")
	require.Equal(f.t, map[string]int{`{__name__="sharded"}`: 10}, f.countsOf("a"))
	require.Equal(f.t, map[string]int{`{__name__="external", cluster="eu"}`: 20}, f.countsOf("b"))
	require.Empty(f.t, f.countsOf("gone"))
}

func TestAnImportOfBlocksNamesADamagedOneAndResumes(t *testing.T) {
	f, dir := start(t, harness.Config{}, oneTenant), t.TempDir()
	damaged := writeMimirBucket(f, dir)
	require.Equal(t, map[string]int{"b": 1}, f.importBlocks(dir, "--dry-run", "--tenant=b").Tenants)
	require.Empty(t, f.countsOf("b"))
	requireMimirBucketImported(f, f.importBlocks(dir), damaged)

	f.must(harness.Flip(filepath.Join(damaged, "chunks", "000001"), 20, 1))
	report := f.importBlocks(dir)
	require.Equal(t, 2, report.Passed[blocks.Earlier])
	require.EqualValues(t, 30, report.Saved)
	require.Equal(t, 30, f.countsOf("a")[`{__name__="damaged"}`])

	require.EqualValues(t, 30, f.importBlocks(damaged, "--tenant=c").Saved, "the record is of another tenant")
	require.EqualValues(t, 30, f.importBlocks(damaged, "--tenant=c", "--label=site=x,y").Saved, "the record is of other labels")
	require.Equal(t, 30, f.countsOf("c")[`{__name__="damaged", site="x,y"}`])
}

func TestAnImportOfBlocksSaysWhichRowsItLeavesOut(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	today := time.Now().UTC().Truncate(24 * time.Hour)
	report := f.importBlocks(writeBlock(t, t.TempDir(), hourly(t, "old", today.AddDate(0, 0, -100), 24*20)))
	require.Equal(t, 1, report.Trimmed)
	require.InDelta(t, 24*10, report.Saved, 24)
	require.EqualValues(t, report.Saved, f.countsOf("default")[`{__name__="old"}`])

	early := writeBlock(t, t.TempDir(), hourly(t, "early", today.AddDate(0, 0, -1), 24*3))
	for range 2 {
		require.Contains(t, f.importBlocks(early).Failures[0].Error, "too_new")
	}
	require.EqualValues(t, 24, f.importBlocks(early, "--to", today.AddDate(0, 0, -1).Format(time.DateOnly)).Saved)

	refuse(t, f.importCommand(t.TempDir()), "found no blocks")
	refuse(t, f.importCommand(early, "--record", filepath.Join(early, "meta.json")), "is some other file")
	f.must(f.peers[0].Kill(f.ctx))
	refuse(t, f.importCommand(early, "--patience=0s"), "no node is listening")
}

// BenchmarkImportBlocks times the command, with its count, on 58 million rows in ten blocks of a day each.
// Its three nodes share its cores.
func BenchmarkImportBlocks(b *testing.B) {
	const days, series, steps = 10, 1000, 5760
	dir, today := b.TempDir(), time.Now().UTC().Truncate(24*time.Hour)
	for day := range days {
		writeBlock(b, dir, func(a storage.Appender) {
			refs, values := make([]storage.SeriesRef, series), make([]float64, series)
			for i := range series {
				set := labels.FromStrings("__name__", fmt.Sprint("metric_", i%40), "job", "api", "pod", fmt.Sprint("api-", day/3, "-", i/40))
				for step := range int64(steps) {
					values[i] += float64(rand.IntN(1 + i%100))
					refs[i], _ = a.Append(refs[i], set, today.AddDate(0, 0, -2-day).UnixMilli()+15_000*step, values[i])
				}
			}
		})
	}
	for b.Loop() {
		b.StopTimer()
		c, err := harness.Start(b.Context(), harness.Config{Binary: binary, Dir: b.TempDir(), Nodes: 3})
		require.NoError(b, err)
		b.StartTimer()
		output := succeed(b, stemma(b.Context(), "import-blocks", dir, "--addr", c.Nodes[0].URL, "--record", filepath.Join(b.TempDir(), "record")))
		b.StopTimer()
		require.Contains(b, output, "Saved 57,600,000 rows")
		require.NoError(b, c.Close())
		b.StartTimer()
	}
	b.ReportMetric(float64(b.N*days*series*steps)/b.Elapsed().Seconds(), "rows/s")
}
