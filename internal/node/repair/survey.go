package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// surveySilence is how long a peer may take to begin its answer to a survey, or pause in it. The answer can be megabytes.
const surveySilence = 3 * time.Second

// survey asks a peer what it knows and holds of some shards. It is answered only
// after every write that the peer has sent is in its own log (rule 5).
var survey = rpc.NewMethod[surveyRequest, surveyReply]("repair.survey").UntilSilentFor(surveySilence)

type surveyRequest struct {
	Shards []shardQuery `cbor:"1,keyasint"`
	// From is the first day to compare, and Open the first that is not closed.
	From extent.Day `cbor:"2,keyasint"`
	Open extent.Day `cbor:"3,keyasint"`
	// Records are sent to a peer that was behind.
	Records []*quorum.Record `cbor:"4,keyasint,omitempty"`
	// Followed has the keys of all the shards that the asker follows.
	Followed extent.Ranges `cbor:"44,keyasint,omitempty"`
	// Tenure is that of the asker's control, if it is catching up.
	Tenure wire.Tenure `cbor:"45,keyasint,omitzero"`
	news
}

// news is what a survey tells its receiver.
type news struct {
	// Poke says that the asker may hold something new, and should be surveyed in turn.
	Poke bool `cbor:"5,keyasint,omitempty"`
	// Silent lists nodes that have just begun to miss writes.
	Silent []quorum.NodeID `cbor:"6,keyasint,omitempty"`
	// Busy says that the asker has committed something since its last survey.
	Busy bool `cbor:"7,keyasint,omitempty"`
}

type shardQuery struct {
	_     struct{} `cbor:",toarray"`
	Shard quorum.Ref
	// Digests are of the asker's own cells, day by day. A day with the same digest is not sent.
	Digests []byte
	Purpose purpose
	Scope   scope
	// Era is that of Shard's record.
	Era uint64
}

// scope is how a survey treats a shard's closed days.
type scope uint8

const (
	// openDays leaves them out.
	openDays scope = iota
	// closedSum asks for one digest of them all. That is enough unless they differ, which is rare.
	closedSum
	// everyDay compares them one by one, like the open days.
	everyDay
)

type surveyReply struct {
	Shards []shardReply `cbor:"1,keyasint"`
	// InFlight is the ids that the peer may yet deliver to the asker.
	InFlight extent.IDs `cbor:"2,keyasint"`
	// Open is the peer's own. Unless it is the asker's, no shard is Current (rule H6).
	Open extent.Day `cbor:"3,keyasint"`
	// Starting says that the peer is in its first repair, and will ask to be surveyed again after that.
	Starting bool `cbor:"4,keyasint,omitempty"`
}

type shardReply struct {
	// Current says that the peer is at the epoch asked for. If not, Newer has its records, or it is behind.
	Current bool             `cbor:"1,keyasint,omitempty"`
	Newer   []*quorum.Record `cbor:"2,keyasint,omitempty"`
	Proven  bool             `cbor:"3,keyasint,omitempty"`
	// Cells has the days that differ from the asker's.
	Cells []store.Cell `cbor:"5,keyasint,omitempty"`
	// Abandoned is the writes that the peer has given up on (rule 12). A comparison has neither this nor Undecided.
	Abandoned extent.ByDay `cbor:"7,keyasint,omitempty"`
	// Undecided is the ids that the peer may yet deliver to any member.
	Undecided extent.IDs `cbor:"8,keyasint,omitzero"`
	// Closed is the peer's closedSummary.sum, unless the scope is openDays.
	Closed uint64 `cbor:"9,keyasint,omitempty"`
	// NoProof says that the answer counts toward no proof (rule 15).
	NoProof bool `cbor:"20,keyasint,omitempty"`
}

// purpose is why a shard was surveyed.
type purpose uint8

