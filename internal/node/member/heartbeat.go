package member

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// beatWait is how long control may hold a heartbeat for want of news.
	beatWait = 4 * time.Second
	// watchfulBeatWait takes its place while this node, or one that it watches, seems unwell, and while a lost disk is rebuilt.
	watchfulBeatWait = time.Second
	// beatGap is the least time between heartbeats, so that a run of changes makes few.
	beatGap = 20 * time.Millisecond
	// beatOverlap is how long a heartbeat has to set out before the last is ended.
	beatOverlap = 5 * time.Millisecond
	// routeEvery is how often the routing records are read although nothing has failed.
	// It bounds how stale they are when control goes away.
	routeEvery = time.Minute
	// routeGap is the least time between two such reads.
	routeGap = 500 * time.Millisecond
)

// beat tells control that the node is alive, and takes the news that concerns it.
func (s *Session) beat(ctx context.Context) {
	calls := &beatCalls{rt: s.rt, tasks: sched.NewGroup(s.rt), hangUp: func() {}}
	defer calls.tasks.Wait()
	for ctx.Err() == nil {
		_ = s.persevere(ctx, "reach control", func() error { return s.beatOnce(ctx, calls) })
	}
}

// beatCalls is the heartbeats that are under way. Control soon takes a node that hangs up for dead, and a busy
// one may need longer than that to make a report. So a beat that is outdated stays open until the next is on its way.
type beatCalls struct {
	rt    sched.Runtime
	tasks *sched.Group
	// hangUp ends the latest.
	hangUp func()
}

// next begins a call, and then ends the last. It reports whether the call returned before a change outdated it.
func (c *beatCalls) next(ctx context.Context, changed <-chan struct{}, call func(context.Context)) bool {
	running, returned := context.WithCancel(context.WithoutCancel(ctx))
	ctx, hangUp := context.WithCancel(ctx)
	c.tasks.Go(func() {
		defer returned()
		call(ctx)
	})
	sched.Sleep(running, c.rt, beatOverlap)
	c.hangUp()
	c.hangUp = hangUp
	return !c.rt.Wait(running, changed, sched.Forever) || !sched.Sleep(running, c.rt, beatGap)
}

// beatOnce makes one heartbeat, and stops waiting for its answer if there is something new to report.
func (s *Session) beatOnce(ctx context.Context, calls *beatCalls) error {
	s.noteCapacity()
	changed := s.View.Changed()
	room, answered := roomOf(s.Store.Stats()), s.View.testimonies()
	report, amiss := s.Vitals.Report()
	era, policies := s.eraStored.Load(), s.View.storedTenants()
	shards, shelves, copying := s.Reports(s.heavy)
	wait := beatWait
	if amiss || s.heavy.MovingShelfBytes > 0 {
		wait = min(s.View.endpoint.Stretch(watchfulBeatWait), beatWait)
	}
	if shelves != nil && shelves.Serial == s.shelvesHeard {
		shelves = nil
	}
	beat := &wire.Heartbeat{
		Identity: s.identity(), Serial: s.beats.Add(1), Wait: wait, Clock: s.rt.Now().UnixMilli(), Commits: s.Store.Commits(),
		FreeBytes: room.FreeBytes, TotalBytes: room.TotalBytes, RemoteBucket: s.RemoteBucket, Refilling: s.Disk().Loss != NoLoss,
		Shards: shards, Shelves: shelves, Copying: copying, NewestShelf: s.View.newestShelf(), Time: s.timeReport(),
		Machine: s.Self.Machine, Role: s.Self.Role, Suspended: s.View.Suspension().Holds(), Admitted: s.View.admittedBy(),
		VersionStored: compat.Version(s.versionStored.Load()),
		EraStored:     era, Health: report, VerdictsHeard: s.verdictsHeard, OrdersStored: quorum.Epoch(s.ordersStored.Load()),
		TenantsStored: policies.Version, TenantsStoredBy: policies.Tenure, OverhearsTenants: s.View.overhearsTenants(),
	}
	var (
		update *wire.Update
		err    error
	)
	if !calls.next(ctx, changed, func(ctx context.Context) { update, err = ask(ctx, s, wire.Beat, beat, beatWait+callTimeout) }) {
		return nil
	}
	switch {
	case err == nil:
		answered()
		s.answers.Add(1)
		unformed := len(s.View.Table()) == 0
		s.View.apply(update)
		s.View.suspend(update.Suspension)
		if unformed && quorum.Table(update.Records).Complete() {
			s.routed.Store(uint64(update.Epoch)) // or every node of a new cluster would read them all again
		}
		s.noteTold(update)
		s.heavy, s.shelvesHeard = update.Heavy, update.ShelvesHeard
		s.View.spared.Store(update.Spared)
		if !update.GivenUp {
			s.View.shelving.letGo.Store(uint64(update.Epoch))
		}
		s.learnControls(update.Controls)
		if update.VerdictsDigest == 0 || update.VerdictsDigest != s.verdictsHeard {
			s.verdicts, s.verdictsHeard = update.Verdicts, update.VerdictsDigest
		}
		s.Vitals.Hear(s.verdicts)
		s.noteForwarded(update.Active)
		sched.Sleep(ctx, s.rt, beatGap)
	case ctx.Err() != nil:
		return nil
	}
	return err
}

