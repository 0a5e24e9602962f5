package shelving_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Both planners run to rest through drawn faults. No step may put rows on fewer machines or zones, and at rest none may be left that would spread them better.
func TestDrawnFleetsKeepTheirCopiesApart(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := drawFleet(t, rand.New(rand.NewPCG(seed, 3)))
			d.rest()
			for range 12 {
				d.disturb()
				if d.random.IntN(4) == 0 { // the next fault comes before this one has been dealt with
					d.pass(policy.StandInAfter)
					continue
				}
				d.pass([]time.Duration{2 * policy.StandInAfter, 3 * time.Minute, 2 * policy.ReplaceAfter}[d.random.IntN(3)])
				d.rest()
				d.requireNothingLeftUndone()
			}
			d.mend(func(placement.Node) bool { return true })
			d.rest()
			d.requireNothingLeftUndone()
			for _, r := range d.Shards {
				require.Equal(t, r.Owners(), r.Voters(), "a stand-in is left")
			}
		})
	}
}

// drawn is a fleet whose seats move too, and whose nodes are described anew for each plan, as control does.
type drawn struct {
	*fleet
	random   *rand.Rand
	asked    map[quorum.NodeID]quorum.Role
	givenUp  map[quorum.NodeID]bool
	absences placement.Absences
}

// drawFleet has one to four zones of one to three machines, each with up to twelve disks. Half of the fleets have roles.
func drawFleet(t *testing.T, random *rand.Rand) *drawn {
	d := &drawn{random: random, asked: map[quorum.NodeID]quorum.Role{}, givenUp: map[quorum.NodeID]bool{}}
	d.fleet = &fleet{t: t, copied: map[quorum.NodeID]int64{}, other: map[quorum.NodeID]int64{}}
	zones, mostDisks, roles := 1+random.IntN(4), []int{1, 2, 3, 4, 12}[random.IntN(5)], random.IntN(2) == 0
	machines := max(zones+random.IntN(2*zones+1), quorum.Replicas)
	for machine := range machines {
		for disk := range 1 + random.IntN(mostDisks) {
			n := d.add(string(rune('a'+machine%zones)), 100*terabyte)
			if n.Machine = fmt.Sprint("m", machine); roles {
				d.asked[n.ID] = []quorum.Role{quorum.MemberOnly, quorum.KeeperOnly, quorum.KeeperOnly, quorum.Both}[min(disk, 1+random.IntN(3))]
			}
		}
	}
	var founders []quorum.Node
	for _, n := range d.describe() {
		if n.AsMember().Serves() {
			founders = append(founders, quorum.Node{ID: n.ID, Zone: n.Zone, Machine: n.Machine})
		}
	}
	d.world, d.Shards = newWorld(3, terabyte, random.Uint64()), placement.Form(founders, 3, 1)
	d.Shelves, d.Rested, d.Steady = shelvesOf(d.Shards), policy.ReplaceAfter, time.Hour
	return d
}

// disturb does one thing to a node, to its machine or to its zone.
func (d *drawn) disturb() {
	victim := &d.Nodes[d.random.IntN(len(d.Nodes))]
	scope := d.random.IntN(4)
	struck := func(n placement.Node) bool {
		return n.ID == victim.ID || scope == 0 && n.Site() == victim.Site() || scope == 1 && n.Zone == victim.Zone
	}
	others := slices.DeleteFunc(slices.Clone(d.Nodes), func(n shelving.Node) bool { return !n.Serves() || n.ID == victim.ID })
	switch kind := d.random.IntN(12); {
	case victim.Forgotten:
	case kind < 3:
		for i, n := range d.Nodes {
			if struck(n.Node) && n.Live {
				d.Nodes[i].Live, d.Nodes[i].Stopped = false, kind == 0
			}
		}
	case kind < 7:
		spared := d.Nodes[d.random.IntN(len(d.Nodes))].ID
		d.mend(func(n placement.Node) bool { return (struck(n) || kind == 3) && n.ID != spared })
	case kind < 9 && victim.Live:
		victim.Evicted, victim.Health = true, []health.State{health.Slow, health.Failed}[kind-7]
	case kind == 9 && victim.Works():
		d.wipe(victim.ID)
	case kind == 10 && len(others) >= quorum.Replicas:
		victim.Draining = true
	case kind == 11 && len(others) >= quorum.Replicas && !slices.ContainsFunc(d.Nodes, func(n shelving.Node) bool { return n.Forgotten }):
		d.forget(victim.ID)
		for _, r := range d.Shards {
			for seat, m := range r.Members {
				if r.Members[seat].Forgotten = m.Node == victim.ID; m.For == victim.ID {
					r.Members[seat].For = ""
				}
			}
		}
	}
}

