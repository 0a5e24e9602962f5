package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// stakeOf reads the records that the last process had stored. It took writes only under those.
func stakeOf(meta []byte) (stake kept.Stake) {
	var last wire.Testimony
	if cbor.Unmarshal(meta, &last) != nil {
		return stake
	}
	for _, shard := range last.Shards() {
		stake.Keys = stake.Keys.Union(extent.Ranges{shard.Keys})
	}
	for _, r := range last.Records {
		for _, l := range r.Losses {
			stake.Earlier = append(stake.Earlier, l.At)
		}
	}
	slices.Sort(stake.Earlier)
	stake.Earlier = slices.Compact(stake.Earlier)
	return stake
}

// judgeKeptLog tells the store what the cluster says of the rows that its kept segments may have.
func (n *Node) judgeKeptLog(ctx context.Context, log *slog.Logger) {
	var pause sched.Backoff
	for {
		segments, err := n.Store.KeptLog(ctx, unreadEvery)
		if err != nil {
			return
		}
		verdict := n.verdictOn(ctx, segments)
		if err = n.Store.Heed(ctx, segments, verdict); err != nil && ctx.Err() == nil {
			log.Warn("could not give up the log segments that were kept", "error", err)
		}
		if verdict == kept.Safe && err == nil {
			pause = 0
		} else if segments.Due && !segments.Loud {
			sched.Sleep(ctx, n.rt, pause.Next(time.Second, unreadEvery))
		}
	}
}

// verdictOn asks only the node's partners if it can, since every node has kept segments after a power cut of the site.
func (n *Node) verdictOn(ctx context.Context, log store.KeptLog) kept.Verdict {
	if log.Settled() && !log.Loud {
		return kept.Safe
	} else if !n.View.Ready() {
		return kept.Unknown
	}
	f := findings{KeptLog: log, horizon: n.View.Horizon(), unproven: log.Keys}
	if !log.Loud {
		f.taken = n.Store.OutOfReach(extent.All, extent.MinDay, extent.MaxDay)
	}
	for _, seat := range n.Repairer.Check(ctx, &repair.Terms{Keys: log.Keys}).Shards {
		if seat.Record.Member(n.View.Self()) != nil {
			f.add(seat.Record, f.hasOpenHole(seat), lacksNothing(seat, !log.Loud && (log.Pressed || n.hasHeardAll(seat))))
		}
	}
	if len(f.unproven) > 0 && log.Due && !f.hole {
		c := n.Census.TakeRested(ctx)
		for _, r := range c.Table {
			var hole bool
			for range c.OpenHoles(r) {
				hole = true
			}
			if copies := c.CopiesOf(r); f.unproven.Overlaps(r.Keys) {
				f.add(r, hole, copies.Three || log.Pressed && !log.Loud && copies.Counted && len(r.Doubts) == 0)
			}
		}
	}
	return f.verdict()
}

func (f *findings) hasOpenHole(seat repair.ShardStatus) bool {
	return slices.ContainsFunc(seat.Holes, func(h repair.Hole) bool {
		return !seat.Record.Accepted(h.Day).Union(f.taken.On(h.Day)).Contains(h.Extent)
	})
}

// hasHeardAll reports whether a member has all that its one remaining partner knows. A successor of the forgotten one could tell it no more.
func (n *Node) hasHeardAll(seat repair.ShardStatus) bool {
	return seat.Wants == 0 && !seat.Past.Unlearnt && slices.ContainsFunc(seat.Record.Voters(), n.View.Forgotten)
}

// lacksNothing reports whether a member has every row of its shard. If it cannot wait for three copies, it is enough that some holder has each.
func lacksNothing(seat repair.ShardStatus, pressed bool) bool {
	if !seat.Proven || seat.Copies == repair.Uncounted || seat.Unsettled || seat.NoCopy > 0 || len(seat.Record.Doubts) > 0 {
		return false
	}
	return pressed || seat.Converged && seat.Copies != repair.Short
}

// findings adds up what is known of the shards on which kept segments may have rows.
type findings struct {
	store.KeptLog
	horizon extent.Day
	// unproven is the keys whose shards have not been found whole.
	unproven       extent.Ranges
	hole, accepted bool
	// taken is the writes that the node had, until damage took them. A segment with no sign of a fault is not kept for those.
	taken extent.ByDay
}

func (f *findings) add(r *quorum.Record, hole, whole bool) {
	if f.hole = f.hole || hole; whole {
		f.unproven = f.unproven.Subtract(extent.Ranges{r.Keys})
	}
	f.accepted = f.accepted || slices.ContainsFunc(r.ShownLosses(f.horizon), func(l quorum.Loss) bool {
		isOver := !l.Extent.IsEmpty() && (l.Day < f.horizon || f.taken.On(l.Day).Contains(l.Standing()))
		return !isOver && !slices.Contains(f.Earlier, l.At)
	})
}

func (f *findings) verdict() kept.Verdict {
	switch {
	case f.hole:
		return kept.Hole
	case len(f.unproven) > 0:
		return kept.Unknown
	case f.accepted:
		return kept.Accepted
	}
	return kept.Safe
}