// roomOf returns the space by which control is to place rows: that of the parts' disk, unless the other is short of it.
func roomOf(stats store.Stats) placement.Node {
	if fuller := (placement.Node{FreeBytes: stats.FreeBytes, TotalBytes: stats.TotalBytes}); fuller.Cramped() {
		return fuller
	}
	return placement.Node{FreeBytes: stats.PartsFreeBytes, TotalBytes: stats.PartsTotalBytes}
}

// timeReport tells control what the node has to say on the time, and on what could be purged.
func (s *Session) timeReport() wire.TimeReport {
	report := s.View.Clock.report()
	if stored := s.noticed.Load(); stored != nil {
		report.Stored = *stored
	}
	report.Purged = s.Store.PurgeLine()
	if oldest, ok := s.Store.OldestDay(s.View.PurgeLine()); ok {
		report.Oldest = &oldest
	}
	return report
}

// route reads the records of other nodes' shards, which heartbeats leave out.
// A read does not wait for the one before, which may have been lost.
func (s *Session) route(ctx context.Context) {
	s.routed.Store(s.seen.Load())
	reads := sched.NewGroup(s.rt)
	defer reads.Wait()
	for sched.Sleep(ctx, s.rt, sched.Jitter(s.rt, s.stretchedRouteGap())) {
		s.rt.Wait(ctx, s.View.outdated, sched.Jitter(s.rt, routeEvery))
		req := &wire.LookupRequest{Identity: s.identity(), Keys: extent.All, TakesRoutes: true}
		if req.Formed {
			req.Since = quorum.Epoch(s.routed.Load())
		}
		reads.Go(func() {
			if update, err := ask(ctx, s, wire.Lookup, req, s.View.endpoint.Stretch(callTimeout)); err == nil {
				update.Records = append(update.Records, update.Routes...)
				s.View.apply(update)
				s.routed.Store(uint64(update.Epoch))
			} else {
				s.askPeersForRoutes(ctx, req.Since)
			}
		})
		if !req.Formed {
			reads.Wait() // the answer has every record, and a heartbeat is asking for the same
		}
	}
}

// stretchedRouteGap grows with congestion half as fast again as other pauses, since a read that is forwarded costs control twice.
func (s *Session) stretchedRouteGap() time.Duration {
	gap := s.View.endpoint.Stretch(routeGap)
	return gap + (gap-routeGap)/2
}

// propose asks control for the changes that the node's standing has earned.
func (s *Session) propose(ctx context.Context) {
	for ctx.Err() == nil {
		changed, retry := s.View.Changed(), sched.Forever
		if changes := s.View.due(); len(changes) > 0 {
			_ = s.Propose(ctx, changes) // whatever is still due is proposed again
			retry = sched.Jitter(s.rt, lastRetry)
		}
		s.rt.Wait(ctx, changed, retry)
	}
}

// Propose asks control to make changes, and adopts the records that result.
func (s *Session) Propose(ctx context.Context, changes []wire.Change) error {
	if err := s.View.AwaitStored(ctx); err != nil {
		return err
	}
	update, err := ask(ctx, s, wire.Propose, &wire.Proposal{Identity: s.identity(), Changes: changes}, callTimeout)
	if err == nil {
		s.View.apply(update)
	}
	return err
}
