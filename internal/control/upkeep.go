package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// tick is the longest time between two rounds.
	tick = time.Second
	// restPerNode, times the nodes, is the shortest. It bounds the CPU that planning takes.
	restPerNode = 250 * time.Microsecond
	// outageGap is a pause between rounds so long that control, not the nodes, was away.
	outageGap = 5 * time.Second
	// routineEvery is how often routine work is done, and a lasting complaint is logged.
	routineEvery = 10 * time.Second
	// rebuildPatience is how long a rebuild waits to hear every node before it settles for enough.
	rebuildPatience = 10 * time.Second
	// defaultBulkRate, in bytes a second for each node, is the fleet's rate of bulk copying unless an operator sets one.
	defaultBulkRate = 32 << 20
)

// upkeep does what no call asks for, in rounds: placement, retention and rebuilding.
type upkeep struct {
	*term
	lastRound, lastRoutine time.Duration
	// lastArrival is when a move was last seen to have finished, and lastSurge when the fleet last was surging, grew, or had a mass failure to mend.
	lastArrival, lastSurge time.Duration
	window                 int
	arrivals               float64
	// paidUntil is when the cost of the paced moves so far will have passed.
	paidUntil time.Duration
	// copyingUntil is when the present spell of moves will count as over, unless there are more.
	copyingUntil time.Duration
	// registered is how many nodes the last round saw.
	registered int
	// cramped is how many nodes were short of space when that was last logged.
	cramped int
	// notes has one for each shard, by its first key.
	notes    map[extent.Key]*note
	judge    health.Judge
	outages  placement.Outages
	absences placement.Absences
	famines  placement.Famines
	keepers  keepers
	// replaced has the addresses of earlier controls that witnesses of a rebuild still followed, sorted.
	replaced []string
}

// note is what upkeep remembers of a shard.
type note struct {
	// The shard has been at epoch since the time changed.
	epoch   quorum.Epoch
	changed time.Duration
	// joining is the joiner of the move under way at that epoch, if any.
	joining quorum.NodeID
	// failed is the joiner of its last move, if that was abandoned.
	failed quorum.NodeID
	load   estimate
}

func newUpkeep(t *term) *upkeep {
	return &upkeep{
		term: t, window: placement.MaxWindow, lastSurge: t.Runtime.Uptime(), lastRound: t.Runtime.Uptime(), notes: map[extent.Key]*note{},
		keepers:  keepers{wiped: map[quorum.NodeID]time.Duration{}, refilling: map[quorum.NodeID]time.Duration{}},
		absences: recallAbsences(t.state.Load()),
	}
}

func (u *upkeep) run(ctx context.Context) {
	for {
		u.Runtime.Wait(ctx, u.replan, placement.NextPaced(u.paidUntil-u.Runtime.Uptime(), tick))
		if ctx.Err() != nil {
			return
		}
		s := u.state.Load()
		if s.Rebuilding {
			u.tryRebuild(ctx)
		} else {
			u.round(ctx, s)
		}
		sched.Sleep(ctx, u.Runtime, time.Duration(len(s.ids))*restPerNode)
	}
}

func (u *upkeep) round(ctx context.Context, s *state) {
	fleet, due := u.observe(s)
	fleet.Window, fleet.Ahead = u.window, max(u.paidUntil-u.lastRound, 0)
	fleet.NodeBytes, fleet.Rebuilding = u.keepers.nodeBytes, u.keepers.rebuilding
	steps, stuck := placement.Plan(fleet, u.Policy)
	u.window = placement.NextWindow(u.window, steps)
	copying := fleet.Copying(steps)
	shelves, plan := u.planShelves(s, fleet, steps, copying)
	u.shareBulk(s, copying)
	u.noteProgress(fleet, len(copying) > 0)
	u.noteStuck(s, stuck)
	u.takeSeats(ctx, s, u.allowedSeats(fleet.Nodes, steps), due)
	u.takeShelves(ctx, s, shelves, plan)
	u.returnSeats(ctx, s, fleet.Nodes)
	u.storeWaits(ctx, s, fleet.Nodes)
	u.relieveWitnesses(ctx, s, fleet.Nodes)
}

