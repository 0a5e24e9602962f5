package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// errSuperseded starts a shard's unread keys afresh, under the newer records.
var errSuperseded = errors.New("the shard has a newer record")

// shardRead is the reading of some keys of one shard, at one epoch.
type shardRead struct {
	*run
	rec *quorum.Record
	// keys have not been delivered yet. want is what must be covered on them.
	keys extent.Ranges
	want extent.ByDay
	poll *poll
	// unvouched is what an answer with a gap also reads, whether or not the members know it.
	unvouched extent.ByDay
	// ahead is the reading of the first page, begun before want was known.
	ahead *fetch
	// recounted says that a read has fallen short, so no replica may pass one on any more.
	recounted bool
	// alone says that the selection has no other shard. Its poll then waits less for any one member.
	alone bool
	// lead is the keeper that the keys were dealt to, if they were.
	lead quorum.NodeID
	// paged says that a page has been delivered.
	paged bool
	// room is held from when a large page may be asked for until that has been charged.
	room pace.Place
	// needsRoom says that a page has been too large to do without.
	needsRoom bool
	// detours counts the times that the read has gone round a node that is replaying, since the uptime detoursBegan.
	detours      int
	detoursBegan time.Duration
}

// read delivers the pages.
func (s *shardRead) read(ctx context.Context) error {
	if s.req.owed != nil {
		return s.end(ctx, s.addOwed(ctx, s.req.owed))
	}
	if s.hidden {
		return s.end(ctx, s.confirm(ctx))
	}
	s.tryRoom(ctx) // the first page may be asked for during the poll
	defer s.room.Leave()
	if err := s.vouch(ctx); err != nil {
		return s.end(ctx, err)
	}
	portions := s.portions()
	if len(portions) == 0 {
		return s.end(ctx, s.readPages(ctx))
	}
	s.cancelAhead()
	s.room.Leave()
	return s.failure.Each(s.rt, len(portions), min(s.width, portionWidth), func(i int) error {
		part := s.on(portions[i])
		defer part.room.Leave()
		return part.end(ctx, part.readPages(ctx))
	})
}

func (s *shardRead) readPages(ctx context.Context) (err error) {
	for err == nil && len(s.want) > 0 {
		var p *scan.Page
		if p, err = s.pageWithRoom(ctx); errors.Is(err, scan.ErrSlow) {
			p, err = &scan.Page{Last: extent.All.Last, Postponed: s.keys}, nil
		}
		if err == nil {
			s.keys = s.keys.Subtract(extent.Ranges{extent.UpTo(p.Last)})
			s.want = s.want.Without(extent.UpTo(p.Last))
			s.paged, s.detours = true, 0
			err = s.accept(p, &s.room)
		}
	}
	return err
}

func (s *shardRead) cancelAhead() {
	if s.ahead != nil {
		s.ahead.cancel()
		s.ahead = nil
	}
}

// end returns why a reading ended, unless that was a newer record. It then reads the rest under that.
func (s *shardRead) end(ctx context.Context, err error) error {
	s.cancelAhead()
	s.room.Leave()
	if errors.Is(err, errSuperseded) {
		return s.cover(ctx, s.keys)
	}
	return err
}

// prepare replaces the poll with a new one.
func (s *shardRead) prepare(nodes []quorum.NodeID, times bool) {
	s.poll = s.newPoll(s.rec, askRequest{
		Shard: s.rec.Ref(), Tenant: s.sel.Tenant, Keys: s.keys, MinTime: s.sel.MinTime, MaxTime: s.sel.MaxTime, Times: times,
		Shelves: stamp(s.shelvesOn(s.keys).Shelves),
	}, nodes)
	if s.alone {
		s.poll.patience = s.toAnswer.Overdue(overdueFactor/2, minLate, maxOverdue/2)
	}
}

// hear returns the poll's answers once they are enough, or it has ended.
func (s *shardRead) hear(ctx context.Context, enough func(answers) bool) (answers, error) {
	s.poll.await(ctx, enough)
	heard := s.poll.answers()
	if !enough(heard) && s.poll.superseded() {
		return nil, errSuperseded
	}
	return heard, ctx.Err()
}

