package main

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

// timelineFlag keeps what clients saw second by second.
type timelineFlag struct {
	Timeline string `help:"Write each second's requests, failures and latencies to this file, as CSV." type:"path"`
}

// save passes a benchmark's results on, once their timeline is in the file.
func (f timelineFlag) save(r *bench.Report, err error) (*bench.Report, error) {
	if r != nil && f.Timeline != "" {
		err = errors.Join(err, r.Timeline.Save(f.Timeline))
	}
	return r, err
}

type benchRecover struct {
	localFlags
	timelineFlag
	poolFlags
	lostDiskFlags
	Case      string   `arg:"" help:"One of ${enum}." enum:"cells,parts,slow-source,s3,compacted,past-barrier,rot,scrub,frozen-zone,zone-return,lost-disk,dead-node,dead-machine,read-only,full-disk,hung-disk,unreachable,slow-disk,slow-link,two-slow-links,flap,strain,old-queries"`
	Size      float64  `help:"Share of the full case: its rows, tenants, nodes and waits. 0.05 is a quick look." default:"1"`
	SkipProof bool     `help:"Read every row back without first wiping two zones."`
	Neighbour byteSize `placeholder:"RATE" help:"Bytes a second that other work writes to the nodes' disks, in the calm too."`

	Nodes    int           `group:"In place of the case's own" help:"Nodes, in a case for a fleet."`
	Tenants  int           `group:"In place of the case's own" help:"Tenants, of very uneven size."`
	Series   int           `group:"In place of the case's own" help:"Series in the history."`
	Days     int           `group:"In place of the case's own" help:"Days stored, today included."`
	DaySteps int           `group:"In place of the case's own" help:"Rows of a series in a day."`
	Padding  int           `group:"In place of the case's own" help:"Characters of a random label on each series of the history, which fills disks for little CPU."`
	Even     bool          `group:"In place of the case's own" help:"Give all tenants of the history the same size, which fills a large cluster sooner."`
	Live     float64       `group:"In place of the case's own" help:"Rows a second that keep arriving."`
	Queries  float64       `group:"In place of the case's own" help:"Checked queries a second."`
	OnlyLive bool          `group:"In place of the case's own" help:"Send no late rows and no queries of past days. With --padding, those alone can fill capped disks."`
	DiskRate byteSize      `group:"In place of the case's own" help:"Cap on what each node reads, and writes, in a second. Needs root." xor:"cap"`
	Uncapped bool          `group:"In place of the case's own" help:"Leave the disks of zone-return at full speed, which needs no root." xor:"cap"`
	Calm     time.Duration `group:"In place of the case's own" help:"How long to watch before the fault."`
	Hold     time.Duration `group:"In place of the case's own" help:"How long the fault lasts."`
}

// lostDiskFlags are for the cases lost-disk and dead-node.
type lostDiskFlags struct {
	Uneven       float64 `group:"For lost-disk and dead-node" placeholder:"SHARE" help:"Let each disk's cap differ by up to this share, either way, such as 0.1."`
	SlowReceiver float64 `group:"For lost-disk and dead-node" placeholder:"SHARE" help:"Give one other disk of the lost one's zone only this share of the cap, such as 0.33."`
	Silent       bool    `group:"For lost-disk and dead-node" help:"Leave the node dead. Control gives up on it after --hold, which is then 30s by default."`
	Fit          bool    `group:"For lost-disk and dead-node" help:"Also run with a third of the series, and fit time = start + bytes / speed."`
}

func (c *benchRecover) Validate() error {
	switch {
	case c.Size <= 0:
		return errors.New("--size must be above 0")
	case c.Uncapped && c.Case != "zone-return":
		return errors.New("--uncapped is for zone-return")
	case c.lostDiskFlags != lostDiskFlags{} && c.Case != "lost-disk" && c.Case != "dead-node":
		return errors.New("--uneven, --slow-receiver, --silent and --fit are for lost-disk and dead-node")
	case min(c.Uneven, c.SlowReceiver) < 0 || max(c.Uneven, c.SlowReceiver) >= 1:
		return errors.New("--uneven and --slow-receiver are shares, at least 0 and below 1")
	case c.Silent && c.pooling() != nil:
		return errors.New("--silent cannot be pooled")
	case c.DaySteps == 1:
		return errors.New("--day-steps must be above 1")
	case c.Days > 90:
		return errors.New("--days must be at most 90, the default retention")
	}
	return errors.Join(c.validate(), notNegative(float64(c.Nodes), float64(c.Tenants), float64(c.Series), float64(c.Days),
		float64(c.DaySteps), float64(c.Padding), c.Live, c.Queries, float64(c.Calm), float64(c.Hold)))
}

func (c *benchRecover) Run(ctx context.Context) error {
	recovery := bench.Recovery{
		Case: c.Case, Size: c.Size, SkipProof: c.SkipProof, Nodes: c.Nodes, Tenants: c.Tenants, Series: c.Series, Days: c.Days,
		Live: c.Live, Queries: c.Queries, DiskRate: int64(c.DiskRate), Calm: c.Calm, Hold: c.Hold,
		Neighbour: int64(c.Neighbour), DaySteps: c.DaySteps, Padding: c.Padding, Even: c.Even, OnlyLive: c.OnlyLive,
		Uncapped: c.Uncapped, Pool: c.pooling(), Uneven: c.Uneven, SlowReceiver: c.SlowReceiver, Silent: c.Silent, Fit: c.Fit,
	}
	return c.print(c.save(recovery.Run(ctx, c.place(c.env()))))
}
