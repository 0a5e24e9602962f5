package test

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// journal/earlier-runs.md has these benchmarks' results. Run each with -benchtime 1x.

// rig is a cluster for a benchmark.
type rig struct {
	*harness.Cluster
	b *testing.B
}

func newRig(b *testing.B, nodes int) rig {
	dir := b.TempDir()
	c, err := harness.Start(b.Context(), harness.Config{Binary: binary, Dir: dir, Nodes: nodes})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, c.Close()) })
	return rig{c, b}
}

func (r rig) driver(cfg loadgen.Config) *loadgen.Driver {
	d, err := r.Driver(loadgen.New(cfg))
	require.NoError(r.b, err)
	return d
}

// rest waits until past days are with their keepers, and merged.
func (r rig) rest() {
	for range 2 {
		require.NoError(r.b, r.Settle(r.b.Context()))
		for status, err := r.Converge(r.b.Context(), r.Nodes[0]); status.BytesToMove > 0; status, err = r.Converge(r.b.Context(), r.Nodes[0]) {
			require.NoError(r.b, err)
			time.Sleep(time.Second)
		}
	}
}

func fillStart() time.Time { return time.Now().Add(-5 * 24 * time.Hour).Truncate(24 * time.Hour) }

// fill writes about 800 MB over four days. Long labels make that quick, and blocks are copied whatever is in them.
func (r rig) fill() {
	d := r.driver(loadgen.Config{Series: 200_000, Tenants: 50, Start: fillStart(), Interval: 24 * time.Hour, Padding: 1000, RequestRows: 500})
	require.NoError(r.b, d.Advance(r.b.Context(), 4, loadgen.Plan{Senders: 8}))
	r.rest()
}

// run gives the command the lowest priority, since it would have a machine of its own.
func (r rig) run(args ...string) string {
	return succeed(r.b, exec.Command("nice", slices.Concat([]string{"-n", "30", binary}, args, []string{"--addr", r.Nodes[0].URL})...))
}

func (r rig) backUp(at string) (made place.Summary) {
	require.NoError(r.b, json.Unmarshal([]byte(r.run("backup", "create", at, "--json")), &made))
	return made
}

// BenchmarkSecondBackup divides what a backup copies a day after a full one by what the cluster has grown by.
func BenchmarkSecondBackup(b *testing.B) {
	const stepsAnHour = 240
	for _, hour := range []int{3, 11, 22} {
		b.Run(time.Time{}.Add(time.Duration(hour)*time.Hour).Format("at 15:04"), func(b *testing.B) {
			r, at := newRig(b, 6), b.TempDir()
			d := r.driver(loadgen.Config{Series: 3000, Tenants: 10, Start: fillStart()})
			advance := func(hours int) (oneCopy int64) {
				require.NoError(b, d.Advance(b.Context(), hours*stepsAnHour, loadgen.Plan{Span: 20, Senders: 8}))
				r.rest()
				return r.backUp(b.TempDir()).Bytes
			}
			before := advance(24 + hour)
			r.backUp(at)
			grown := advance(24) - before
			b.ReportMetric(float64(r.backUp(at).Copied)/float64(grown), "copied/new")
		})
	}
}

// BenchmarkBackupRate times a backup and a restore against cp and sync of the same files, all from a cold cache.
func BenchmarkBackupRate(b *testing.B) {
	r := newRig(b, 3)
	r.fill()
	for range 3 {
		at, plainly, empty := b.TempDir(), b.TempDir(), newRig(b, 3)
		rate := func(run func()) float64 {
			require.NoError(b, harness.Evict(filepath.Dir(at)))
			began := time.Now()
			run()
			return float64(harness.DirBytes(at)) / 1e6 / time.Since(began).Seconds()
		}
		plain := func(copies string) func() {
			return func() {
				const script = `for i in $3; do (cp -r --reflink=never "$1" "$2/$i" && sync "$2/$i"/*) & done; wait`
				succeed(b, exec.Command("sh", "-c", script, "sh", at, plainly, copies))
			}
		}
		backup := rate(func() { r.backUp(at) })
		one, three := rate(plain("1")), rate(plain("2 3 4"))
		require.NoError(b, os.RemoveAll(plainly))
		restore := rate(func() { empty.run("restore", at) })
		b.Logf("%d MB, in MB/s: backup %.0f, one copy %.0f; restore %.0f, three copies %.0f", harness.DirBytes(at)/1e6, backup, one, restore, three)
		require.NoError(b, errors.Join(empty.Close(), os.RemoveAll(filepath.Dir(empty.Nodes[0].Dir)), os.RemoveAll(at)))
	}
}

// BenchmarkBackupBesideLoad compares the p99 of writes and queries during backups, and during restores, with that in between.
func BenchmarkBackupBesideLoad(b *testing.B) {
	r, at, again := newRig(b, 3), b.TempDir(), b.TempDir()
	r.fill()
	r.backUp(at)
	r.besideLoad(map[string]func() int64{
		"backup": func() int64 {
			defer os.RemoveAll(again)
			return r.backUp(again).Bytes
		},
		"cp, which Stemma has no part in,": func() int64 {
			defer os.RemoveAll(again)
			succeed(b, exec.Command("cp", "-r", "--reflink=never", at, again))
			return harness.DirBytes(at)
		},
	})
	require.NoError(b, errors.Join(r.Close(), os.RemoveAll(filepath.Dir(r.Nodes[0].Dir))))

	other, day := newRig(b, 3), fillStart()
	other.besideLoad(map[string]func() int64{"restore": func() int64 {
		var restored backup.Restored
		from := day
		day = day.Add(24 * time.Hour)
		report := other.run("restore", at, "--json", "--from", from.Format(time.RFC3339), "--to", day.Add(-time.Millisecond).Format(time.RFC3339Nano))
		require.NoError(b, json.Unmarshal([]byte(report), &restored))
		return restored.Bytes
	}})
}

func (r rig) besideLoad(works map[string]func() (bytes int64)) {
	const spell = 4 * time.Second
	d := r.driver(loadgen.Config{Seed: 1, Series: 30_000, RequestRows: 500, Start: time.Now().Add(-6 * time.Hour)})
	stop := d.Start(r.b.Context(), loadgen.Plan{Rate: 50_000}, 100)
	time.Sleep(spell)
	for _, name := range slices.Repeat(slices.Sorted(maps.Keys(works)), 4) {
		calm := time.Now()
		time.Sleep(spell)
		began := time.Now()
		bytes := works[name]()
		ended := time.Now()
		time.Sleep(time.Second)
		r.b.Logf("%s at %.0f MB/s, p99 in ms: writes %.1f (calm %.1f), queries %.1f (calm %.1f)", name, float64(bytes)/1e6/ended.Sub(began).Seconds(),
			d.Writes.Between(began, ended).P99, d.Writes.Between(calm, began).P99, d.Queries.Between(began, ended).P99, d.Queries.Between(calm, began).P99)
	}
	require.NoError(r.b, stop())
}