// hearQuorum is hear for two proven members. It outwaits a move that keeps a third from answering.
func (s *shardRead) hearQuorum(ctx context.Context) (answers, error) {
	for began := s.rt.Uptime(); ; {
		heard, err := s.hear(ctx, answers.quorate)
		reserve := s.rec.Sidelined()
		if err != nil || heard.quorate() || reserve == "" || s.cfg.Endpoint.Suspect(reserve) || s.rt.Uptime()-began > movePatience {
			return heard, err
		}
	}
}

// vouch finds out what must be covered.
func (s *shardRead) vouch(ctx context.Context) error {
	if s.prepare(s.rec.Voters(), false); len(s.req.Has) > 0 {
		s.askTwo(ctx) // the other ways begin to read all that a member knows
	} else if s.rec.Counts(s.cfg.View.Self()) {
		// The task started last runs first, and the questions have further to go.
		switch s.readAhead(ctx); {
		case s.hearWitness(ctx):
		case s.passOn():
			s.askInTurn(ctx)
		default:
			s.askTwo(ctx)
		}
	} else {
		s.askInTurn(ctx)
	}
	heard, err := s.hearQuorum(ctx)
	if err != nil {
		return err
	}
	want, vouched := heard.required()
	var unproven []Gap
	if vouched {
		s.shared.note(newsHeard)
	} else {
		unproven, want = []Gap{s.unvouchedGap(heard)}, heard.held()
		if s.req.Partial && !s.hasPresentPolicies(ctx) {
			unproven[0].Cause += causePoliciesUnknown
			return cmp.Or(ctx.Err(), s.report(append(s.recordedGaps(heard), unproven...)...))
		}
	}
	gaps := append(s.recordedGaps(heard), unproven...)
	if len(gaps) > 0 && !slices.ContainsFunc(gaps, s.refuses) {
		if s.unvouched, err = s.askOtherHolders(ctx); err != nil {
			return err
		}
		gaps = append(s.recordedGaps(s.poll.answers()), unproven...) // a keeper may know that a loss is another tenant's
	}
	if err := s.report(gaps...); err != nil {
		return err
	}
	s.want = want
	if len(s.rec.Losses) > 0 {
		// Rows that were given up for lost are still read if they have turned up.
		s.want = extent.UnionByDay(s.unaccepted(want), want.Intersect(heard.held()))
	}
	if len(s.unvouched) > 0 {
		s.want = extent.UnionByDay(s.want, s.unvouched)
	}
	if len(s.req.Has) > 0 {
		s.want = s.want.Subtract(s.req.Has)
	}
	return nil
}

// passOn reports whether this member is cold or sick while both others are fit, and then has the poll prefer either one of those.
// The first would otherwise read for all of this node's clients, just when it also supplies the heal.
func (s *shardRead) passOn() bool {
	if s.poll.scoreOf(s.cfg.View.Self()) < rpc.Cold {
		return false
	}
	var fit []int
	for i, a := range s.poll.answers() {
		if seat := s.rec.Member(a.node); a.score == rpc.Fit && seat.For == "" && !seat.Partial {
			fit = append(fit, i)
		}
	}
	if len(fit) != 2 {
		return false
	}
	s.poll.update(fit[s.rt.Uint64()%2], func(a *answer) { a.score = rpc.Outrun })
	return true
}

func (s *shardRead) unvouchedGap(heard answers) Gap {
	waiting, why := heard.awaited(s.rec)
	return s.blindGap(s.rec.Keys, "fewer than two proven members answered ("+why+")", waiting)
}

// readAhead begins to read all that this node knows while the others are being
// asked, since that is usually all that they know too.
func (s *shardRead) readAhead(ctx context.Context) {
	self := s.cfg.View.Self()
	i := slices.Index(s.rec.Voters(), self)
	s.poll.call(ctx, i, self)
	heard := s.poll.answers()
	own, isBetter := heard[i].reply, func(a answer) bool { return a.score < heard[i].score }
	if own == nil || len(own.Known) == 0 || !own.isCurrent(own.Known) || slices.ContainsFunc(heard, isBetter) {
		return
	}
	if s.rec.Member(self).Partial && extent.DayOf(s.sel.MinTime) < own.Open {
		return // a stand-in knows little of closed days
	}
	req := s.request(s.sel, own.Known)
	req.Optional = true
	s.ahead = s.beginFetch(ctx, self, req)
}

