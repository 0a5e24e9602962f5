package control

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// restPerShelf, times the shelves, is the least time between two plans for them, unless a node's standing
// has changed. It bounds the CPU that they take. With no news at all, they are planned every routineEvery times idlePlans.
const restPerShelf, idlePlans = 50 * time.Microsecond, 6

// afterBrakeSettles, times Policy.Settle, is how long nodes that return from an outage are spared any change to shelves.
const afterBrakeSettles = 12

// The fleet's bytes are steady while they change by less than 1/steadyShare.
const steadyShare = 20

// keepers is what upkeep remembers between its plans for shelves.
type keepers struct {
	// The last plan was made at the time planned, from these.
	planned   time.Duration
	standings []shelving.Standing
	news      shelfNews
	// changed is when the fleet last gained a node, was braked, was rebuilding or had a node return to its rebuild.
	changed time.Duration
	// rebuilding says that keepers have been replaced, and that some shelves are still short of a copy.
	rebuilding bool
	// tookPart has all the sources and receivers of that. One that is relieved of its shelves still has some to write.
	tookPart map[quorum.NodeID]bool
	// halving says that it has needed the middles of shelves.
	halving bool
	// advanced is when a rebuild was last seen to be getting on.
	advanced time.Duration
	// The mean node has had about steadyBytes since the time shifted.
	steadyBytes int64
	shifted     time.Duration
	reshaping   reshaping
	// wiped has the time at which each node that is Wiped was first seen to be.
	wiped map[quorum.NodeID]time.Duration
	// refilling has the time at which each was last seen to be, or to take part in a rebuild, until it has its rows.
	refilling map[quorum.NodeID]time.Duration
	buckets   lostBuckets
	// calmAt is when shelves may be cut again, after the brake.
	calmAt time.Duration
	// These are from the last plan.
	filling   []quorum.NodeID
	mending   map[quorum.NodeID]bool
	stuck     map[quorum.NodeID]string
	nodeBytes int64
	undealt   shelving.Undealt
	moving    bool
}

// shelfNews changes whenever a plan for shelves might, for reasons that can wait.
type shelfNews struct {
	shelved                  quorum.Epoch
	reports                  uint64
	rested, steady, mendOnly bool
	cramped                  int
	// round is set during a rebuild, whose receivers have news at every one.
	round time.Duration
}

// hearShelves takes a heartbeat's report on shelves. The caller holds t.mu.
func (t *term) hearShelves(p *presence, hb *wire.Heartbeat) {
	if hb.Shelves != nil {
		p.shelves, p.shelvesStart = hb.Shelves, hb.Start
		t.shelfReports++
	}
}

// shelvesHeard returns the serial of the last report that a start has made.
func (t *term) shelvesHeard(id wire.Identity) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.presence(id.Node); p.shelves != nil && p.shelvesStart == id.Start {
		return p.shelves.Serial
	}
	return 0
}

