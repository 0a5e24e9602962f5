package repair

import (
	"context"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The short way to check a shard in which nothing is amiss, with no call between its members. Each tells the node that
// takes the census what it knows (Glances). That node joins the three accounts (Agree), and each member then looks
// whether it has all of it (inOrder). Only a shard that fails any of these steps gets a full Check.

// Glance is what a proven member, or a follower that keeps up, knows of one shard.
type Glance struct {
	_     struct{} `cbor:",toarray"`
	Shard quorum.Ref
	// Open is what it knows of the open days. Closed is a digest of which days are closed, and of what it knows of them.
	Open   extent.ByDay
	Closed uint64
}

// openOnly is the Closed of a stand-in or a follower, which leave the closed days to the other two members.
const openOnly = math.MaxUint64

// pastCovered has the shards whose known writes on days were all held here or in a sighting. It does not change once it is stored.
type pastCovered struct {
	days    []store.Cell
	byShard map[extent.Range]*sighting
}

// unchangedDays gives, for each of now, its place in before if it is the same there, and otherwise -1.
func unchangedDays(before, now []store.Cell) []int {
	places := make([]int, len(now))
	for i, day := range now {
		at, found := slices.BinarySearchFunc(before, day.Day, compareDay)
		if !found || !before[at].Known.Extent.Equal(day.Known.Extent) || !before[at].Held.Equal(day.Held) {
			at = -1
		}
		places[i] = at
	}
	return places
}

// retained returns the closed days that are kept, and the open ones, unclipped.
func (r *Repairer) retained(pastDays quorum.PastDays) (closed, open []store.Cell) {
	days := r.store.Days(extent.All, r.view.PurgeLine(), extent.MaxDay)
	open = since(days, pastDays.Open)
	return days[:len(days)-len(open)], open
}

// quiet reports whether a record has three members of long standing, and nobody else.
func quiet(rec *quorum.Record) bool {
	return rec.Move == nil && len(rec.Former)+len(rec.Doubts) == 0
}

// glancesAt reports whether this node would have a shard checked the short way.
func (r *Repairer) glancesAt(rec *quorum.Record) bool {
	switch {
	case quiet(rec):
		return r.view.Proven(rec)
	case rec.Move != nil || len(rec.Doubts)+len(rec.Losses) > 0:
		return false
	}
	return r.keepsUp(rec) || r.view.Proven(rec) && r.hasAllOfFormer(rec)
}

// hasAllOfFormer reports whether this node has all that those who have left a shard for good were seen to hold at its epoch.
func (r *Repairer) hasAllOfFormer(rec *quorum.Record) bool {
	r.mu.Lock()
	copies := r.copies(rec)
	r.mu.Unlock()
	lacks := func(c store.Cell) bool { return !c.Held.IsEmpty() && !r.stillUnheld(c.Day, c.Held).IsEmpty() }
	return !slices.ContainsFunc(rec.Former, func(n quorum.NodeID) bool {
		return !rec.Awaits(n) && !slices.ContainsFunc(copies, func(c copyOf) bool {
			return c.node == n && c.record == rec && c.reliance == present && !slices.ContainsFunc(since(c.cells, c.open), lacks)
		})
	})
}

// isGuest reports whether a node that has a shard's open days is its stand-in or its follower.
func isGuest(rec *quorum.Record, node quorum.NodeID) bool {
	seat := rec.Member(node)
	return seat == nil || rec.MayFollow(seat.For)
}

// Glances describes the shards that this node would have checked the short way.
func (r *Repairer) Glances() []Glance {
	// The proof is taken before the store is read, so that the answer has all that it rests on.
	records := slices.DeleteFunc(r.view.Mine(), func(rec *quorum.Record) bool { return !r.glancesAt(rec) })
	pastDays := r.view.PastDays()
	purgeLine := r.view.PurgeLine()
	closed, open := r.closedDays(purgeLine, pastDays.Open), r.store.Days(extent.All, max(purgeLine, pastDays.Open), extent.MaxDay)

	glances := make([]Glance, len(records))
	for i, rec := range records {
		sched.Yield(r.rt)
		if glances[i] = (Glance{Shard: rec.Ref(), Closed: openOnly}); !isGuest(rec, r.view.Self()) {
			glances[i].Closed = uint64(pastDays.Open) + r.summarizeClosed(closed, rec.Keys).sum
		}
		for _, day := range open {
			glances[i].Open = glances[i].Open.With(day.Day, day.Known.Extent.Clip(rec.Keys))
		}
	}
	return glances
}

// Agree joins the glances of some nodes. For each node it returns the shards whose three members
// are at one epoch and know the same closed writes, with all that any of them knows of the open days.
// A stand-in and its follower together take the place of one member.
func Agree(byNode [][]Glance) [][]Glance {
	type agreement struct {
		Glance
		members, guests int
	}
	shards := map[quorum.Ref]*agreement{}
	for _, glances := range byNode {
		for _, g := range glances {
			a := shards[g.Shard]
			if a == nil {
				a = &agreement{Glance: g}
				shards[g.Shard] = a
			} else {
				a.Open = extent.UnionByDay(a.Open, g.Open)
			}
			if g.Closed == openOnly {
				a.guests++
			} else if a.members == 0 || a.Closed == g.Closed {
				a.Closed, a.members = g.Closed, a.members+1
			}
		}
	}
	agreed := make([][]Glance, len(byNode))
	for i, glances := range byNode {
		for _, g := range glances {
			if a := shards[g.Shard]; a.members+a.guests/2 == quorum.Replicas && a.guests <= 2 {
				agreed[i] = append(agreed[i], a.Glance)
			}
		}
	}
	return agreed
}

// inOrder returns the agreed shards of which this node holds every write that a member knew, or has seen it on three keepers.
// One with an accepted loss is not among them, since some holder may have those writes again.
func (r *Repairer) inOrder(t *Terms) map[quorum.Ref]bool {
	if len(t.Agreed) == 0 {
		return nil
	}
	pastDays, table := r.view.PastDays(), r.view.Table()
	closed, open := r.retained(pastDays)
	last := r.covered.Load()
	if last == nil {
		last = &pastCovered{}
	}
	unchanged, next := unchangedDays(last.days, closed), &pastCovered{closed, map[extent.Range]*sighting{}}

	shards := map[quorum.Ref]bool{}
	for _, g := range t.Agreed {
		sched.Yield(r.rt)
		rec, err := table.Match(g.Shard)
		if err != nil || !r.view.Proven(rec) {
			continue
		}
		followed := r.followed(t, rec)
		if !followed && (hasGuest(rec) || !r.sound(t, rec.Voters())) || !quiet(rec) && !t.routine() {
			continue
		}
		if isGuest(rec, r.view.Self()) {
			shards[g.Shard] = true // no copy of a stand-in's is counted on
			continue
		}
		seen := r.fullSighting(t, pastDays, rec)
		covered := seen != nil
		for d := 0; d < len(closed) && covered; d++ {
			if day := closed[d]; unchanged[d] < 0 || last.byShard[rec.Keys] != seen {
				known := day.Known.Extent.Clip(rec.Keys)
				kept := seen.kept.On(day.Day)
				covered = kept.Contains(known) || !followed && day.Held.Contains(known.Subtract(kept))
			}
		}
		if !covered {
			continue
		}
		next.byShard[rec.Keys] = seen
		shards[g.Shard] = !slices.ContainsFunc(g.Open, func(d extent.DayExtent) bool {
			return !store.CellOn(open, d.Day).Held.Contains(d.Extent)
		})
	}
	r.covered.Store(next)
	return shards
}

func hasGuest(rec *quorum.Record) bool {
	return slices.ContainsFunc(rec.Voters(), func(n quorum.NodeID) bool { return isGuest(rec, n) })
}

// lastingMembers returns the voters that are no stand-ins.
func lastingMembers(rec *quorum.Record) []quorum.NodeID {
	return slices.DeleteFunc(rec.Voters(), func(n quorum.NodeID) bool { return rec.Member(n).For != "" })
}

// followed reports whether a shard's follower has said that it keeps up, and its copy would be the third that counts.
func (r *Repairer) followed(t *Terms, rec *quorum.Record) bool {
	return t.routine() && len(lastingMembers(rec)) == 2 && hasGuest(rec) && t.agreed(rec) != nil && r.sound(t, rec.Owners())
}

// agreed returns the joint glance at a shard, or nil.
func (t *Terms) agreed(rec *quorum.Record) *Glance {
	if i := slices.IndexFunc(t.Agreed, func(g Glance) bool { return g.Shard == rec.Ref() }); i >= 0 {
		return &t.Agreed[i]
	}
	return nil
}

// checkFollowed gives this node's word on the shards that it follows: whether it has, or has in a moment, all that their members knew.
func (r *Repairer) checkFollowed(ctx context.Context, t *Terms, shards []ShardStatus) {
	var followed []*ShardStatus
	var due []extent.ByDay
	for i, s := range shards {
		if s.Record.MayFollow(r.view.Self()) && r.followed(t, s.Record) {
			followed, due = append(followed, &shards[i]), append(due, slices.Clone(t.agreed(s.Record).Open))
		}
	}
	ctx, cancel := r.rt.WithTimeout(ctx, deliveryWait)
	defer cancel()
	r.awaitHeld(ctx, due)
	for i, status := range followed {
		if !slices.ContainsFunc(due[i], func(d extent.DayExtent) bool { return !d.Extent.IsEmpty() }) {
			status.Copies = Followed
		}
	}
}

// fullSighting returns what is remembered of a shard's closed days, if all of it still holds, and otherwise nil.
func (r *Repairer) fullSighting(t *Terms, pastDays quorum.PastDays, rec *quorum.Record) *sighting {
	seen := r.sightings.of(rec)
	if seen == nil || r.view.PurgeLine() >= pastDays.Open {
		return seen
	}
	pieces := keep.Pieces(pastDays, rec, extent.MinDay)
	if slices.ContainsFunc(pieces, func(p keep.Piece) bool { return !r.stillKept(t, seen.pieces[p.Keys]) }) {
		return nil
	}
	return seen
}
