package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// settlePatience is how long Settle tries again while records change and members catch up.
	settlePatience = 10 * time.Second
	settlePause    = 250 * time.Millisecond
)

// inherit has a proven member of a record merge a disk's known into its own.
var inherit = rpc.NewMethod[inheritance, Empty]("salvage.inherit").On(rpc.Rows)

type inheritance struct {
	Record *quorum.Record
	Cells  []store.Cell
	// Unbounded says that the cells have no times.
	Unbounded bool
}

// Settle implements Cluster.
func (r *Receiver) Settle(ctx context.Context, k *Knowledge) (*Outcome, error) {
	var inDoubt extent.Ranges
	var failure error
	for deadline := r.peers.Runtime.Uptime() + settlePatience; ; {
		update, err := member.CallControl(ctx, r.session, wire.Lookup, &wire.LookupRequest{Keys: extent.All})
		if err != nil {
			return nil, fmt.Errorf("ask control for the doubts: %w", err)
		}
		r.view.Adopt(update.Records...)
		awaiting := slices.DeleteFunc(slices.Clone(update.Records), func(rec *quorum.Record) bool {
			return k.Damaged || !slices.ContainsFunc(rec.Doubts, func(d quorum.Doubt) bool { return d.Awaits(k.Disk) })
		})
		if len(awaiting) == 0 {
			return k.outcome(update.Records, inDoubt), nil
		}
		if r.peers.Runtime.Uptime() > deadline {
			return nil, cmp.Or(failure, fmt.Errorf("the record of shard %v keeps changing", awaiting[0].Keys))
		}
		for _, rec := range awaiting {
			inDoubt = inDoubt.Union(extent.Ranges{rec.Keys})
		}
		if failure = r.settle(ctx, k, awaiting); failure != nil && !sched.Sleep(ctx, r.peers.Runtime, settlePause) {
			return nil, failure
		}
	}
}

// settle tells control of the records whose three members have all inherited the disk's known. Control
// heeds that only at the same epoch, so that no member has since lost its disk or its seat.
func (r *Receiver) settle(ctx context.Context, k *Knowledge, records []*quorum.Record) (failure error) {
	req := &wire.SalvagedRequest{Disk: k.Disk}
	for _, rec := range records {
		if err := r.bequeath(ctx, k, rec); err != nil {
			failure = fmt.Errorf("all three members of shard %v must be up and proven: %w", rec.Keys, err)
			continue
		}
		req.Shards = append(req.Shards, rec.Ref())
	}
	_, err := member.CallControl(ctx, r.session, wire.Salvaged, req)
	return cmp.Or(err, failure)
}

func (r *Receiver) bequeath(ctx context.Context, k *Knowledge, rec *quorum.Record) error {
	if rec.Move != nil {
		return fmt.Errorf("%s is handing over to %s", rec.Move.Leaving, rec.Move.Joining)
	}
	req := &inheritance{Record: rec}
	for _, c := range k.Cells {
		req.Cells = append(req.Cells, store.Cell{Day: c.Day, Known: c.Known.Clip(rec.Keys), Trusted: c.Trusted})
	}
	_, silence := askEach(ctx, r, long(r, inherit), rec.Voters(), req, quorum.Replicas)
	return silence
}

func (r *Receiver) serveInherit(ctx context.Context, req *inheritance) (*Empty, error) {
	if err := r.view.Vouch(req.Record, func() {}); err != nil {
		return nil, err
	}
	if req.Unbounded {
		req = &inheritance{Record: req.Record, Cells: r.unknown(req.Cells)}
	}
	if err := r.store.Inherit(ctx, req.Cells); err != nil {
		return nil, err
	}
	// At a newer epoch, a joiner may have caught up from this node just before.
	return &Empty{}, r.view.Vouch(req.Record, func() {})
}

// outcome describes the records after the doubts on some keys have been given the disk.
func (k *Knowledge) outcome(records []*quorum.Record, given extent.Ranges) *Outcome {
	outcome := &Outcome{Open: []string{}}
	for _, rec := range records {
		if len(rec.Doubts) == 0 && given.Overlaps(rec.Keys) {
			outcome.Settled++
		}
		for _, d := range rec.Doubts {
			if why := k.whyOpen(d); slices.Contains(d.Nodes, k.Disk.Node) && !slices.Contains(outcome.Open, why) {
				outcome.Open = append(outcome.Open, why)
			}
		}
	}
	return outcome
}

// whyOpen says why the disk has not settled a doubt.
func (k *Knowledge) whyOpen(d quorum.Doubt) string {
	names := func(match func(quorum.Disk) bool) bool {
		return slices.ContainsFunc(d.Lost, func(lost quorum.LostDisk) bool { return match(lost.Disk) })
	}
	taken := slices.ContainsFunc(d.Lost, func(lost quorum.LostDisk) bool {
		return lost.Unchecked && lost.Disk.ID == k.Disk.ID && lost.Disk.Start == k.Disk.Start
	})
	switch {
	case d.Until == quorum.Endless:
		return "old machines may still be saving writes, which no disk can rule out"
	case d.Awaits(k.Disk):
		return "the disk is damaged, so it may not know of every write"
	case !taken && names(func(lost quorum.Disk) bool { return lost.ID != 0 && lost.ID == k.Disk.ID }):
		return "the disk is an older copy of the one that was lost"
	case d.Dismissible():
		return "the salvaged node did not stop cleanly, or another member restarted without its seal, so a disk cannot be told from an old copy; " +
			"if no disk, salvaged or in use, is one, run `stemma holes dismiss --all`"
	case names(func(lost quorum.Disk) bool { return lost.ID != 0 }):
		return "it needs another of the disks that were lost"
	}
	return "control does not know which disks would settle it"
}
