package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// Recovery is one of the hard cases: a cluster with history stored loses or misses something, under the load of
// many uneven tenants. Every field but Case and Size may be zero, for the case's own value.
type Recovery struct {
	Case string
	// Size is the share of the full case to run. It scales the rows, tenants, nodes and waits.
	Size float64

	Nodes, Tenants, Series, Days int
	DaySteps, Padding            int           // as in loadgen.HistoryConfig
	Even                         bool          // likewise
	Live, Queries                float64       // rows and queries a second
	DiskRate                     int64         // the cap on each disk, in bytes a second
	Calm, Hold                   time.Duration // how long the calm is watched, and how long a fault lasts
	// Neighbour is the bytes a second that other work writes to each disk, from before the calm.
	Neighbour int64
	// Uneven is the share by which each disk's cap may differ from DiskRate, either way.
	// SlowReceiver, if set, is the share of DiskRate that one other disk of the victim's zone has.
	Uneven, SlowReceiver float64
	// Silent leaves the victim dead, so that control has to give up on it. It does so after Hold.
	Silent bool
	// Fit runs the case with a third of the series first, and fits a line through the two times.
	Fit bool
	// OnlyLive leaves late rows and queries of past days out of the load.
	OnlyLive bool
	// Uncapped runs a case without the cap that it has on its disks.
	Uncapped bool
	// SkipProof only reads every row back, without first wiping two zones.
	SkipProof bool
	// Pool, if set, repeats the heal under many small requests. Only some cases can be repeated.
	Pool *Pooling
}

// recoveryCase is a Recovery at full size, and what happens in it.
type recoveryCase struct {
	Recovery
	backlog int // as in loadgen.HistoryConfig
	// hasty waits for shelves to rest and not for seats, which have nothing to do with past days.
	hasty        bool
	compressible bool // values are of the usual mix, and not noise
	// poolable says that the case may be pooled. With once it is not repeated, and has no more than its usual load.
	poolable, once bool
	nodeFlags      []string
	// proxied puts a proxy before every process, onVolume gives the victim a disk of its own,
	// and sparesSecond keeps clients away from one more node.
	proxied, onVolume, sparesSecond bool
	event                           func(*recoveryRun, context.Context) error
}

// smallParts makes parts of about 130 kB.
const smallParts = "--max-part-bytes=180000"

