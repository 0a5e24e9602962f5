package keep

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// censusMethod asks a node what it holds of some closed days. Unlike an inventory it
// starts no repair and allows no deletion, so the two nodes need not be at one version.
var censusMethod = rpc.NewMethod[censusRequest, []censusAnswer]("keep.census").UntilSilentFor(askTimeout)

type censusRequest struct {
	// Open is the first day not to describe.
	Open      extent.Day       `cbor:"1,keyasint"`
	Questions []censusQuestion `cbor:"2,keyasint"`
}

type censusQuestion struct {
	_        struct{} `cbor:",toarray"`
	Keys     extent.Range
	Version  quorum.Epoch
	From, To extent.Day
	// Guess is the digest of what the asker expects to hear. If it is right, no extents are sent.
	Guess           extent.Digest
	Sized, OnlySize bool
}

type censusAnswer struct {
	Guessed bool           `cbor:"1,keyasint,omitempty"`
	Held    extent.ByDay   `cbor:"2,keyasint,omitempty"`
	Keeps   bool           `cbor:"3,keyasint,omitempty"`
	Bytes   int64          `cbor:"4,keyasint,omitempty"`
	Newer   quorum.Shelves `cbor:"5,keyasint,omitempty"`
}

// Piece is the closed days, from one to another, of the keys that a shard and a shelf share.
type Piece struct {
	Shard    *quorum.Record
	Shelf    *quorum.Shelf
	Keys     extent.Range
	From, To extent.Day
	// Expected is what a holder that lacks nothing probably has.
	Expected extent.ByDay
	// Sized asks for the sizes of the copies too, which cost more to find.
	Sized bool
	// OnlySize asks one keeper for that alone.
	OnlySize bool
}

// Pieces cuts a shard at the edges of its shelves.
func Pieces(pastDays quorum.PastDays, shard *quorum.Record, from extent.Day) []Piece {
	shelves := pastDays.Shelves.Overlapping(shard.Keys)
	pieces := make([]Piece, len(shelves))
	for i, shelf := range shelves {
		pieces[i] = Piece{Shard: shard, Shelf: shelf, From: from, To: extent.MaxDay}
		pieces[i].Keys, _ = shelf.Keys.Intersect(shard.Keys)
	}
	return pieces
}

// Holders returns every node that the records name as a holder of the piece.
func (p Piece) Holders() []quorum.NodeID { return include(p.Shelf.Holders(), p.Shard.Holders()...) }

// question returns what to ask about the piece, and whom.
func (p Piece) question(absent func(quorum.NodeID) bool) (censusQuestion, []quorum.NodeID) {
	q := censusQuestion{Keys: p.Keys, Version: p.Shelf.Version, From: p.From, To: p.To, Sized: p.Sized, OnlySize: p.OnlySize}
	if p.OnlySize {
		keepers := slices.DeleteFunc(p.Shelf.Owners(), absent)
		return q, keepers[:min(len(keepers), 1)]
	}
	q.Guess = p.Expected.Digest()
	return q, slices.DeleteFunc(p.Holders(), absent)
}

// Copy is what one node holds of a piece.
type Copy struct {
	Node quorum.NodeID
	Held extent.ByDay
	// Guessed says that this is exactly what the piece Expected.
	Guessed bool
	// Keeps says that the node is a keeper by its own records, and so holds all of this until its Stamp changes.
	Keeps bool
	Bytes int64
}

// Stamp stays the same for as long as this node holds all that it ever held of the shelves that it keeps.
// It lets a member that has once seen its rows on three keepers vouch for them later without asking again.
// It is never zero.
func (k *Keeper) Stamp() uint64 {
	var b []byte
	for _, n := range []uint64{k.start, k.Store.Mishaps(), k.View.ShelvesLeft()} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return xxh3.Hash(b) | 1
}

// Census asks the holders of some pieces what they have, with one call to each, and returns for each piece
// the copies of those that answered, this node's included. It does not call the nodes that are absent.
// The answers are not filed, so that looking at a cluster never helps it to heal.
func (k *Keeper) Census(ctx context.Context, open extent.Day, pieces []Piece, absent func(quorum.NodeID) bool) [][]Copy {
	requests, asked := map[quorum.NodeID]*censusRequest{}, map[quorum.NodeID][]int{}
	for i, p := range pieces {
		sched.Yield(k.rt)
		q, holders := p.question(absent)
		for _, node := range holders {
			if requests[node] == nil {
				requests[node] = &censusRequest{Open: open}
			}
			requests[node].Questions, asked[node] = append(requests[node].Questions, q), append(asked[node], i)
		}
	}
	nodes := slices.Sorted(maps.Keys(requests))
	answers := make([][]censusAnswer, len(nodes))
	_ = sched.Each(k.rt, len(nodes), len(nodes), func(n int) error {
		answers[n], _ = k.callCensus(ctx, nodes[n], requests[nodes[n]]) // a node that fails has no copy to count
		return nil
	})

	copies := make([][]Copy, len(pieces))
	for n, node := range nodes {
		for j, a := range answers[n] {
			i := asked[node][j]
			if a.Guessed {
				a.Held = pieces[i].Expected
			}
			if len(a.Newer) > 0 && !slices.Contains(a.Newer, nil) {
				k.View.AdoptPastDays(open, a.Newer...)
			}
			copies[i] = append(copies[i], Copy{Node: node, Held: a.Held, Guessed: a.Guessed, Keeps: a.Keeps, Bytes: a.Bytes})
		}
	}
	return copies
}

func (k *Keeper) callCensus(ctx context.Context, node quorum.NodeID, req *censusRequest) ([]censusAnswer, error) {
	reply, err := censusMethod.Call(ctx, k.Endpoint, k.View.Addr(node), req)
	if err != nil {
		return nil, err
	}
	if len(*reply) != len(req.Questions) {
		return nil, errors.New("the answers do not match the questions")
	}
	return *reply, nil
}

func (k *Keeper) serveCensus(ctx context.Context, req *censusRequest) (*[]censusAnswer, error) {
	// A deletion that an older version of a shelf allowed must end before its rows can be called kept.
	if err := k.deleting.Acquire(ctx); err != nil {
		return nil, err
	}
	pastDays := k.View.PastDays()
	k.deleting.Release()

	answers := make([]censusAnswer, len(req.Questions))
	for i, q := range req.Questions {
		sched.Yield(k.rt)
		a, own := &answers[i], pastDays.Shelves.Overlapping(q.Keys)
		a.Keeps = len(own) > 0 && !slices.ContainsFunc(own, func(s *quorum.Shelf) bool { return !s.Keeps(k.View.Self()) })
		if pastDays.Open < req.Open {
			a.Keeps = false // a day that is still open here may yet be released to its members
		}
		if slices.ContainsFunc(own, func(s *quorum.Shelf) bool { return s.Version > q.Version }) {
			a.Newer = own
		}
		to := min(q.To, req.Open-1)
		if q.Sized {
			a.Bytes = k.Store.SizeOn(q.Keys, q.From, to)
		}
		if q.OnlySize {
			continue
		}
		if held := k.Store.Held(q.Keys, q.From, to); held.Digest() == q.Guess {
			a.Guessed = true
		} else {
			a.Held = held
		}
	}
	return &answers, nil
}

// LastSeen returns what a node held of a shelf's closed days when it last answered this one, however long ago.
func (k *Keeper) LastSeen(node quorum.NodeID, record *quorum.Shelf) (held extent.ByDay) {
	k.update(record.Keys, func(s *shelf) { held = s.of(node).held })
	return held
}
