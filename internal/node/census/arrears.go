package census

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A refill is looked at after pauses that grow from firstRefillPause to lastRefillPause.
	firstRefillPause, lastRefillPause = 10 * time.Millisecond, time.Second
	// refillPausePerNode, times the nodes, takes the place of lastRefillPause in a large fleet, since each look asks them all.
	refillPausePerNode = 20 * time.Millisecond
	// fetchingPauses is for how many of the longest pauses a node that is fetching does not look. It would only slow its sources.
	fetchingPauses = 5
	// absencePatience is how long a refill waits for a node that is away.
	absencePatience = 15 * time.Second
)

// arrears follows, from census to census, the writes that were short of a copy when their shard was
// first counted. Later writes never enter it, so it comes to an end however many of those there are.
type arrears struct {
	// uncounted is the keys whose shards have yet to be counted.
	uncounted extent.Ranges
	// deferred is the keys that are not looked at until nothing else is left.
	deferred extent.Ranges
	owed     extent.ByDay
	// brought is what the waiting node holds. An old disk may have brought it, so it is no hole whatever the members say.
	brought extent.ByDay
	// lenient takes a shard that has too few members to count its rows for what they know.
	lenient bool
}

// ownKeysFirst returns arrears on keys that begin with a node's own shards and shelves, which is where its wait goes. If every look
// had all shards counted, a wiped zone would keep the fleet busy with that. The rest is still counted, since an old control's records may leave it out.
func ownKeysFirst(keys extent.Ranges, shards quorum.Table, shelves quorum.Shelves) arrears {
	ranges := slices.Clone(shelves.Keys())
	for _, r := range shards {
		ranges = append(ranges, r.Keys)
	}
	own := extent.RangesOf(ranges...)
	return arrears{uncounted: keys.Intersect(own), deferred: keys.Subtract(own)}
}

// isSettled reports whether nothing is left. It takes up the deferred keys if they are all that is.
func (a *arrears) isSettled() bool {
	if len(a.keys()) == 0 {
		a.uncounted, a.deferred = a.deferred, nil
	}
	return len(a.keys()) == 0
}

// keys returns where anything is left, but for what is deferred.
func (a *arrears) keys() extent.Ranges { return a.uncounted.Union(a.owed.Keys()) }

// note takes in a census of the shards on a.keys. shortIn returns the writes of one that lack a copy, if that is known.
func (a *arrears) note(c *Census, shortIn func(*quorum.Record) (extent.ByDay, bool)) {
	var counted []extent.Range
	var owed []extent.ByDay
	for _, r := range c.Table {
		if writes, ok := shortIn(r); ok {
			counted, owed = append(counted, r.Keys), append(owed, writes)
		}
	}
	keys, short := extent.RangesOf(counted...), extent.UnionByDay(owed...)
	unseen := a.owed.ClipTo(extent.Ranges{extent.All}.Subtract(keys))
	a.owed = extent.UnionByDay(unseen, a.owed.Intersect(short), short.ClipTo(a.uncounted))
	a.uncounted = a.uncounted.Subtract(keys)
}

// noteOwed is note for a census that has itemized the shards.
func (a *arrears) noteOwed(c *Census) {
	a.note(c, func(r *quorum.Record) (extent.ByDay, bool) { return c.owedIn(r, a.brought, a.lenient) })
}

// owedIn returns the writes of a shard that are short of a copy which can be made, unless that is not known.
// Members share the counting, so it takes the word of each that answered the roll call.
func (c *Census) owedIn(r *quorum.Record, brought extent.ByDay, lenient bool) (owed extent.ByDay, known bool) {
	if c.CopiesOf(r).Three {
		return nil, true
	}
	var holes extent.ByDay
	for _, m := range r.Members {
		switch seat := c.Seat(m.Node, r); {
		case m.Forgotten || !slices.Contains(c.present, m.Node):
		case seat == nil || seat.Record.Epoch != r.Epoch || seat.Copies == repair.Uncounted && !lenient:
			return nil, false
		default:
			owed, known = extent.UnionByDay(owed, seat.Owed), true
			for _, h := range seat.Holes {
				holes = extent.UnionByDay(holes, extent.ByDay{{Day: h.Day, Extent: h.Extent}})
			}
		}
	}
	return owed.Subtract(holes.Subtract(brought)), known || lenient
}

// away returns the nodes whose copies do not count, and those that have a stand-in.
func (c *Census) away() []quorum.NodeID {
	nodes := slices.Clone(c.Unwell)
	for _, w := range c.Nodes {
		if !slices.Contains(c.present, w.ID) {
			nodes = append(nodes, w.ID)
		}
	}
	for _, r := range c.Table {
		for _, m := range r.Members {
			if m.For != "" {
				nodes = append(nodes, m.For)
			}
		}
	}
	return nodes
}

// absences has the uptime since which each node has been away at every look.
type absences map[quorum.NodeID]time.Duration

func (old absences) next(away []quorum.NodeID, now time.Duration) absences {
	next := make(absences, len(away))
	for _, id := range away {
		next[id] = cmp.Or(old[id], now)
	}
	return next
}