var recoveryCases = map[string]recoveryCase{
	"cells": {
		Recovery: Recovery{Series: 10_000, DaySteps: 8}, backlog: 1800, compressible: true,
		poolable: true, event: (*recoveryRun).missCells,
	},
	"parts": {
		Recovery: Recovery{Series: 30_000, DaySteps: 120}, nodeFlags: []string{smallParts},
		poolable: true, event: (*recoveryRun).refill,
	},
	"slow-source": {
		Recovery: Recovery{Series: 8000, Days: 10, DiskRate: 20e6, DaySteps: 480}, event: (*recoveryRun).refillFromSlowSource,
	},
	"s3": {
		Recovery: Recovery{Series: 3000, Days: 30, DaySteps: 360}, nodeFlags: []string{smallParts},
		event: (*recoveryRun).refillOnS3,
	},
	"compacted": {
		Recovery: Recovery{Series: 30_000, Days: 1, Live: 4000, DaySteps: 2400}, event: (*recoveryRun).missUntilCompacted,
	},
	"past-barrier": {
		Recovery: Recovery{Series: 30_000, Days: 2, Live: 4000, DaySteps: 1200}, backlog: 60,
		// A segment of the log lasts for two flush intervals, however short its keep.
		nodeFlags: []string{"--keep-log=1s", "--flush-interval=1s"}, event: (*recoveryRun).missPastBarrier,
	},
	"rot": {
		Recovery: Recovery{Series: 30_000, Days: 2, DaySteps: 1200}, event: (*recoveryRun).rot,
	},
	"scrub": {
		Recovery: Recovery{Series: 30_000, Days: 2, DiskRate: 150 << 20, DaySteps: 1200}, event: (*recoveryRun).scrub,
	},
	"frozen-zone": {
		Recovery: Recovery{Nodes: 60, Tenants: 2000, Series: 10_000, Days: 88, Hold: 45 * time.Second, DaySteps: 4},
		event:    (*recoveryRun).freezeZone,
	},
	"zone-return": {
		Recovery: Recovery{Nodes: 24, Tenants: 720, Series: 30_000, Live: 10_000, DiskRate: 10e6, DaySteps: 4}, backlog: 4000,
		poolable: true, event: (*recoveryRun).returnZone,
	},
	"lost-disk": {
		Recovery: Recovery{Nodes: 60, Tenants: 600, Series: 12_000, Live: 4000, DiskRate: 400e3, DaySteps: 192},
		hasty:    true, poolable: true, once: true, event: (*recoveryRun).loseDisk,
	},
	"dead-node": {
		Recovery: Recovery{Nodes: 60, Tenants: 600, Series: 36_000, Live: 4000, DiskRate: 3e6, Silent: true, DaySteps: 192},
		hasty:    true, event: (*recoveryRun).loseDisk,
	},
	"dead-machine": {
		Recovery: Recovery{Nodes: 9 * machineDisks, Tenants: 360, Series: 21_600, Live: 4000, DiskRate: 3e6, Hold: 30 * time.Second, Silent: true, DaySteps: 192},
		hasty:    true, event: (*recoveryRun).loseMachine,
	},
	"read-only":   ailing((*recoveryRun).refuseWrites, false),
	"full-disk":   ailing((*recoveryRun).fillDisk, true),
	"hung-disk":   ailing((*recoveryRun).hangDisk, true),
	"slow-disk":   ailing((*recoveryRun).slowDisk, true),
	"unreachable": ailing((*recoveryRun).hideAddress, false),
	"slow-link":   ailing((*recoveryRun).slowLink, false),
	"two-slow-links": {
		Recovery: Recovery{Nodes: 21, Tenants: 40, Series: 4000, Days: 2, Hold: time.Minute, DaySteps: 48},
		proxied:  true, sparesSecond: true, event: (*recoveryRun).slowTwoLinks,
	},
	"flap": {
		Recovery: Recovery{Series: 4000, Days: 2, Hold: 10 * time.Minute, DaySteps: 48}, proxied: true, event: (*recoveryRun).flap,
	},
	"strain": {
		Recovery: Recovery{Nodes: 12, Series: 10_000, Days: 10, Hold: time.Hour, DaySteps: 48}, event: (*recoveryRun).strain,
	},
	"old-queries": {
		Recovery: Recovery{Nodes: 60, Tenants: 600, Series: 20_000, DaySteps: 48}, hasty: true,
	},
}

// sized returns the case at the size asked for, with the fields that were given in place of its own.
func (rc Recovery) sized() (recoveryCase, error) {
	c, ok := recoveryCases[rc.Case]
	if !ok {
		return c, fmt.Errorf("no case is named %q", rc.Case)
	}
	if rc.Pool != nil && !c.poolable {
		return c, fmt.Errorf("the case %q cannot be pooled", rc.Case)
	}
	const minFleet, minTenants, minLive, minWait = 12, 30, 4000, 3 * time.Second
	scale := func(full, least int) int { return max(least, int(float64(full)*rc.Size)) }
	scaleWait := func(full time.Duration) time.Duration { return time.Duration(scale(int(full), int(minWait))) }

	nodes := quorum.Replicas
	if c.Nodes > 0 {
		nodes = scale(c.Nodes, minFleet) / quorum.Replicas * quorum.Replicas
	}
	if rc.Case == "slow-source" { // or the faster source's time would be lost beside the victim's start
		c.DiskRate = int64(scale(int(c.DiskRate), int(c.DiskRate/5)))
	}
	queries := 100.0
	if rc.Pool != nil && !c.once {
		queries = DefaultPooledQueries
	}
	tenants := cmp.Or(rc.Tenants, scale(cmp.Or(c.Tenants, 300), minTenants))
	c.Recovery = Recovery{
		Case: rc.Case, Size: rc.Size, SkipProof: rc.SkipProof, Pool: rc.Pool, Uneven: rc.Uneven, SlowReceiver: rc.SlowReceiver,
		Silent: rc.Silent || c.Silent, Neighbour: rc.Neighbour, OnlyLive: rc.OnlyLive,
		Nodes:    cmp.Or(rc.Nodes, nodes),
		Tenants:  tenants,
		Series:   cmp.Or(rc.Series, scale(c.Series, 3*tenants)),
		Days:     cmp.Or(rc.Days, c.Days, 90),
		DaySteps: cmp.Or(rc.DaySteps, c.DaySteps),
		Padding:  rc.Padding,
		Even:     rc.Even,
		Live:     cmp.Or(rc.Live, float64(scale(int(cmp.Or(c.Live, 20_000)), minLive))),
		Queries:  cmp.Or(rc.Queries, queries),
		DiskRate: cmp.Or(rc.DiskRate, c.DiskRate),
		Calm:     cmp.Or(rc.Calm, scaleWait(20*time.Second)),
		Hold:     cmp.Or(rc.Hold, scaleWait(cmp.Or(c.Hold, 5*time.Second))),
	}
	if rc.Case == "cells" { // whose outage is otherwise as long as its backlog takes
		c.Hold = rc.Hold
	}
	if rc.Uncapped {
		c.DiskRate = 0
	}
	if rc.Pool != nil && !c.once {
		c.Calm = cmp.Or(rc.Calm, min(c.Calm, 5*time.Second)) // it has many more requests
	}
	return c, nil
}

