package keep

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// askTimeout is how long a node may take to begin its answer, or pause in it, before it counts as silent.
	askTimeout = 3 * time.Second
	// stragglerWait is how long the first answers about a shelf wait for the others. Without
	// those, rows that have three copies would seem to have one, and be fetched as urgent.
	stragglerWait = 200 * time.Millisecond
	// maxCalls is how many nodes are asked at once. A keeper in a large fleet has hundreds of partners.
	maxCalls = 48
	// retoldGap is the least time between rounds of questions that are set off by telling a keeper what it knows.
	retoldGap = 500 * time.Millisecond
	// A round of questions on 90 days takes some milliseconds, and a hand-over unsettles hundreds of shelves at once.
	// So each shelf's round earns the node a rest, of at most 1/maxRestShare of the sync interval, and those
	// that come due meanwhile share their calls. Without news, a shelf waits as long as a round of all would earn, twice.
	restPerShelf, maxRestShare = 20 * time.Millisecond, 3
)

// inventoryMethod asks a node what it holds of the closed days of some shelves.
var inventoryMethod = rpc.NewMethod[inventoryRequest, inventoryReply]("keep.inventory").UntilSilentFor(askTimeout)

type inventoryRequest struct {
	// From is the first day to describe, and Open the first not to.
	From      extent.Day `cbor:"1,keyasint"`
	Open      extent.Day `cbor:"2,keyasint"`
	Questions []question `cbor:"3,keyasint"`
	// Backfilling says that the asker is taking many late rows, so it is no news that keepers lack some.
	Backfilling bool `cbor:"4,keyasint,omitempty"`
	// Stamp is the asker's. If it has changed, the asker may have lost rows.
	Stamp uint64 `cbor:"5,keyasint"`
	// Sized lists, by index, the questions whose answers are to have Sizes.
	Sized []int `cbor:"6,keyasint,omitempty"`
}

type question struct {
	_     struct{} `cbor:",toarray"`
	Shelf *quorum.Shelf
	// Guess is the digest of what the asker expects to hear. If it is right, no extents are sent.
	Guess extent.Digest
	// Lacking tells a keeper that the asker holds or knows of rows which it seems to lack.
	Lacking bool
	// Own is the digest of what the asker holds, if it is a keeper with nothing to fetch and the node asked is none.
	// That is how members hear of rows that have reached the keepers from elsewhere.
	Own extent.Digest
}

type inventoryReply struct {
	// Open is the node's own, after it has adopted the asker's. If they differ, nothing is answered.
	Open    extent.Day  `cbor:"1,keyasint"`
	Answers []inventory `cbor:"2,keyasint"`
	// Backfilling says that the node is taking many late rows.
	Backfilling bool `cbor:"3,keyasint,omitempty"`
	// Stamp is the node's, from before it looked at what it holds.
	Stamp uint64 `cbor:"4,keyasint"`
	// InFlight is the ids on these shelves that the node may yet deliver to another member.
	InFlight extent.IDs `cbor:"5,keyasint,omitzero"`
}

// inventory answers one question: with newer shelves, as guessed, or with what the node holds.
type inventory struct {
	Newer   quorum.Shelves `cbor:"1,keyasint,omitempty"`
	Guessed bool           `cbor:"2,keyasint,omitempty"`
	Held    extent.ByDay   `cbor:"3,keyasint,omitempty"`
	// Unflushed is sent only by a member of a shard on these keys.
	Unflushed extent.ByDay `cbor:"4,keyasint,omitempty"`
	Sizes     []daySize    `cbor:"5,keyasint,omitempty"`
}

// query is a question before it is sent.
type query struct {
	heard
	// lacking and telling say whether to set Lacking and Own.
	lacking, telling bool
}

// dispatch sends the questions that are due, in one call to each node. It returns the uptime at which more will be.
func (k *Keeper) dispatch(ctx context.Context, tasks *sched.Group) (next time.Duration) {
	now, self, shards := k.rt.Uptime(), k.View.Self(), k.View.Table()
	calls := map[quorum.NodeID][]query{}
	next = never
	k.mu.Lock()
	restTill, room := k.restTill, maxCalls
	for _, c := range k.calling {
		if !c.silent {
			room--
		}
	}
	for _, s := range k.shelves {
		// Only a keeper's first round at a version cuts the rest short: it may have a lost disk to rebuild.
		if s.askAt <= now && (s.askedAt == s.Version || !s.Keeps(self)) {
			s.askAt = max(s.askAt, restTill)
		}
		if s.askAt <= now {
			k.restTill = min(max(k.restTill, now)+restPerShelf, now+k.SyncInterval/maxRestShare)
			s.askedAt = s.Version
			if s.everyone {
				s.toAsk, s.everyone = include(s.toAsk, s.respondents(self, shards)...), false
			}
			s.due, s.toAsk = include(s.due, s.toAsk...), nil
			s.askAt, s.lastAsked, s.pause = never, now, min(2*s.pause, k.SyncInterval)
		}
		// A node that cannot be called now is asked when a call ends, which wakes this loop.
		s.due = slices.DeleteFunc(s.due, func(node quorum.NodeID) bool {
			_, begins := calls[node]
			begins = begins || (k.calling[node] == nil && len(calls) < room)
			if begins {
				telling := s.Keeps(self) && !s.Keeps(node) && !s.wanting()
				calls[node] = append(calls[node], query{s.heard, slices.Contains(s.lacking, node), telling})
				s.asking, s.lastAsked = append(s.asking, node), now
			}
			return begins
		})
		for _, node := range s.due {
			if last := s.of(node); k.calling[node] != nil && k.calling[node].silent && !last.failing {
				last.failing = true
				s.file(now, last)
			}
		}
		next = min(next, s.askAt, s.examineAt)
	}
	begun := map[quorum.NodeID]*call{}
	for node := range calls {
		begun[node] = &call{heard: sched.NewSignal()}
	}
	maps.Copy(k.calling, begun)
	k.mu.Unlock()
	for _, node := range slices.Sorted(maps.Keys(calls)) {
		tasks.Go(func() { k.converse(ctx, node, begun[node], calls[node]) })
	}
	return next
}