const (
	// comparison only finds out what the peer holds.
	comparison purpose = iota
	// inquiry is for conclusions that cannot be taken back.
	inquiry
	// openInquiry is an inquiry about the open days alone.
	openInquiry
	// catchUp is for an asker that needs the peer's known to become proven. Only such an answer
	// is sure to have time bounds and abandoned writes, so no comparison or inquiry may be inherited.
	catchUp
	// standIn is a catchUp for a node that takes a seat only for a while. It has no time bounds for closed days.
	standIn
)

// holding is one holder's answer for one shard, at one epoch.
type holding struct {
	node    quorum.NodeID
	record  *quorum.Record
	proven  bool
	purpose purpose
	// followed says that the holder had been asked to send its new writes to this node as a follower.
	followed bool
	// open is the first day that was not closed.
	open extent.Day
	// scope is what was asked about, and closed the digest of the holder's closed days.
	scope  scope
	closed uint64
	// cells is its summary, and differing the days of that which the asker did not match.
	// Closed days are among them if they were compared one by one, or in an inquiry between members.
	cells, differing    []store.Cell
	inFlight, undecided extent.IDs
	abandoned           extent.ByDay
}

// openCells returns this node's cells on keys, of the retained days that are not closed.
func (r *Repairer) openCells(keys extent.Range) []store.Cell {
	return r.store.Cells(keys, max(r.view.PurgeLine(), r.view.PastDays().Open), extent.MaxDay)
}

// ask surveys one peer. It returns an entry for each record, which is nil if the two are at different epochs.
func (r *Repairer) ask(ctx context.Context, peer quorum.NodeID, records []*quorum.Record, why func(*quorum.Record) purpose, tell news) ([]*holding, error) {
	holdings := make([]*holding, len(records))
	questions := make([]question, len(records))
	for i, rec := range records {
		purpose := why(rec)
		questions[i] = question{rec, purpose, r.scopeOf(rec, peer, purpose), &holdings[i]}
	}
	questions, err := r.put(ctx, peer, questions, tell)
	if len(questions) > 0 {
		_, err = r.put(ctx, peer, questions, news{})
	}
	if err != nil {
		return nil, err
	}
	return holdings, nil
}

// question is one shard of a survey, and where its answer goes.
type question struct {
	record  *quorum.Record
	purpose purpose
	scope   scope
	answer  **holding
}

// scopeOf says how much a survey needs to know of a peer's closed days. Only members vouch for those.
func (r *Repairer) scopeOf(rec *quorum.Record, peer quorum.NodeID, why purpose) scope {
	self := r.view.Self()
	switch {
	case why == standIn && r.stayingMembersDiffer(rec):
		return everyDay
	case why >= catchUp, knowsAll(rec, self) && knowsAll(rec, peer), why == inquiry && rec.Member(peer) != nil && (rec.Member(self) != nil || r.pastOutOfReach(rec)):
		return closedSum
	}
	return openDays
}

