package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// surveyTimeout is how long a peer may take to answer a survey before it counts as silent.
const surveyTimeout = 3 * time.Second

// survey asks a peer what it knows and holds of some shards. It is answered only
// after every write that the peer has sent is in its own log (rule 5).
var survey = rpc.NewMethod[surveyRequest, surveyReply]("repair.survey")

// A shard's days are compared in two windows, so that the writes in flight to
// the recent days do not make the others differ.
const (
	older = iota
	recent
	windows
)

type surveyRequest struct {
	Shards []shardQuery `cbor:"1,keyasint"`
	// From and Recent are the first days of the two windows.
	From   extent.Day `cbor:"2,keyasint"`
	Recent extent.Day `cbor:"3,keyasint"`
	// Records are sent to a peer that was behind.
	Records []*quorum.Record `cbor:"4,keyasint,omitempty"`
	news
}

// news is what a survey tells its receiver.
type news struct {
	// Poke says that the asker may hold something new, and should be surveyed in turn.
	Poke bool `cbor:"5,keyasint,omitempty"`
	// Silent lists nodes that have just begun to miss writes.
	Silent []quorum.NodeID `cbor:"6,keyasint,omitempty"`
}

type shardQuery struct {
	_     struct{} `cbor:",toarray"`
	Shard quorum.Ref
	// Digests are of the asker's own cells. A window with the same digest is not sent.
	Digests [windows]extent.Digest
	// CatchUp asks for time bounds too, because the asker will inherit the answer.
	CatchUp bool
	// Lacking says that the asker knows of writes that it does not hold.
	Lacking bool
}

type surveyReply struct {
	Shards []shardReply `cbor:"1,keyasint"`
	// InFlight is the ids that the peer may yet deliver to the asker.
	InFlight extent.IDs `cbor:"2,keyasint"`
}

type shardReply struct {
	// Current says that the peer is at the epoch asked for. If not, Newer has its records, or it is behind.
	Current bool             `cbor:"1,keyasint,omitempty"`
	Newer   []*quorum.Record `cbor:"2,keyasint,omitempty"`
	Proven  bool             `cbor:"3,keyasint,omitempty"`
	Differs [windows]bool    `cbor:"4,keyasint"`
	Cells   []store.Cell     `cbor:"5,keyasint,omitempty"`
	// Damage is what the peer lacks because its own copy went bad.
	Damage []extent.DayExtent `cbor:"6,keyasint,omitempty"`
	// Abandoned is the writes that the peer has given up on, if the asker is catching up or lacking (rule 12).
	Abandoned extent.ByDay `cbor:"7,keyasint,omitempty"`
	// Undecided is the ids that the peer may yet deliver to any member, if the asker is catching up or lacking.
	Undecided extent.IDs `cbor:"8,keyasint,omitzero"`
}

// purpose is why a shard was surveyed.
type purpose uint8

const (
	// comparison only finds out what the peer holds.
	comparison purpose = iota
	// catchUp is for an asker that needs the peer's known to become proven. Only such an answer
	// is sure to have time bounds and abandoned writes, so no other may be inherited.
	catchUp
)

// holding is one holder's answer for one shard, at one epoch.
type holding struct {
	node    quorum.NodeID
	record  *quorum.Record
	proven  bool
	purpose purpose
	// cells is everything that it knows and holds, by day. differing is the part that the asker did not match.
	cells, differing    []store.Cell
	same                bool // both windows matched
	inFlight, undecided extent.IDs
	damage              []extent.DayExtent
	abandoned           extent.ByDay
}

func lacking(c store.Cell) bool { return !c.Held.Equal(c.Known.Extent) }

func compareDay(c store.Cell, day extent.Day) int { return cmp.Compare(c.Day, day) }

// windowsOf divides sorted cells at the first recent day.
func windowsOf(cells []store.Cell, first extent.Day) [windows][]store.Cell {
	at, _ := slices.BinarySearchFunc(cells, first, compareDay)
	return [windows][]store.Cell{older: cells[:at], recent: cells[at:]}
}

// digest is equal for equal coverage, whatever the shapes of the parts.
func digest(cells []store.Cell) extent.Digest {
	var buf []byte
	for _, c := range cells {
		buf = c.Held.Append(c.Known.Extent.Append(binary.AppendVarint(buf, int64(c.Day))))
	}
	return extent.DigestOf(buf)
}

// cells returns this node's retained cells on keys.
func (r *Repairer) cells(keys extent.Range) []store.Cell {
	return r.store.Cells(keys, r.view.PurgeLine(), extent.MaxDay)
}