// givenUp returns the nodes that are not waited for: those that have been away for longer than a restart takes.
func (t *Taker) givenUp(since absences) (nodes []quorum.NodeID) {
	now := t.cfg.Runtime.Uptime()
	for _, id := range slices.Sorted(maps.Keys(since)) {
		if id != t.cfg.View.Self() && now-since[id] >= absencePatience {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// AwaitRestored returns once the rows on keys that were saved before the call have three copies again, after this
// node has lost its own. Until then, losing another disk could take their last. It does not wait for holes, nor for
// rows whose missing copy is on a node that stays away, and returns the nodes that were away. It fails only if ctx ends.
// A disk that is only unchecked waits for its own share of them.
func (t *Taker) AwaitRestored(ctx context.Context, keys extent.Ranges, unchecked *member.Unchecked) (away []quorum.NodeID, err error) {
	rt, self, left := t.cfg.Runtime, t.cfg.View.Self(), ownKeysFirst(keys, t.cfg.View.Mine(), t.cfg.View.MyShelves())
	defer t.Spares.wants.Store(nil)
	traceless := slices.ContainsFunc(t.cfg.View.Roster(), func(n quorum.Node) bool { return n.ID == self && n.Reuses > 0 })
	var since absences
	began := rt.Uptime()
	t.cfg.Fetcher.AwaitRepairs(ctx)
	for pause, looked := firstRefillPause, rt.Uptime(); ; {
		longest := max(lastRefillPause, refillPausePerNode*time.Duration(len(t.cfg.View.Roster())))
		if !t.cfg.Fetcher.Fetching() || rt.Uptime()-looked >= fetchingPauses*longest {
			left.lenient = unchecked != nil && rt.Uptime()-began >= absencePatience
			asked := rt.Uptime()
			c := t.countCopies(ctx, repair.Terms{
				Keys: left.keys(), Itemize: true, Loser: self, Traceless: traceless, GivenUp: t.givenUp(since), OnlyAtHand: unchecked != nil,
			})
			looked = rt.Uptime()
			since = since.next(c.away(), looked)
			// If this node counted as away, its own shortage would be excused.
			if slices.Contains(c.present, self) && !slices.Contains(c.Unwell, self) {
				left.brought = t.cfg.Store.Held(extent.All, extent.MinDay, extent.MaxDay)
				before := left
				if left.noteOwed(c); !slices.Equal(left.uncounted, before.uncounted) || len(before.owed.Subtract(left.owed)) > 0 {
					away = phrase.SortedSet(append(away, c.away()...))
				}
				if unchecked != nil {
					left.owed = t.ownShare(left.owed, c, unchecked)
				}
				t.wantSpares(c, left.owed)
			}
			if len(left.keys()) == 0 {
				pause = firstRefillPause // the deferred keys are most likely in order
			}
			if left.isSettled() {
				return away, nil
			}
			if rest := c.restOfRefill(looked - asked); rest > 0 {
				sched.Sleep(ctx, rt, sched.Jitter(rt, rest))
			}
		}
		if !sched.Sleep(ctx, rt, pause) {
			return nil, ctx.Err()
		}
		pause = min(pause+pause/4, longest)
	}
}

// Writes that are short of a copy have copyPatience to get it, and are looked at after pauses that double from firstCopyLook to lastCopyLook.
const copyPatience, firstCopyLook, lastCopyLook = 10 * time.Second, 50 * time.Millisecond, time.Second

// LastingShortages returns a census, the keys whose copies could not be counted, and those where writes lack one.
// Under ingest some write is always on its way, so only those count that are short of a copy at every look.
func (t *Taker) LastingShortages(ctx context.Context) (c *Census, uncounted, owed extent.Ranges) {
	rt, all := t.cfg.Runtime, extent.Ranges{extent.All}
	left, deadline := arrears{uncounted: all}, rt.Uptime()+copyPatience
	var pause sched.Backoff
	for {
		c := t.countCopies(ctx, repair.Terms{Keys: all, Itemize: true})
		if left.noteOwed(c); len(left.keys()) == 0 || rt.Uptime() >= deadline || !sched.Sleep(ctx, rt, pause.Next(firstCopyLook, lastCopyLook)) {
			return c, left.uncounted, left.owed.Keys()
		}
	}
}

// When a whole site restarts with an empty control, any disk may be an old copy. If each node waited for all
// rows, one old disk or one dead node would leave none ready. So each waits for those that it may have lost itself.

// ownShare returns those of some writes that the node lacks, and would have had on a disk that is not old.
// Its disk has handed over the closed writes that it knew, unless it keeps them.
func (t *Taker) ownShare(writes extent.ByDay, c *Census, disk *member.Unchecked) extent.ByDay {
	self, pastDays := t.cfg.View.Self(), t.cfg.View.PastDays()
	var shards, shelves []extent.Range
	for _, r := range c.Table {
		if r.Involves(self) {
			shards = append(shards, r.Keys)
		}
	}
	for _, shelf := range t.cfg.View.MyShelves() {
		shelves = append(shelves, shelf.Keys)
	}
	taken := writes.ClipTo(extent.RangesOf(shards...))
	own := extent.UnionByDay(taken.Since(pastDays.Open), taken.Subtract(disk.Known), writes.Before(pastDays.Open).ClipTo(extent.RangesOf(shelves...)))
	return own.Subtract(t.cfg.Store.Held(extent.All, extent.MinDay, extent.MaxDay))
}