// Run runs the benchmark.
func (rc Recovery) Run(ctx context.Context, env Env) (*Report, error) {
	c, err := rc.sized()
	if err != nil {
		return nil, err
	}
	env.Cluster.NodeFlags = slices.Concat(c.nodeFlags, env.Cluster.NodeFlags)
	r := &Report{Name: "recover: " + rc.Case}
	run := &recoveryRun{recoveryCase: c, env: env, report: r}
	switch rc.Case {
	case "s3":
		return r, run.onS3(ctx)
	case "lost-disk", "dead-node":
		if c.Silent && (rc.Case == "lost-disk" || rc.Hold > 0) { // otherwise control keeps its default
			run.Hold = cmp.Or(rc.Hold, 30*time.Second) // stand-ins are seated before that
			run.env.Cluster.ControlFlags = append(run.env.Cluster.ControlFlags, fmt.Sprint("--replace-lone-after=", run.Hold))
		}
		if rc.Fit {
			return r, run.besideSmaller(ctx)
		}
	case "dead-machine":
		if run.Nodes = cmp.Or(rc.Nodes, recoveryCases[rc.Case].Nodes); run.Nodes < 2*quorum.Replicas*machineDisks {
			return nil, fmt.Errorf("the case needs two machines of %d nodes in each zone", machineDisks)
		}
		run.env.Cluster.Edit = harness.OnMachines(machineDisks)
		run.env.Cluster.ControlFlags = append(run.env.Cluster.ControlFlags, fmt.Sprint("--replace-lone-after=", c.Hold), fmt.Sprint("--replace-machine-after=", c.Hold))
	case "frozen-zone":
		// A shorter freeze must still seat stand-ins.
		standIn := min(15*time.Second, c.Hold/3)
		run.env.Cluster.ControlFlags = append(run.env.Cluster.ControlFlags, fmt.Sprint("--stand-in-after=", standIn))
		if rc.Days == 0 {
			return r, run.besideOneDay(ctx)
		}
	}
	return r, run.run(ctx)
}

// besideOneDay runs the case with one day stored and then as it is, and compares the CPU that the fault cost.
func (r *recoveryRun) besideOneDay(ctx context.Context) error {
	const maxRatio = 1.25
	short := &recoveryRun{recoveryCase: r.recoveryCase, env: r.env, report: &Report{}}
	short.Days = 1
	if err := inOrder(ctx, short.run, r.run); err != nil {
		return err
	}
	withOneDay, _ := short.report.Get(extraCPUFigure)
	withAll, _ := r.report.Get(extraCPUFigure)
	r.report.add("one_day_"+extraCPUFigure, withOneDay)
	if withOneDay <= 0 {
		r.report.Misses = append(r.report.Misses, "with one day stored, the fault's CPU is lost in the noise: use a larger size")
		return nil
	}
	r.report.atMost("extra_cpu_over_one_day", withAll/withOneDay, maxRatio)
	return nil
}
