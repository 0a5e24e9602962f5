package repair

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// The short way to check a shard in which nothing is amiss, with no call between its members. Each tells the node that
// takes the census what it knows (Glances). That node joins the three accounts (Agree), and each member then looks
// whether it has all of it (inOrder). Only a shard that fails any of these steps gets a full Check.

// Glance is what a proven member knows of one shard.
type Glance struct {
	_     struct{} `cbor:",toarray"`
	Shard quorum.Ref
	// Open is what it knows of the open days. Closed is a digest of which days are closed, and of what it knows of them.
	Open   extent.ByDay
	Closed uint64
}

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
func (r *Repairer) retained(history quorum.History) (closed, open []store.Cell) {
	days := r.store.Days(extent.All, r.view.PurgeLine(), extent.MaxDay)
	open = since(days, history.Open)
	return days[:len(days)-len(open)], open
}

// quiet reports whether a record has three members of long standing, and nobody else.
func quiet(rec *quorum.Record) bool {
	return rec.Move == nil && len(rec.Former)+len(rec.Doubts) == 0
}

// Glances describes the quiet shards in which this node is proven.
func (r *Repairer) Glances() []Glance {
	// The proof is taken before the store is read, so that the answer has all that it rests on.
	records := slices.DeleteFunc(r.view.Mine(), func(rec *quorum.Record) bool { return !quiet(rec) || !r.view.Proven(rec) })
	history := r.view.History()
	purgeLine := r.view.PurgeLine()
	closed, open := r.closedDays(purgeLine, history.Open), r.store.Days(extent.All, max(purgeLine, history.Open), extent.MaxDay)

	glances := make([]Glance, len(records))
	for i, rec := range records {
		glances[i] = Glance{Shard: rec.Ref(), Closed: uint64(history.Open) + r.summarizeClosed(closed, rec.Keys).sum}
		for _, day := range open {
			glances[i].Open = glances[i].Open.With(day.Day, day.Known.Extent.Clip(rec.Keys))
		}
	}
	return glances
}

// Agree joins the glances of some nodes. For each node it returns the shards whose three members
// are at one epoch and know the same closed writes, with all that any of them knows of the open days.
func Agree(byNode [][]Glance) [][]Glance {
	type agreement struct {
		Glance
		members int
	}
	shards := map[quorum.Ref]*agreement{}
	for _, glances := range byNode {
		for _, g := range glances {
			if a := shards[g.Shard]; a == nil {
				shards[g.Shard] = &agreement{g, 1}
			} else if a.Closed == g.Closed {
				a.Open, a.members = extent.UnionByDay(a.Open, g.Open), a.members+1
			}
		}
	}
	agreed := make([][]Glance, len(byNode))
	for i, glances := range byNode {
		for _, g := range glances {
			if a := shards[g.Shard]; a.members == quorum.Replicas {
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
	history, table := r.view.History(), r.view.Table()
	closed, open := r.retained(history)
	last := r.covered.Load()
	if last == nil {
		last = &pastCovered{}
	}
	unchanged, next := unchangedDays(last.days, closed), &pastCovered{closed, map[extent.Range]*sighting{}}

	shards := map[quorum.Ref]bool{}
	for _, g := range t.Agreed {
		rec, err := table.Match(g.Shard)
		if err != nil || !r.view.Proven(rec) || !r.sound(t, rec.Voters()) {
			continue
		}
		seen := r.fullSighting(t, history, rec)
		covered := seen != nil
		for d := 0; d < len(closed) && covered; d++ {
			if day := closed[d]; unchanged[d] < 0 || last.byShard[rec.Keys] != seen {
				known := day.Known.Extent.Clip(rec.Keys)
				kept := seen.kept.On(day.Day)
				covered = kept.Contains(known) || day.Held.Contains(known.Subtract(kept))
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

// fullSighting returns what is remembered of a shard's closed days, if all of it still holds, and otherwise nil.
func (r *Repairer) fullSighting(t *Terms, history quorum.History, rec *quorum.Record) *sighting {
	seen := r.sightings.of(rec)
	if seen == nil || r.view.PurgeLine() >= history.Open {
		return seen
	}
	pieces := keep.Pieces(history, rec, extent.MinDay)
	if slices.ContainsFunc(pieces, func(p keep.Piece) bool { return !r.stillKept(t, seen.pieces[p.Keys]) }) {
		return nil
	}
	return seen
}