// observeShelves describes the fleet for a plan for shelves, and says whether one is due.
func (u *upkeep) observeShelves(s *state, seats placement.Fleet, copying map[quorum.NodeID]int64) (fleet shelving.Fleet, due bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	k, now := &u.keepers, u.lastRound
	if u.braked || len(seats.Nodes) != len(k.standings) {
		k.changed = now
	}
	fleet = shelving.Fleet{Shelves: s.shelves, Shards: s.table, Rested: now - k.changed, Steady: now - k.shifted, Rebuilding: k.rebuilding}
	news := shelfNews{shelved: s.Shelved, reports: u.shelfReports, rested: fleet.IsRested(u.Policy), steady: fleet.IsSteady(u.Policy)}
	if k.rebuilding {
		news.round = now.Truncate(tick)
	}
	if u.braked {
		k.calmAt = now + afterBrakeSettles*u.Policy.Settle
	}
	var standings []shelving.Standing
	var returning bool
	k.buckets.observe(seats.Nodes, now)
	for _, plain := range seats.Nodes {
		plain = k.buckets.asKeeper(plain, now, u.Policy)
		p := u.presence(plain.ID)
		n := shelving.Node{Node: plain, Report: p.shelves, SeatBytes: copying[plain.ID]}
		if p.beat != nil {
			n.Copying = p.beat.Copying
		}
		n.Wiped = n.Wiped && u.seatsDealt(seats, n.ID)
		givenUp, back := s.nodes[n.ID].GivenUp, plain.Works() && !plain.Unsteady && p.shelvesStart == s.nodes[n.ID].Start
		// One that is to get no shelves back need not wait.
		n.Returned = p.returnee.observe(now, n.Quiet, longestProbation(u.Policy), givenUp, back) || givenUp && n.Live && (n.Draining || n.Cramped())
		// A probation may last for hours, so the fleet carries on without the node.
		n.Evicted = n.Evicted || givenUp && !n.Returned && p.returnee.probation > 0
		// Until a node that was given up has its shelves back, it seems empty, and balance would give it others.
		returning = returning || givenUp && n.Works()
		if n.Cramped() {
			news.cramped++
		}
		fleet.Nodes, standings = append(fleet.Nodes, n), append(standings, n.Standing(u.Policy))
	}
	if returning { // and then its successors' unmerged copies distort the weights, until they are deleted
		k.changed = now
	}
	fleet.MendOnly = now < k.calmAt || returning || !k.reshaping.mayImprove(now, len(seats.Nodes))
	news.mendOnly, u.reshaping = fleet.MendOnly, k.reshaping.holds(now)
	waited := now - k.planned
	due = !slices.Equal(standings, k.standings) || waited >= idlePlans*routineEvery ||
		(news != k.news && waited >= restPerShelf*time.Duration(len(s.shelves)))
	if due {
		k.planned, k.standings, k.news = now, standings, news
	}
	return fleet, due && len(s.shelves) > 0
}

// seatsDealt reports whether a wiped node's surplus seats have gone to others, or have been waited for
// long enough. Its shelves are dealt after those, so that whoever took a seat gets fewer.
func (u *upkeep) seatsDealt(seats placement.Fleet, id quorum.NodeID) bool {
	if _, seen := u.keepers.wiped[id]; !seen {
		u.keepers.wiped[id] = u.lastRound
	}
	return len(seats.Surplus(id)) == 0 || u.lastRound-u.keepers.wiped[id] >= u.Policy.Settle/2
}

// planShelves returns a plan for shelves, and the fleet that it is for. It is empty unless one is due.
func (u *upkeep) planShelves(s *state, seats placement.Fleet, steps []placement.Step, copying map[quorum.NodeID]int64) (shelving.Fleet, shelving.Plan) {
	fleet, due := u.observeShelves(s, seats, copying)
	if !due {
		return shelving.Fleet{}, shelving.Plan{}
	}
	restoring := seats.Restoring(steps)
	for i, n := range fleet.Nodes {
		fleet.Nodes[i].RestoredSeatBytes = restoring[n.ID]
	}
	plan := shelving.Decide(fleet, u.Policy)
	k := &u.keepers
	k.filling, k.mending, k.stuck, k.nodeBytes = plan.Filling, plan.Mending, plan.Stuck, plan.NodeBytes
	k.undealt, k.moving = plan.Undealt, plan.Moving
	if !k.rebuilding {
		k.tookPart = map[quorum.NodeID]bool{}
	}
	maps.Copy(k.tookPart, plan.Mending)
	// Moves by choice wait for a rebuild. They would compete with its last receivers, and with the empty disk's seats.
	if k.rebuilding = plan.Replacing || (k.rebuilding && len(plan.Mending) > 0); k.rebuilding {
		k.changed = u.lastRound
	}
	if plan.Advancing {
		k.advanced = u.lastRound
	}
	if change := plan.NodeBytes - k.steadyBytes; max(change, -change) > k.steadyBytes/steadyShare {
		k.steadyBytes, k.shifted = plan.NodeBytes, u.lastRound
	}
	k.reshaping.note(u.lastRound, fleet, plan, u.Policy)
	u.metrics.shelves.Set(float64(len(s.shelves)))
	u.mu.Lock()
	defer u.mu.Unlock()
	if plan.Weighed {
		u.shelfBytes = plan.Limit
	}
	switch k.halving = k.rebuilding && (k.halving || plan.NeedsMiddles); {
	case k.halving:
		u.halveAbove = plan.HalveAbove
	case k.rebuilding: // any size tells the nodes of the rebuild
		u.halveAbove = math.MaxInt64
	default:
		u.halveAbove = 0
	}
	return fleet, plan
}