// respondents returns whom to ask about a shelf. Only keepers fetch (rule H3), so only
// they ask every holder, and those that have spoken up without being listed.
func (h heard) respondents(self quorum.NodeID, shards quorum.Table) []quorum.NodeID {
	if !h.Keeps(self) {
		return h.Owners()
	}
	nodes := holdersOf(h.Shelf, shards)
	for _, a := range h.answers {
		if len(a.held) > 0 && !a.failing {
			nodes = include(nodes, a.node)
		}
	}
	return exclude(nodes, self)
}

// holdersOf returns every node that the records name as a holder of a shelf's closed days.
func holdersOf(s *quorum.Shelf, shards quorum.Table) []quorum.NodeID {
	nodes := s.Holders()
	for _, rec := range shards.Overlapping(s.Keys) {
		nodes = include(nodes, rec.Holders()...)
	}
	return nodes
}

// ask returns a node's answer to each query. It is marked as failing if the call
// failed, or if the two nodes were not at one version (rule H6).
func (k *Keeper) ask(ctx context.Context, node quorum.NodeID, queries []query) ([]answer, error) {
	pastDays, asked := k.View.PastDays(), k.rt.Uptime()
	req := &inventoryRequest{From: k.View.PurgeLine(), Open: pastDays.Open, Backfilling: k.backfilling(pastDays), Stamp: k.Stamp()}
	answers, guesses := make([]answer, len(queries)), make([]extent.ByDay, len(queries))
	for i, q := range queries {
		sched.Yield(k.rt)
		answers[i] = q.of(node)
		guesses[i] = k.guess(pastDays, q.Shelf, answers[i]).Since(req.From)
		next := question{Shelf: q.Shelf, Guess: guesses[i].Digest(), Lacking: q.lacking}
		if q.telling {
			next.Own = k.held(pastDays, q.Keys).Digest()
		}
		if q.Keeps(k.View.Self()) && (q.wanting() || answers[i].version != q.Version || answers[i].open != req.Open) {
			req.Sized = append(req.Sized, i)
		}
		req.Questions = append(req.Questions, next)
		answers[i].failing = true
	}
	reply, err := inventoryMethod.Call(ctx, k.Endpoint, k.View.Addr(node), req)
	if err != nil {
		return answers, err
	}
	if reply.Open != req.Open || len(reply.Answers) != len(queries) {
		k.View.AdoptPastDays(reply.Open)
		return answers, nil
	}
	for i, got := range reply.Answers {
		if len(got.Newer) > 0 {
			k.View.AdoptPastDays(reply.Open, got.Newer...)
			continue
		}
		if got.Guessed {
			got.Held = guesses[i]
		}
		answers[i] = answer{
			node: node, held: got.Held, unflushed: got.Unflushed, newest: got.Unflushed.Subtract(answers[i].held),
			backfilling: reply.Backfilling && len(got.Unflushed) > 0, version: queries[i].Version, open: req.Open, asked: asked,
			stamp: reply.Stamp, inFlight: reply.InFlight, sizes: got.Sizes,
		}
	}
	return answers, nil
}

// guess returns what a node probably holds: what it said last, or else, if it is a keeper, all that this node knows.
func (k *Keeper) guess(pastDays quorum.PastDays, s *quorum.Shelf, last answer) extent.ByDay {
	if last.version == 0 && s.Keeps(last.node) {
		return k.Store.Known(s.Keys, k.View.PurgeLine(), pastDays.Open-1)
	}
	return last.held
}

// file keeps a node's answers, and has their shelves examined.
func (k *Keeper) file(queries []query, answers []answer) {
	now := k.rt.Uptime()
	for i, q := range queries {
		k.update(q.Keys, func(s *shelf) { s.file(now, answers[i]) })
	}
}