// put makes one survey, and returns the questions that have to be put again for every day.
func (r *Repairer) put(ctx context.Context, peer quorum.NodeID, questions []question, tell news) (again []question, err error) {
	req := &surveyRequest{From: r.view.PurgeLine(), Open: r.view.PastDays().Open, Followed: r.followedKeys(), news: tell}
	days := r.closedDays(req.From, req.Open)
	records := make([]*quorum.Record, len(questions))
	own, closed := make([]*summary, len(questions)), make([]*closedSummary, len(questions))
	for i := range questions {
		sched.Yield(r.rt)
		q := &questions[i]
		records[i], own[i] = q.record, r.summarizeOpen(q.record.Keys, req.From, req.Open)
		closed[i] = r.summarizeClosed(days, q.record.Keys)
		if q.scope == closedSum && q.purpose == catchUp && closed[i].sum == 0 {
			q.scope = everyDay // which for a node that knows of none costs no more, and saves a call
		}
		if q.purpose >= catchUp {
			req.Tenure = r.view.ToldBy()
		}
		if q.scope == everyDay {
			own[i] = closed[i].followedBy(own[i])
		}
		req.Shards = append(req.Shards, shardQuery{Shard: q.record.Ref(), Digests: own[i].encodeDigests(), Purpose: q.purpose, Scope: q.scope, Era: q.record.Era})
	}
	reply, err := r.callSurvey(ctx, peer, req, records)
	if err != nil {
		return nil, err
	}
	r.view.AdoptPastDays(reply.Open)
	for i, shard := range reply.Shards {
		sched.Yield(r.rt)
		q := questions[i]
		if r.view.Adopt(shard.Newer...); !shard.Current {
			continue
		}
		cells, enough := r.withClosed(q, closed[i], shard.Closed, overlay(own[i].cells, shard.Cells), req.Open)
		if !enough && (q.purpose != comparison || !reply.Starting && !r.starting.Load()) {
			q.scope = everyDay
			again = append(again, q)
			continue
		}
		if shard.NoProof && q.purpose >= catchUp {
			q.purpose = comparison
		}
		*q.answer = &holding{
			node: peer, record: q.record, purpose: q.purpose, proven: shard.Proven, followed: req.Followed.Covers(q.record.Keys),
			open: req.Open, scope: q.scope, closed: shard.Closed, cells: cells, differing: shard.Cells,
			inFlight: reply.InFlight, undecided: shard.Undecided, abandoned: shard.Abandoned,
		}
	}
	return again, nil
}

// withClosed completes the cells of a peer whose closed days have the digest sum, or reports that the digest is not enough.
func (r *Repairer) withClosed(q question, own *closedSummary, sum uint64, cells []store.Cell, open extent.Day) (_ []store.Cell, enough bool) {
	switch {
	case q.scope == everyDay && q.purpose == inquiry:
		r.closed.hear(q.record.Keys, sum, cells[:len(cells)-len(since(cells, open))])
	case q.scope != closedSum:
	case q.purpose == inquiry:
		closed, ok := r.closed.recognize(q.record.Keys, own, sum)
		return slices.Concat(closed, cells), ok
	case q.purpose != standIn: // which compares the digest with the other staying member's
		return cells, sum == own.sum
	}
	return cells, true
}

// callSurvey makes the call, and once more with the records if the peer was behind.
func (r *Repairer) callSurvey(ctx context.Context, peer quorum.NodeID, req *surveyRequest, records []*quorum.Record) (*surveyReply, error) {
	reply, err := survey.Call(ctx, r.cfg.Endpoint, r.view.Addr(peer), req)
	if err != nil {
		return nil, err
	}
	if len(reply.Shards) != len(records) {
		return nil, fmt.Errorf("%s answered for %d shards, not %d", peer, len(reply.Shards), len(records))
	}
	behind := func(s shardReply) bool { return !s.Current && len(s.Newer) == 0 }
	if req.Records == nil && slices.ContainsFunc(reply.Shards, behind) {
		req.Records = records
		return r.callSurvey(ctx, peer, req, records)
	}
	return reply, nil
}