func (d *drawn) mend(which func(placement.Node) bool) {
	for i := range d.Nodes {
		if n := &d.Nodes[i]; which(n.Node) && !n.Forgotten {
			n.Live, n.Quiet, n.Stopped, n.Health, n.Evicted, n.EvictedFor = true, 0, false, health.OK, false, 0
			n.Returned, d.givenUp[n.ID] = n.Returned || d.givenUp[n.ID], false
		}
	}
}

// pass lets some time go by, in steps that double, with a plan after each.
func (d *drawn) pass(left time.Duration) {
	for step := policy.StandInAfter; left > 0; left, step = left-step, 2*step {
		for i := range d.Nodes {
			if n := &d.Nodes[i]; !n.Live {
				n.Quiet += step
			} else if n.Evicted {
				n.EvictedFor += step
			}
		}
		d.round()
	}
}

func (d *drawn) rest() {
	for range 300 {
		if limit := d.limit; d.round()+d.round() == 0 && limit == d.limit {
			return
		}
	}
	require.FailNow(d.t, "the plans never end")
}

// describe returns the nodes as the planners see them.
func (d *drawn) describe() (nodes []placement.Node) {
	holds := map[quorum.NodeID]bool{}
	for _, r := range d.Shards {
		for _, m := range r.Members {
			holds[m.Node], holds[m.For] = true, true
		}
	}
	for _, s := range d.Shelves {
		holds[s.Keepers[0]], holds[s.Keepers[1]], holds[s.Keepers[2]] = true, true, true
	}
	for _, n := range d.Nodes {
		n.Role, n.Patience, n.Vacated = d.asked[n.ID], 0, !holds[n.ID]
		nodes = append(nodes, n.Node)
	}
	placement.Cast(nodes)
	d.absences.Time(nodes, policy)
	placement.Recast(nodes)
	for i, n := range nodes {
		d.Nodes[i].Node = n
	}
	return nodes
}

// round takes the steps of one plan of each kind, and returns how many there were.
func (d *drawn) round() int {
	d.finish()
	seats := placement.Fleet{Nodes: d.describe(), Rested: time.Hour, Stalled: time.Hour, Window: placement.MaxWindow, Arrivals: placement.MaxWindow}
	for _, r := range d.Shards {
		load := placement.Load{Bytes: d.bytes(r.Keys), Watched: placement.SteadySpan}
		seats.Shards = append(seats.Shards, placement.Shard{Record: r, Age: time.Hour, Proven: [3]bool{true, true, true}, Load: load})
	}
	rule := placement.RuleFor(seats.Nodes, policy)
	steps, _ := placement.Plan(seats, policy)
	steps = slices.DeleteFunc(steps, func(s placement.Step) bool { return s.Action == placement.Split || s.Action == placement.Join })
	for _, step := range steps {
		before := step.Shard.Voters()
		require.True(d.t, rule.AllowsStep(step), "control would refuse %+v", step)
		takeSeat(step)
		d.requireAsApart(before, step.Shard.Voters(), step.Why, true)
	}
	plan := d.plan()
	for _, step := range plan.Steps {
		require.True(d.t, rule.AllowsShelves(step.Old, step.New), "control would refuse a step because %s", step.Why)
		for _, old := range step.Old {
			d.requireAsApart(old.Keepers[:], step.New[len(step.New)-1].Keepers[:], step.Why, false)
		}
		d.givenUp[step.GivesUp] = true
	}
	return len(steps) + len(plan.Steps)
}

func takeSeat(step placement.Step) {
	r, move := step.Shard, step.Move
	if step.Action == placement.Keep {
		r.Member(move.Joining).For = ""
		return
	}
	seat := r.Member(move.Leaving)
	*seat = quorum.Member{Node: move.Joining, For: move.For}
	for i := range r.Members {
		if m := &r.Members[i]; m.For == move.Joining {
			m.For, seat.For = seat.For, ""
		}
	}
}

// spread counts the machines and the zones of some nodes, up to three.
func (d *drawn) spread(ids ...quorum.NodeID) (machines, zones int) {
	sites, names := map[quorum.Site]bool{}, map[string]bool{}
	for _, id := range ids {
		if id != "" && !d.node(id).Forgotten {
			sites[d.node(id).Site()], names[d.node(id).Zone] = true, true
		}
	}
	return min(len(sites), quorum.Replicas), min(len(names), quorum.Replicas)
}

