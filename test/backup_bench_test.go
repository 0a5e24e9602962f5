package test

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

var backupsUnder = flag.String("backups-under", "", "a directory on another disk, for the places of BenchmarkBackupBesideLoad")

// docs/backup.md has these benchmarks' results. Run each with -benchtime 1x.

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

// fill writes about a gigabyte over four days. Long labels make that quick, and blocks are copied whatever is in them.
func (r rig) fill() *loadgen.Driver {
	start := time.Now().Add(-5 * 24 * time.Hour).Truncate(24 * time.Hour)
	d := r.driver(loadgen.Config{Series: 300_000, Tenants: 50, Start: start, Interval: 24 * time.Hour, Padding: 1000, RequestRows: 500})
	require.NoError(r.b, d.Advance(r.b.Context(), 4, loadgen.Plan{Senders: 8}))
	r.rest()
	return d
}

func (r rig) run(args ...string) string {
	return succeed(r.b, stemma(r.b.Context(), append(args, "--addr", r.Nodes[0].URL)...))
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
			d := r.driver(loadgen.Config{Series: 3000, Tenants: 10, Start: time.Now().Add(-5 * 24 * time.Hour).Truncate(24 * time.Hour)})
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
	const spell = 8 * time.Second
	places, err := os.MkdirTemp(*backupsUnder, "backups")
	require.NoError(b, err)
	defer os.RemoveAll(places)
	r, other, at := newRig(b, 3), newRig(b, 3), filepath.Join(places, "at")
	r.fill()
	r.backUp(at)
	// Each restore is of another day, which the cluster lacks.
	from := time.Now().Add(-5 * 24 * time.Hour).Truncate(24 * time.Hour)
	works := []struct {
		name string
		on   rig
		do   func()
	}{
		{"backup", r, func() {
			r.backUp(filepath.Join(places, "again"))
			require.NoError(b, os.RemoveAll(filepath.Join(places, "again")))
		}},
		{"restore", other, func() {
			other.run("restore", at, "--from", from.Format(time.RFC3339), "--to", from.Add(24*time.Hour-time.Millisecond).Format(time.RFC3339Nano))
			from = from.Add(24 * time.Hour)
		}},
	}
	for _, work := range works {
		d := work.on.driver(loadgen.Config{Seed: 1, Series: 30_000, Start: time.Now().Add(-6 * time.Hour)})
		stop := d.Start(b.Context(), loadgen.Plan{Rate: 100_000}, 100)
		time.Sleep(spell)
		for range 3 {
			calm := time.Now()
			time.Sleep(spell)
			began := time.Now()
			work.do()
			ended := time.Now()
			time.Sleep(time.Second)
			b.Logf("%s for %.1f s, p99 in ms: writes %.1f (calm %.1f), queries %.1f (calm %.1f)", work.name, ended.Sub(began).Seconds(),
				d.Writes.Between(began, ended).P99, d.Writes.Between(calm, began).P99, d.Queries.Between(began, ended).P99, d.Queries.Between(calm, began).P99)
		}
		require.NoError(b, stop())
	}
}