func (r *Repairer) serveSurvey(ctx context.Context, req *surveyRequest) (*surveyReply, error) {
	asker := rpc.Caller(ctx)
	r.view.Adopt(req.Records...)
	r.view.AdoptPastDays(req.Open)

	// The epoch and the proof are taken before the wait, so that the answer has every
	// write of an earlier epoch and all that the proof rests on.
	reply := &surveyReply{Shards: make([]shardReply, len(req.Shards)), Starting: r.starting.Load()}
	table, moving := r.view.Table(), false
	var keys []extent.Range
	for i, query := range req.Shards {
		if rec, err := table.Match(query.Shard); err == nil && rec.Era == query.Era {
			reply.Shards[i] = shardReply{Current: true, Proven: r.view.Proven(rec), NoProof: r.view.WithholdsProof(rec, req.Tenure)}
			keys, moving = append(keys, rec.Keys), moving || (query.Purpose >= catchUp && rec.Entering(asker))
		}
	}
	// A survey from the time of a cut may arrive after a later one. It is about older records, and so ends no following.
	r.setFollowed(asker, extent.RangesOf(keys...), extent.RangesOf(req.Followed...))
	r.heard(asker, req.news)
	if err := r.store.Sync(ctx); err != nil {
		return nil, err
	}
	if moving {
		if err := r.view.AwaitStored(ctx); err != nil {
			return nil, err
		}
	}
	closed := r.closedDays(req.From, req.Open)
	for i, query := range req.Shards {
		if !reply.Shards[i].Current {
			continue
		}
		sched.Yield(r.rt)
		if err := r.describeShard(&reply.Shards[i], req, closed, query, table.At(query.Shard.Keys.First)); err != nil {
			return nil, err
		}
	}
	// A later epoch, or the closing of a day, may have let this node release the rows that it has just described.
	table = r.view.Table()
	reply.Open = r.view.PastDays().Open
	for i, query := range req.Shards {
		_, err := table.Match(query.Shard)
		if stale, ok := errors.AsType[*quorum.StaleError](err); ok {
			reply.Shards[i] = shardReply{Newer: stale.Records}
		} else if err != nil || reply.Open != req.Open {
			reply.Shards[i] = shardReply{}
		}
	}
	reply.InFlight = r.cfg.Writes.InFlight(asker, extent.RangesOf(keys...))
	return reply, nil
}

// describeShard adds the days that differ from the asker's, and what else the query's purpose calls for.
func (r *Repairer) describeShard(s *shardReply, req *surveyRequest, days *closedDays, query shardQuery, rec *quorum.Record) error {
	own := r.summarizeOpen(rec.Keys, req.From, req.Open)
	if query.Scope != openDays {
		closed := r.summarizeClosed(days, rec.Keys)
		if s.Closed = closed.sum; query.Scope == everyDay {
			own = closed.followedBy(own)
		}
	}
	var ok bool
	if s.Cells, ok = own.differing(query.Digests); !ok {
		return errors.New("malformed digests")
	}
	if query.Purpose == comparison {
		return nil
	}
	s.Undecided = r.sending(rec)
	for i, c := range s.Cells {
		switch closed := c.Day < req.Open; {
		case query.Purpose == catchUp, query.Purpose == standIn && !closed:
			s.Cells[i] = store.CellOn(r.store.Cells(rec.Keys, c.Day, c.Day), c.Day)
		case query.Purpose == standIn && c.Known.Extent.IDs().Overlaps(s.Undecided):
			s.Cells[i].Held = r.store.Held(rec.Keys, c.Day, c.Day).On(c.Day).Intersect(c.Known.Extent)
		}
	}
	if query.Purpose >= catchUp { // the cells have just been read again
		s.Undecided = s.Undecided.Union(r.sending(rec))
	}
	s.Abandoned = r.store.Abandoned(rec.Keys)
	return nil
}

// resurveyTime is how long Resurvey waits for those that are slow to answer.
const resurveyTime = 2 * time.Second

// Resurvey brings Lacking up to date, which otherwise takes all that is newer than the last survey to be lacking.
// It does not wait for partners that are known to be away.
func (r *Repairer) Resurvey(ctx context.Context) {
	ctx, cancel := r.rt.WithTimeout(ctx, resurveyTime)
	defer cancel()
	r.cfg.Keeper.Resurvey(ctx)
	began := r.rt.Uptime()
	r.mu.Lock()
	for _, p := range r.partners {
		p.wake.Notify()
	}
	r.mu.Unlock()
	_ = r.surveyed.Until(ctx, r.rt, func() bool { // an old answer only keeps some parts apart
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, p := range r.partners {
			if p.contact.state != failing && p.contact.answeredAt < began {
				return false
			}
		}
		return true
	})
}