// ask surveys one peer. It returns an entry for each record, which is nil if the two are at different epochs.
func (r *Repairer) ask(ctx context.Context, peer quorum.NodeID, records []*quorum.Record, tell news) ([]*holding, error) {
	ctx, cancel := r.rt.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	now, _ := r.view.Clock.Now() // an early time only makes more days recent
	req := &surveyRequest{From: r.view.PurgeLine(), Recent: extent.DayOf(now.UnixMilli()) - 1, news: tell}
	own := make([][windows][]store.Cell, len(records))
	for i, rec := range records {
		query := shardQuery{Shard: rec.Ref(), CatchUp: slices.Contains(r.view.Awaited(rec), peer)}
		// A joiner may be deleting an old copy, so it relies on nothing that it has.
		if !rec.Joining(r.view.Self()) {
			own[i] = windowsOf(r.store.Cells(rec.Keys, req.From, extent.MaxDay), req.Recent)
		}
		for w, cells := range own[i] {
			query.Digests[w] = digest(cells)
			query.Lacking = query.Lacking || slices.ContainsFunc(cells, lacking)
		}
		req.Shards = append(req.Shards, query)
	}
	reply, err := r.callSurvey(ctx, peer, req, records)
	if err != nil {
		return nil, err
	}
	holdings := make([]*holding, len(records))
	for i, shard := range reply.Shards {
		r.view.Adopt(shard.Newer...)
		if !shard.Current {
			continue
		}
		h := &holding{
			node: peer, record: records[i], purpose: comparison, proven: shard.Proven, differing: shard.Cells, same: true,
			inFlight: reply.InFlight, undecided: shard.Undecided, damage: shard.Damage, abandoned: shard.Abandoned,
		}
		for w, theirs := range windowsOf(shard.Cells, req.Recent) {
			if shard.Differs[w] {
				own[i][w], h.same = theirs, false
			}
		}
		h.cells = slices.Concat(own[i][:]...)
		if req.Shards[i].CatchUp {
			h.purpose = catchUp
		}
		holdings[i] = h
	}
	return holdings, nil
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
	r.heard(asker, req.news)

	// The epoch and the proof are taken before the wait, so that the answer has every
	// write of an earlier epoch and all that the proof rests on.
	reply := &surveyReply{Shards: make([]shardReply, len(req.Shards))}
	table, moving := r.view.Table(), false
	var keys []extent.Range
	for i, query := range req.Shards {
		if rec, err := table.Match(query.Shard); err == nil {
			reply.Shards[i] = shardReply{Current: true, Proven: r.view.Proven(rec)}
			keys, moving = append(keys, rec.Keys), moving || (query.CatchUp && rec.Entering(asker))
		}
	}
	if err := r.store.Sync(ctx); err != nil {
		return nil, err
	}
	if moving {
		if err := r.view.AwaitStored(ctx); err != nil {
			return nil, err
		}
	}
	for i, query := range req.Shards {
		if reply.Shards[i].Current {
			cells := r.store.Cells(query.Shard.Keys, req.From, extent.MaxDay)
			reply.Shards[i].describe(query, windowsOf(cells, req.Recent))
			reply.Shards[i].Damage = r.damageIn(query.Shard.Keys, cells)
			if query.CatchUp || query.Lacking {
				reply.Shards[i].Undecided = r.sending(table.At(query.Shard.Keys.First))
				reply.Shards[i].Abandoned = r.store.Abandoned(query.Shard.Keys)
			}
		}
	}
	// A later epoch may have let this node release the rows that it has just described.
	table = r.view.Table()
	for i, query := range req.Shards {
		_, err := table.Match(query.Shard)
		if stale, ok := errors.AsType[*quorum.StaleError](err); ok {
			reply.Shards[i] = shardReply{Newer: stale.Records}
		} else if err != nil {
			reply.Shards[i] = shardReply{}
		}
	}
	reply.InFlight = r.cfg.Writes.InFlight(asker, extent.RangesOf(keys...))
	return reply, nil
}

// describe adds the windows that differ from the asker's.
func (s *shardReply) describe(query shardQuery, own [windows][]store.Cell) {
	for w, cells := range own {
		if s.Differs[w] = digest(cells) != query.Digests[w]; !s.Differs[w] {
			continue
		}
		for _, c := range cells {
			if !query.CatchUp {
				c.Known.Times = extent.Times{}
			}
			s.Cells = append(s.Cells, c)
		}
	}
}