// takeSeats commits the steps for shards, along with the routine work if that is due.
func (u *upkeep) takeSeats(ctx context.Context, s *state, steps []placement.Step, due bool) {
	if len(steps) == 0 && !due && !s.needsShelving(u.Policy.CloseAfter) {
		return
	}
	var taken []placement.Step
	_, err := u.amend(ctx, func(d *draft) error {
		d.strikeOffForgotten()
		for _, step := range steps {
			if d.take(step) {
				taken = append(taken, step)
			}
		}
		if due {
			u.keepCalendar(d)
		}
		d.shelve(u.Policy.CloseAfter)
		return nil
	})
	if err != nil {
		return // the term has ended, or a rebuild has begun
	}
	for _, step := range taken {
		n := u.notes[step.Shard.Keys.First]
		if n.failed = ""; step.Action == placement.Abandon {
			n.failed = step.Shard.Move.Joining
		}
		u.paidUntil = max(u.paidUntil, u.lastRound) + step.Cost
		if step.Action == placement.Split {
			for _, keys := range step.Pieces() {
				u.notes[keys.First] = &note{load: inherited(n.load.last.Share(keys))}
			}
		}
		if step.Action == placement.Join {
			high := step.With.Keys.First
			n.load = inherited(n.load.last.Plus(u.notes[high].load.last))
			delete(u.notes, high)
		}
		u.metrics.steps.WithLabelValues(string(step.Action), step.Why).Inc()
		u.Log.Info("placement", "action", step.Action, "why", step.Why, "shard", step.Shard, "from", step.Move.Leaving, "to", step.Move.Joining)
	}
}

