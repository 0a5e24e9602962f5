package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// uneven is a small workload with every awkward feature.
var uneven = loadgen.Config{Series: 3000, Tenants: 12, RequestRows: 200, Lifetime: 25}

// A fault takes the victim away. It returns what brings the victim back.
type fault func(f *fixture, backup string) (bringBack func() error)

var faults = map[string]fault{
	"killed": func(f *fixture, _ string) func() error {
		f.must(f.victim.Kill(f.ctx))
		return f.victim.Start
	},
	"stopped": func(f *fixture, _ string) func() error {
		f.must(f.victim.Stop(f.ctx))
		return f.victim.Start
	},
	"paused": func(f *fixture, _ string) func() error {
		f.must(f.victim.Pause())
		// Peers queue writes for a silent node for three seconds. Only later ones need repair.
		time.Sleep(4 * time.Second)
		return f.victim.Resume
	},
	"wiped": func(f *fixture, _ string) func() error {
		f.must(f.victim.Kill(f.ctx))
		f.must(f.victim.Wipe(f.ctx))
		return f.victim.Start
	},
	"rolled back": func(f *fixture, backup string) func() error {
		f.must(f.victim.Kill(f.ctx))
		f.must(f.victim.RollBack(backup))
		return f.victim.Start
	},
	"bucket emptied": func(f *fixture, _ string) func() error {
		f.must(f.victim.Kill(f.ctx))
		f.must(f.victim.EmptyBucket(f.ctx))
		return f.victim.Start
	},
}

func TestNodeHealsUnaidedAndProvesIt(t *testing.T) {
	t.Parallel()
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) { healAndProve(t, harness.Config{}, strike) })
		if name == "paused" {
			continue
		}
		t.Run(name+" and its host rebooted", func(t *testing.T) {
			healAndProve(t, harness.Config{}, func(f *fixture, backup string) func() error {
				bringBack := strike(f, backup)
				f.must(f.victim.DropSeal())
				return bringBack
			})
		})
	}
}

func TestNodeHealsWithTLSAndTokens(t *testing.T) {
	healAndProve(t, harness.Config{TLS: true}, faults["killed"])
}

// The victim is killed again as soon as it counts as a copy, whether or not it has replayed what it was shipped.
func TestManyMissedRowsAreShippedWithoutAFlush(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(5)
	f.must(f.victim.Kill(f.ctx))
	f.write(80)
	f.must(f.victim.Start())
	f.converge()
	for _, n := range f.Nodes {
		parts, err := n.PartSizes(f.ctx)
		require.NoError(t, err)
		require.Empty(t, parts)
	}
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

// healAndProve inflicts a fault under checked load, has the peers reshape their
// parts meanwhile, and then demands every row of the victim alone.
func healAndProve(t *testing.T, cfg harness.Config, strike fault) {
	cfg.NodeFlags = []string{"--max-part-bytes=32768"}
	f := start(t, cfg, uneven)
	disorder := loadgen.Disorder{Late: 0.1, Repeated: 0.1, Backfill: 0.05, History: 20}
	disorderly := func(steps int) {
		f.must(f.d.Advance(f.ctx, steps, loadgen.Plan{Span: 2, Senders: 4, Disorder: disorder}))
	}
	live := loadgen.Plan{Rate: 10_000, Disorder: disorder}
	const queriesPerSecond = 50

	disorderly(20)
	f.settle(f.Nodes...)
	backup := filepath.Join(t.TempDir(), "backup")
	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Backup(backup))
	f.must(f.victim.Start())
	f.must(f.AwaitCalm(f.ctx))
	disorderly(20)
	f.settle(f.Nodes...)

	stop := f.d.Start(f.ctx, live, queriesPerSecond)
	f.awaitRows(2000)
	bringBack := strike(f, backup)
	f.awaitRows(2000)
	f.must(stop())
	for range 2 {
		disorderly(20)
		f.settle(f.peers...)
	}
	disorderly(4) // these stay in the peers' logs
	_, err := f.d.Verify(f.ctx)
	require.NoError(t, err, "two replicas answer in full")

	// The victim is asked too, from its first moment: it may refuse, but not answer short.
	f.must(bringBack())
	f.d.Client.Reads.Set(harness.URLs(f.Nodes...)...)
	stop = f.d.Start(f.ctx, live, queriesPerSecond)
	status := f.converge()
	f.must(stop())
	require.Positive(t, f.victim.In(status).RepairBytesIn)

	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestDamagedBlocksOnEveryReplicaHealEachOther(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, loadgen.Config{Series: 3000, Noise: true})
	f.write(100)
	f.converge()
	f.settle(f.Nodes...)
	before := f.converge() // a replica that lagged behind the writes has fetched already
	for i, n := range f.Nodes {
		name, size, err := n.LargestPart(f.ctx)
		f.must(err)
		f.must(n.FlipPart(f.ctx, name, size*int64(1+2*i)/6, 16))
	}
	for _, n := range f.Nodes {
		f.must(n.Admin.Scrub(f.ctx))
	}
	status := f.converge()
	for _, n := range f.Nodes {
		fetched := n.In(status).RepairBytesIn - n.In(before).RepairBytesIn
		require.Positive(t, fetched)
		require.Less(t, fetched, n.In(status).Bytes/2, "only the bad blocks are fetched")
	}
	f.must(f.Prove(f.ctx, f.d, f.victim))
}