func (s *shardRead) request(sel *scan.Selection, want extent.ByDay) *readRequest {
	return &readRequest{
		Request:     scan.Request{Selection: *sel, Want: want, Open: s.cfg.View.PastDays().Open, Small: !s.room.Held()},
		Shorthanded: s.isShorthanded(s.rec),
	}
}

// fetch gets a page from the first of the sources that supplies it. One with a long series waits its turn.
func (s *shardRead) fetch(ctx context.Context, sources sourceList, req *readRequest) (*scan.Page, []quorum.NodeID, error) {
	p, spent, err := s.fetchShort(ctx, slices.Clone(sources), req)
	if !errors.Is(err, scan.ErrLong) {
		return p, spent, err
	}
	place, err := s.long.Take(ctx, s.sel.Tenant)
	if err != nil {
		return nil, nil, err
	}
	defer place.Leave()
	long := *req
	long.Long, long.Optional = true, false
	// The replica that has met the series is alive, and has opened its blocks.
	met := spent[len(spent)-1]
	slices.SortStableFunc(sources, func(a, b source) int { return falseFirst(a.node != met, b.node != met) })
	return s.beginFetch(ctx, sources[0].node, &long).finish(sources, &long)
}

func (s *shardRead) fetchShort(ctx context.Context, sources sourceList, req *readRequest) (*scan.Page, []quorum.NodeID, error) {
	req.Optional = !s.recounted && sources.hasSpare()
	if ahead := s.ahead; ahead != nil {
		if s.ahead = nil; s.suits(ahead, sources[0].node, req) {
			others := sources.without([]quorum.NodeID{ahead.first})
			ahead.more = s.latecomers
			return ahead.finish(slices.Insert(others, 0, source{node: ahead.first}), req)
		}
		if ahead.cancel(); ahead.req.Ask != nil && !s.poll.answers().hasReply(ahead.first) {
			s.metrics.hedges.Inc()
		}
	}
	f := s.beginFetch(ctx, sources[0].node, req)
	f.more = s.latecomers
	return f.finish(sources, req)
}

// suits reports whether a read that began ahead is likely to supply req, as well as the best source would.
func (s *shardRead) suits(ahead *fetch, best quorum.NodeID, req *readRequest) bool {
	switch {
	case ahead.req.Selection.Plan != req.Selection.Plan || (ahead.req.Optional && !req.Optional):
		return false
	case ahead.req.Ask != nil:
		return s.poll.answers().isCurrent(ahead.first, req.Want)
	default:
		return ahead.first == best && len(req.Want.Subtract(ahead.req.Want)) == 0
	}
}

func (s *shardRead) unaccepted(c extent.ByDay) extent.ByDay {
	return c.Apply(func(day extent.Day, e extent.Extent) extent.Extent { return e.Subtract(s.rec.Accepted(day)) })
}

// A page is charged to its query only once it has come, so a node has room for only a few large ones on their way.
// A read that finds no room does not wait for it, but asks for a small page. Most are, so they never queue behind the others.

// There is room for largePages, or for one in each largePageBytes of the memory for scans.
const largePages, largePageBytes = 8, 64 << 20

// keptRoom of that is only for reads that have met a large page. The others may be slow for any reason, and not need theirs.
const keptRoom = 2

func (r *Reader) allRoom() int { return max(largePages, int(r.cfg.ScanBytes/largePageBytes)) }

// tryRoom takes room for the next page, if there is any to spare.
func (s *shardRead) tryRoom(ctx context.Context) {
	if s.room.Held() {
		return
	}
	if s.room, _ = s.large.TakeWithin(ctx, s.sel.Tenant, 0); s.room.Held() && s.large.Taken() > s.allRoom()-keptRoom {
		s.room.Leave()
	}
}

// pageWithRoom is nextPage, and waits for room if the page needs it. The caller leaves s.room.
func (s *shardRead) pageWithRoom(ctx context.Context) (p *scan.Page, err error) {
	if !s.needsRoom {
		s.tryRoom(ctx)
		if p, err = s.nextPage(ctx); !errors.Is(err, scan.ErrLarge) {
			return p, err
		}
		s.needsRoom = true
	}
	if !s.room.Held() {
		if s.room, err = s.large.Take(ctx, s.sel.Tenant); err != nil {
			return nil, err
		}
	}
	return s.nextPage(ctx)
}