// shareBulk divides the rate of bulk copying among the nodes that are filling seats or shelves. It counts those
// that the steps will set to it, or each would begin at the whole fleet's rate.
func (u *upkeep) shareBulk(s *state, copying map[quorum.NodeID]int64) {
	filling := len(copying)
	others := slices.Clone(u.keepers.filling)
	for _, r := range s.table {
		for _, m := range r.Members {
			if m.For != "" { // a stand-in decides by itself when to begin
				others = append(others, m.Node)
			}
		}
	}
	slices.Sort(others)
	for _, id := range slices.Compact(others) {
		if _, counted := copying[id]; !counted {
			filling++
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bulkShare = max(s.bulkRate()/int64(max(filling, 1)), 1)
	// Moves would take the sources and the idle receivers that the end of a rebuild needs. They do not wait for one that is stuck.
	if k := u.keepers; k.rebuilding && k.advanced > 0 && u.lastRound-k.advanced < routineEvery {
		u.bulkShare = wire.BulkPaused
	}
}

// noteProgress publishes what status needs to tell how far the moves have come.
func (u *upkeep) noteProgress(fleet placement.Fleet, fillingSeats bool) {
	undealt := u.keepers.undealt
	undealt.Moving += fleet.DrainingBytes()
	if fillingSeats || u.keepers.moving || u.keepers.rebuilding {
		u.copyingUntil = u.lastRound + routineEvery
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.undealt, u.copying = undealt, u.lastRound < u.copyingUntil
}

// noteStuck publishes why seats cannot move, which it then owns, along with the same for shelves.
func (u *upkeep) noteStuck(s *state, stuck map[quorum.NodeID]string) {
	maps.Copy(stuck, u.keepers.stuck)
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range u.neededDespiteDrain(s) {
		stuck[id] = tooFewNodes
	}
	u.stuck = stuck
}

// observe describes the fleet, and says whether there is routine work to commit.
func (u *upkeep) observe(s *state) (fleet placement.Fleet, due bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := u.Runtime.Uptime()
	passed := now - u.lastRound
	u.countConfirmedTime(s, passed)
	var quiet, cramped int
	needed, vacated := u.neededDespiteDrain(s), s.vacated()
	u.excuseOutage(s, vacated, now)
	for _, id := range s.ids {
		p, entry := u.presence(id), s.nodes[id]
		away, looping := p.quiet(now)
		n := placement.Node{
			ID: id, Zone: entry.Node.Zone, Machine: entry.Node.Machine, Role: entry.Node.Role, Live: p.live(now) && p.beat != nil && !looping, Overdue: max(now-p.liveUntil, 0), Quiet: away, Unsteady: p.isUnsteady(),
			Draining: entry.Draining && !slices.Contains(needed, id), Forgotten: entry.Node.Forgotten, Wiped: entry.Wiped, Mending: u.keepers.mending[id],
			Start: entry.Start, Stopped: entry.Stop != nil, Drained: s.drained(id), Vacated: vacated[id], Committing: now-p.committedAt < u.Policy.MoveTimeout,
		}
		if p.beat != nil {
			n.FreeBytes, n.TotalBytes, n.RemoteBucket = p.beat.FreeBytes, p.beat.TotalBytes, p.beat.RemoteBucket
			n.Refilling, n.DiskFails, n.BucketAway = p.beat.Refilling, p.beat.Health.Disk.Failure != "", p.beat.Health.BucketAway
			if n.Quiet < u.Policy.StandInAfter { // it beats late
				n.SwampedBy, n.Cores = p.beat.Health.SwampedBy, p.beat.Health.Cores
			}
		}
		if n.Quiet >= u.Policy.StandInAfter && !n.Forgotten {
			quiet++
		}
		if n.Live && n.Cramped() {
			cramped++
		}
		fleet.Nodes = append(fleet.Nodes, n)
	}
	placement.Cast(fleet.Nodes)
	u.review(s, fleet.Nodes, passed)
	u.resumeEvictions(fleet.Nodes, now)
	u.doubtAddresses(s, fleet.Nodes)
	placement.CompareDisks(fleet.Nodes)
	for _, n := range u.famines.Weigh(fleet.Nodes, now) {
		u.Log.Warn("a node's host withholds much of its CPU, so it is given less load", "node", n.ID, "load_percent", int(100*(1-n.Lack)))
	}
	u.outages.Spare(fleet.Nodes, now, u.Policy)
	u.absences.Time(fleet.Nodes, u.Policy)
	placement.Recast(fleet.Nodes)
	for _, n := range fleet.Nodes {
		p := u.presence(n.ID)
		p.patience, p.writtenOff = n.Patience, n.WrittenOff
	}
	u.arrivals = placement.FadeArrivals(u.arrivals, passed)
	fleet.Shards = make([]placement.Shard, len(s.table))
	for i, r := range s.table {
		fleet.Shards[i] = u.describe(r, now)
	}
	// Nodes join in batches, and the first must not be filled as if it were the only one.
	// After a mass failure, moves for balance would compete with those back.
	if u.braked = placement.Braked(fleet.Nodes, u.Policy); u.braked || u.paidUntil > now || fleet.Surging() || len(s.ids) != u.registered {
		u.lastSurge, u.registered = now, len(s.ids)
	}
	// In a rebuild, balance would hand the wiped node its seats straight back.
	if fleet.Congested = u.judge.Congested(); u.keepers.rebuilding || fleet.Congested {
		u.lastSurge = now
	}
	fleet.Rested, fleet.Stalled, fleet.Arrivals = now-u.lastSurge, now-u.lastArrival, u.arrivals
	u.heavy, u.unsteady = fleet.Heavy(u.Policy), !fleet.Steady(u.Policy)
	u.spared = placement.Spared(fleet.Nodes, u.Policy)

	_, standIns := s.unsettled()
	u.metrics.quiet.Set(float64(quiet))
	u.metrics.cramped.Set(float64(cramped))
	u.metrics.shards.Set(float64(len(s.table)))
	u.metrics.standIns.Set(float64(standIns))
	if due = u.calendarDue(s) || now-u.lastRoutine >= routineEvery; due {
		if cramped > u.cramped {
			u.Log.Warn("nodes with under a tenth of their disk free are given no shards in a drain or for balance", "nodes", cramped, "of", len(s.ids))
		}
		u.lastRoutine, u.cramped = now, cramped
	}
	return fleet, due
}

// excuseOutage stops every node's timer if control itself was paused, or is cut off from most nodes. Those that have been replaced do not count.
func (u *upkeep) excuseOutage(s *state, vacated map[quorum.NodeID]bool, now time.Duration) {
	var live, all int
	for _, id := range s.ids {
		if !s.nodes[id].Node.Forgotten && !s.drained(id) && (!vacated[id] || u.presence(id).live(now)) {
			all++
			if u.presence(id).live(now) {
				live++
			}
		}
	}
	if paused := now-u.lastRound > outageGap; paused || live*2 < all {
		for _, p := range u.nodes {
			if p.excuse(now, now-u.lastRound, u.Policy.StandInAfter); paused {
				p.called = now
			}
		}
	}
	u.lastRound = now
}

// describe gathers what the holders of a shard have said of it.
func (u *upkeep) describe(r *quorum.Record, now time.Duration) placement.Shard {
	n := u.notes[r.Keys.First]
	if n == nil {
		n = &note{}
		u.notes[r.Keys.First] = n
	}
	if n.epoch != r.Epoch {
		if r.Member(n.joining) != nil {
			u.lastArrival = now
			u.arrivals++
		}
		if n.epoch, n.changed, n.joining = r.Epoch, now, ""; r.Move != nil {
			n.joining = r.Move.Joining
		}
	}
	shard := placement.Shard{Record: r, Age: now - n.changed, Failed: n.failed}
	loads := make([]*placement.Load, 0, quorum.Replicas)
	for seat, m := range r.Members {
		report := u.presence(m.Node).report(r.Keys)
		if report == nil || !u.presence(m.Node).live(now) {
			continue
		}
		current := report.Shard.Epoch == r.Epoch
		shard.Proven[seat], shard.Lagging[seat] = current && report.Proven, report.Lagging
		if report.Load != nil {
			loads, shard.Held[seat] = append(loads, report.Load), report.Load.Bytes
		}
	}
	shard.Load = n.load.update(loads)
	return shard
}

// tryRebuild ends a rebuild if the testimony so far is enough.
func (u *upkeep) tryRebuild(ctx context.Context) {
	var overdue bool
	// A failure ends the term, and the next one hears the nodes again.
	s, err := u.transact(ctx, func(d *draft) error {
		ts, now := u.testimonies, u.Runtime.Uptime()
		switch v := ts.judge(&d.state); {
		case !d.Rebuilding:
		case !ts.sound(v, now-u.firstTestimony < rebuildPatience):
			u.replaced = ts.withReplaced(u.replaced, &d.state)
			if overdue = now-max(u.lastRoutine, u.firstTestimony) > routineEvery; overdue {
				u.lastRoutine = now
				u.Log.Warn("still rebuilding control from the nodes", "why", ts.obstacle(v))
			}
		case ts.showOutdatedCluster(&d.state):
			if now-u.lastRoutine > routineEvery {
				u.lastRoutine = now
				u.Log.Error("not rebuilding control from nodes of an earlier release", "err", compat.ErrFarBehind)
			}
		case !ts.contradicts(&d.state):
			d.uphold(ts)
			u.testimonies = nil
			u.Log.Warn("kept control's records, since no more than one disk contradicts them; that node's shards are in doubt")
		default:
			policies := d.newestPolicies(ts, v)
			d.rebuild(ts, v, u.Runtime.Uint64())
			u.testimonies = nil
			u.recoverCalendar(d, ts.witnesses())
			d.recoverTenants(policies)
			u.Log.Warn("rebuilt control from the nodes", "witnesses", len(ts), "nodes", len(d.ids), "shards", len(d.table))
		}
		return nil
	})
	if err == nil && overdue {
		u.announceTo(ctx, u.replaced, s.Tenure)
	}
}

// bulkRate returns the fleet's rate of bulk copying, in bytes a second. A control that
// is being rebuilt knows of no node yet, and still allots the rate of one.
func (s *state) bulkRate() int64 {
	return cmp.Or(s.BulkBytesPerSecond, defaultBulkRate*int64(max(len(s.ids), 1)))
}

// unsettled counts the moves under way and the seats held by stand-ins.
func (s *state) unsettled() (moves, standIns int) {
	for _, r := range s.table {
		if r.Move != nil {
			moves++
		}
		for _, m := range r.Members {
			if m.For != "" {
				standIns++
			}
		}
	}
	return moves, standIns
}