func (k *Keeper) serveInventory(ctx context.Context, req *inventoryRequest) (*inventoryReply, error) {
	shelves := make([]*quorum.Shelf, len(req.Questions))
	for i, q := range req.Questions {
		if shelves[i] = q.Shelf; q.Shelf == nil {
			return nil, fmt.Errorf("question %d names no shelf", i)
		}
	}
	if err := k.catchUp(ctx, req.Open, shelves); err != nil {
		return nil, err
	}
	reply := &inventoryReply{Answers: make([]inventory, len(req.Questions)), Backfilling: k.Store.Backfilling(req.Open), Stamp: k.Stamp()}
	seats := k.seatedKeys()
	var late []extent.Range
	for i, q := range req.Questions {
		sched.Yield(k.rt)
		held := k.Store.Held(q.Shelf.Keys, req.From, req.Open-1)
		if held.Digest() == q.Guess {
			reply.Answers[i].Guessed = true
		} else {
			reply.Answers[i].Held = held
		}
		if slices.Contains(req.Sized, i) {
			reply.Answers[i].Sizes = k.sizesOf(q.Shelf.Keys, held)
		}
		if len(held) > 0 && seats.Overlaps(q.Shelf.Keys) {
			reply.Answers[i].Unflushed = k.Store.Unflushed(q.Shelf.Keys, req.Open)
		}
		if len(reply.Answers[i].Unflushed) > 0 {
			late = append(late, q.Shelf.Keys)
		}
	}
	reply.InFlight = k.sending(extent.RangesOf(late...))
	// The versions are read last: a newer one may have let this node delete what it has just described.
	pastDays := k.View.PastDays()
	reply.Open = pastDays.Open
	for i, q := range req.Questions {
		if !pastDays.Shelves.Current(q.Shelf) {
			reply.Answers[i] = inventory{Newer: pastDays.Shelves.Overlapping(q.Shelf.Keys)}
		}
	}
	k.noteAsker(rpc.Caller(ctx), req)
	return reply, nil
}

// sending returns the ids on keys that this node may yet deliver to any other member.
func (k *Keeper) sending(keys extent.Ranges) (ids extent.IDs) {
	if len(keys) == 0 {
		return ids
	}
	var peers []quorum.NodeID
	for _, rec := range k.View.Mine() {
		if keys.Overlaps(rec.Keys) {
			peers = include(peers, rec.Voters()...)
		}
	}
	for _, peer := range exclude(peers, k.View.Self()) {
		ids = ids.Union(k.InFlight(peer, keys))
	}
	return ids
}

// catchUp adopts an asker's records, and waits out any deletion that an older version allowed (rule H6).
// Otherwise two nodes could each delete their copy because the other has one. It also waits until
// the records are stored, so that a rebuilt control hears of every keeper that others have relied on.
func (k *Keeper) catchUp(ctx context.Context, open extent.Day, shelves []*quorum.Shelf) error {
	if k.View.AdoptPastDays(open, shelves...); len(k.View.PastDays().Shelves) == 0 {
		return quorum.ErrUnproven
	}
	if err := k.deleting.Acquire(ctx); err != nil {
		return err
	}
	k.deleting.Release()
	return k.View.AwaitShelvesStored(ctx)
}

// noteAsker acts on being told that this node lacks something, on a keeper's news, and on a sign of life from a silent node.
func (k *Keeper) noteAsker(asker quorum.NodeID, req *inventoryRequest) {
	k.noteAlive(asker)
	now, self := k.rt.Uptime(), k.View.Self()
	for _, q := range req.Questions {
		k.update(q.Shelf.Keys, func(s *shelf) {
			told := q.Lacking && s.Keeps(self)
			switch {
			case told && !s.wanting() && !s.waiting:
				s.toAsk = include(s.toAsk, asker)
				s.askEveryone(now)
			case s.Keeps(self) && s.waiting && s.of(asker).stamp != req.Stamp:
				s.askEveryone(now) // the rows that are waited for may have lost a copy, or have a new member that lacks some
			case told && !req.Backfilling:
				// One holder's news, beside the others' old answers, would seem short of a copy.
				s.toAsk = include(s.toAsk, asker)
				s.askEveryoneAfter(now, retoldGap)
			case s.of(asker).failing, q.Own != extent.Digest{} && q.Own != s.of(asker).held.Digest():
				s.askSoon(now, asker)
			default:
				return
			}
			k.wake.Notify()
		})
	}
}

// Resurvey asks the keepers of this node's shelves now, and returns once each has answered or failed to, or ctx ends.
// It waits for one that has never answered, which may only have been asked before it knew of the shelf.
func (k *Keeper) Resurvey(ctx context.Context) {
	began, self := k.rt.Uptime(), k.View.Self()
	k.Survey(extent.Ranges{extent.All})
	stale := func(s *shelf) bool {
		return s.Keeps(self) && slices.ContainsFunc(s.Keepers[:], func(node quorum.NodeID) bool {
			a := s.of(node)
			return node != self && (a.version == 0 || (!a.failing && a.asked < began))
		})
	}
	for len(k.snapshot(extent.All, stale)) > 0 {
		if !sched.Sleep(ctx, k.rt, firstPause) {
			return
		}
	}
}