// takeShelves commits a plan for shelves.
func (u *upkeep) takeShelves(ctx context.Context, s *state, fleet shelving.Fleet, plan shelving.Plan) {
	var dealt, decided []quorum.NodeID
	for _, n := range fleet.Nodes {
		if n.Returned && plan.Weighed {
			decided = append(decided, n.ID)
		}
		if n.Wiped && plan.Weighed {
			dealt = append(dealt, n.ID)
			delete(u.keepers.wiped, n.ID)
		}
	}
	if len(plan.Steps)+len(dealt)+len(decided) == 0 {
		return
	}
	allowed := u.allowedShelves(fleet.Nodes, plan.Steps)
	var taken map[string]int
	_, err := u.amend(ctx, func(d *draft) error {
		// A step that no longer fits may be one that gives a shelf back, so the next plan decides again.
		if len(allowed) == len(plan.Steps) && !slices.ContainsFunc(allowed, d.isStale) {
			for _, id := range decided {
				d.editNode(id).GivenUp, d.told[id] = false, true
			}
		}
		taken = d.takeShelves(allowed)
		for _, id := range dealt {
			if d.nodes[id].Start == s.nodes[id].Start {
				d.editNode(id).Wiped = false
			}
		}
		return nil
	})
	if err != nil {
		return // the term has ended, or a rebuild has begun
	}
	for _, why := range slices.Sorted(maps.Keys(taken)) {
		u.metrics.steps.WithLabelValues("shelve", why).Add(float64(taken[why]))
		u.Log.Info("placement", "action", "shelve", "why", why, "shelves", taken[why])
	}
	for _, share := range plan.Shares {
		u.Log.Info("dealt a share of a rebuild", "node", share.Node, "shelves", share.Shelves, "bytes", share.Bytes,
			"earlier_bytes", share.EarlierBytes, "seat_bytes", share.SeatBytes, "no_more_because", share.Why)
	}
}

// takeShelves applies the planned steps that still fit, at one new version, and counts them by their reason.
func (d *draft) takeShelves(steps []shelving.Step) map[string]int {
	var shelves quorum.Shelves
	taken := map[string]int{}
	for _, step := range steps {
		if d.isStale(step) {
			continue
		}
		shelves = append(shelves, step.New...)
		taken[step.Why]++
		if id := step.GivesUp; id != "" && !d.nodes[id].GivenUp {
			d.editNode(id).GivenUp = true
		}
	}
	if len(shelves) > 0 {
		d.putShelves(shelves...)
	}
	return taken
}

// isStale reports whether a step is for a shelf that has changed since, or names a keeper that has been forgotten.
func (d *draft) isStale(step shelving.Step) bool {
	return slices.ContainsFunc(step.Old, func(old *quorum.Shelf) bool { return d.currentShelf(old.Ref()) == nil }) ||
		slices.ContainsFunc(step.New, func(s *quorum.Shelf) bool {
			return slices.ContainsFunc(s.Owners(), func(id quorum.NodeID) bool { return d.nodes[id].Node.Forgotten })
		})
}

// shelvesByNode counts the shelves that each node keeps, and those of which it is a former keeper.
func (s *state) shelvesByNode() (kept, former map[quorum.NodeID]int) {
	kept, former = map[quorum.NodeID]int{}, map[quorum.NodeID]int{}
	for _, shelf := range s.shelves {
		for _, id := range shelf.Keepers {
			kept[id]++
		}
		for _, id := range shelf.Former {
			former[id]++
		}
	}
	return kept, former
}

// vacated returns the nodes that have no seat and no shelf, and for which no seat is kept.
func (s *state) vacated() map[quorum.NodeID]bool {
	vacated := map[quorum.NodeID]bool{}
	for _, id := range s.ids {
		if !slices.ContainsFunc(s.involving[id], func(r *quorum.Record) bool { return r.Member(id) != nil || r.Joining(id) || r.Awaits(id) }) {
			vacated[id] = true
		}
	}
	for i := 0; i < len(s.shelves) && len(vacated) > 0; i++ {
		for _, id := range s.shelves[i].Keepers {
			delete(vacated, id)
		}
	}
	return vacated
}
