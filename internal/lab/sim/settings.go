package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
)

const day = 24 * time.Hour

// Settings is the shape of a cluster and of its load. Where the product has a default, zero means it.
type Settings struct {
	Nodes, Controls int
	// Zones is how many the nodes are in, if not three.
	Zones int
	// DisksPerMachine, if set, puts so many nodes of a zone on each machine, and has storms kill whole machines.
	DisksPerMachine int
	// Roles has those of the first nodes.
	Roles []quorum.Role
	// Version, if set, is the cluster version that the run begins at. See Cluster.FinishUpgrade.
	Version compat.Version
	// RivalControls has the first storm replace two of three control machines, which go on running.
	RivalControls bool
	// ZoneCuts has each storm cut whole zones off, beside its other faults.
	ZoneCuts bool
	// HarmedReturns has each storm keep one node away, and bring it back with a bucket that is rotten, empty or away.
	HarmedReturns bool
	// Seals says whether hosts have memory that outlives a process.
	Seals bool
	// RemoteBucket says whether their buckets stand for S3, and so may be away.
	RemoteBucket bool
	// BucketApart has nodes take the directory of a local bucket for a disk of its own.
	BucketApart bool
	Tuning      node.Tuning
	Policy      placement.Policy
	Retention   time.Duration
	// ShortenRetention and PurgeAfter are those of control.Config.
	ShortenRetention bool
	PurgeAfter       time.Duration
	// ToMidnight is how long after the run begins a UTC day ends.
	ToMidnight time.Duration

	// Disk and Network are how those behave when no fault is on.
	Disk    simdisk.Faults
	Network simnet.Faults
	// StallChance is how often a task that could run is made to wait first.
	StallChance float64
	// Busy leaves no processor idle, so that background work has only what its patience gets it.
	Busy bool

	Tenants, SeriesPerTenant int
	// Namesakes makes the first two tenants Doomed and Namesake, and has storms delete the first, unless they delete series.
	Namesakes bool
	// SeriesDeletions gives the first series a label with the Marker, and has storms delete some of its tenant's series.
	SeriesDeletions bool
	// BatchRows is the most rows in a request.
	BatchRows int
	// LateChance is how often a request has rows from up to MaxLate ago.
	LateChance float64
	MaxLate    time.Duration
	// Each of the Writers and Readers rests for up to Rest between requests.
	Writers, Readers int
	Rest             time.Duration
}

// PlainSettings is where a story starts: three nodes with seals and the
// product's defaults, but for blocks so small that a part has several.
func PlainSettings() Settings {
	return Settings{
		Nodes: 3, Controls: 3, Seals: true, Tuning: node.Tuning{BlockBytes: 128}, Policy: placement.Policy{ShardsPerNode: 1},
		Retention: 90 * day, ToMidnight: 12 * time.Hour,
		Disk:    simdisk.Faults{Latency: 100 * time.Microsecond, SyncLatency: 2 * time.Millisecond},
		Network: simnet.Faults{Delay: 500 * time.Microsecond},
		Tenants: 1, SeriesPerTenant: 40, BatchRows: 40, Writers: 2, Readers: 2, Rest: 200 * time.Millisecond,
	}
}

// randomSettings draws each setting on its own, often at an extreme, so that
// over many seeds every limit is reached with few rows.
func randomSettings(r *rand.Rand) Settings {
	const ms, s = time.Millisecond, time.Second
	set := Settings{
		Nodes: pick(r, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7), Controls: pick(r, 1, 3), Seals: r.IntN(2) == 0,
		Tuning: node.Tuning{
			FlushInterval: pick(r, 300*ms, 2*s, 5*s, 0), KeepLog: pick(r, ms, ms, 5*s, 0), ScrubInterval: pick(r, 20*s, 0, 0),
			CompactInterval: pick(r, 500*ms, 3*s, 0), SyncInterval: pick(r, 2*s, 0, 0),
			MaxHeadBytes: pick[int64](r, 16<<10, 0, 0), MaxPartBytes: pick[int64](r, 1500, 4000, 0),
			BlockBytes: pick[int64](r, 1, 200, 0), RepairCycleBytes: pick[int64](r, 1, 2000, 2000, 0, 0, 0),
			CatalogClaims: pick(r, 1, 8, 0), Workers: pick(r, 1, 2, 4), PageRows: pick[int64](r, 20, 200, 0),
			CacheBytes: pick[int64](r, 1, 0), IndexBytes: pick[int64](r, 1, 0, 0),
			SpanShards: 2,      // any tenant that has split is relayed
			Deferral:   15 * s, // so that stand-ins copy older rows in storms too
		},
		Policy: placement.Policy{
			StandInAfter: pick(r, 2*s, 5*s, 0), ReplaceAfter: pick(r, 6*s, 20*s, 0), Settle: pick(r, s, 0),
			SplitBytes: pick[int64](r, 400, 0, 0), SplitRowsPerSecond: pick[int64](r, 2, 0, 0), ShardsPerNode: pick(r, 1, 1, 1, 2),
		},
		Retention: pick(r, day, 2*day, 90*day), ToMidnight: pick(r, 12*time.Hour, spread(r, s, time.Minute)),
		Disk:        simdisk.Faults{Latency: pick(r, 0, 0, 200*time.Microsecond), SyncLatency: pick(r, ms, 5*ms, 30*ms)},
		Network:     simnet.Faults{Delay: pick(r, ms/10, ms, 10*ms)},
		StallChance: pick(r, 0, 0, 0.002, 0.02),
		Tenants:     pick(r, 1, 1, 2, 4), SeriesPerTenant: pick(r, 3, 12, 40), BatchRows: pick(r, 1, 8, 30),
		LateChance: pick(r, 0, 0.05, 0.3), MaxLate: pick(r, time.Hour, 3*day),
		Writers: 1 + r.IntN(3), Readers: 1 + r.IntN(2), Rest: pick(r, 200*ms, 500*ms, s),
	}
	set.Policy.CloseAfter = pick(r, s, 0) // so that a midnight in the run closes a day
	set.Tuning.SeriesBytes, set.Tuning.RepairFlushRows = pick[int64](r, 1000, 8000, 0, 0, 0), pick[int64](r, 5, 0, 0)
	set.Tuning.RepairShareBytes, set.Tuning.LinkRows = pick[int64](r, 1, 1, 0), pick(r, 16, 64, 0, 0)
	set.PurgeAfter = pick(r, ms, 5*s, 0)
	set.Policy.ShelfBytes = pick[int64](r, 300, 2000, 0) // so that shelves split, move and join
	set.Tuning.ReserveBytes = pick[int64](r, 0, 8<<10)   // with none, the index and flushes meet a full disk sooner
	set.Policy.ReplaceLoneAfter = set.Policy.ReplaceAfter / 2
	set.Busy = set.Tuning.Workers == 1
	if set.Tuning.Workers == 2 {
		set.Policy.PacedRowsPerSecond = 1 // so that seats come back slowly, and their owners follow meanwhile
	}
	// Runs cost what their rows do, and far more when repair moves one block at a time.
	rowsPerSecond := 100
	if set.Tuning.RepairCycleBytes == 1 {
		rowsPerSecond = 20
	}
	set.Rest = max(set.Rest, time.Duration(set.Writers*set.BatchRows)*s/time.Duration(rowsPerSecond))
	return set
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// spread draws a duration from low to high, with each order of magnitude as likely as any other.
func spread(r *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), r.Float64()))
}