func (d *drawn) those(test func(placement.Node) bool) (ids []quorum.NodeID) {
	for _, n := range d.Nodes {
		if test(n.Node) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (d *drawn) isUp(id quorum.NodeID) bool {
	return id != "" && d.node(id).Live && d.node(id).Health.Works()
}

func (d *drawn) requireAsApart(before, after []quorum.NodeID, why string, takesWrites bool) {
	gone := slices.DeleteFunc(slices.Clone(before), func(id quorum.NodeID) bool { return slices.Contains(after, id) && id != "" })
	up := slices.DeleteFunc(slices.Clone(before), func(id quorum.NodeID) bool { return !d.isUp(id) })
	hadMachines, hadZones := d.spread(before...)
	machines, zones := d.spread(after...)
	fleetMachines, _ := d.spread(d.those(placement.Node.Serves)...)
	_, fleetZones := d.spread(d.those(func(n placement.Node) bool { return n.HoldsZone(policy) })...)
	if len(up) > 1 || takesWrites {
		require.GreaterOrEqual(d.t, machines, min(hadMachines, fleetMachines), "%v became %v because %s", before, after, why)
	}
	if !slices.ContainsFunc(gone, func(id quorum.NodeID) bool { return !d.isUp(id) }) {
		require.GreaterOrEqual(d.t, zones, min(hadZones, fleetZones), "%v became %v because %s", before, after, why)
	}
}

// improvement returns a node that would put some copies on more machines or zones, or on more working nodes, in the place of one.
func (d *drawn) improvement(copies []quorum.NodeID, place int, candidates []quorum.NodeID) quorum.NodeID {
	hadMachines, hadZones := d.spread(copies...)
	for _, id := range candidates {
		next := slices.Clone(copies)
		next[place] = id
		machines, zones := d.spread(next...)
		gain := cmp.Or(machines-hadMachines, zones-hadZones)
		if !slices.Contains(copies, id) && (gain > 0 && machines == quorum.Replicas || gain == 0 && machines == quorum.Replicas && !d.isUp(copies[place])) {
			return id
		}
	}
	return ""
}

// requireNothingLeftUndone looks at each copy whose two partners work. Roles are no excuse once the nodes that had the job are given up.
func (d *drawn) requireNothingLeftUndone() {
	braked := placement.Braked(d.describe(), policy)
	partnersWork := func(copies []quorum.NodeID, place int) bool {
		return !slices.ContainsFunc(copies, func(id quorum.NodeID) bool { return id != copies[place] && (id == "" || !d.node(id).Works()) })
	}
	candidates := func(other quorum.Role) []quorum.NodeID {
		awaited := d.those(func(n placement.Node) bool {
			return d.asked[n.ID] != other && n.Serves() && !n.Works() && (braked || !n.IsGivenUp(policy))
		})
		return d.those(func(n placement.Node) bool {
			return n.Works() && n.Serves() && (n.Role != other || len(awaited) == 0 && !braked)
		})
	}
	members, keepers := candidates(quorum.KeeperOnly), candidates(quorum.MemberOnly)
	for _, r := range d.Shards {
		for seat, m := range r.Members {
			due := m.For != "" || !d.isUp(m.Node) || !braked && slices.Equal(r.Owners(), r.Voters())
			if due && partnersWork(r.Voters(), seat) {
				require.Empty(d.t, d.improvement(r.Voters(), seat, members), "for seat %d of %+v", seat, r.Members)
			}
		}
	}
	holders, zones := d.those(func(n placement.Node) bool { return n.AsKeeper().HoldsZone(policy) }), map[quorum.NodeID]string{}
	for _, n := range d.Nodes {
		zones[n.ID] = n.Zone
	}
	checked := map[[quorum.Replicas]quorum.NodeID]bool{}
	for _, s := range d.Shelves {
		if checked[s.Keepers] {
			continue
		}
		checked[s.Keepers] = true
		for place, id := range s.Keepers {
			due := id == "" || !braked && (d.node(id).Works() || !d.isUp(id) && !d.node(id).HoldsZone(policy))
			if !due || !partnersWork(s.Keepers[:], place) {
				continue
			}
			// History waits for a zone that is away.
			taken := []string{zones[s.Keepers[(place+1)%quorum.Replicas]], zones[s.Keepers[(place+2)%quorum.Replicas]]}
			isTaken := func(id quorum.NodeID) bool { return slices.Contains(taken, zones[id]) }
			apart := keepers
			if slices.ContainsFunc(holders, func(id quorum.NodeID) bool { return !isTaken(id) }) {
				apart = slices.DeleteFunc(slices.Clone(keepers), isTaken)
			}
			require.Empty(d.t, d.improvement(s.Keepers[:], place, apart), "for place %d of %v", place, s.Keepers)
		}
	}
}
