package inflight

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"
)

// Tally sums the runs of one text by one tenant, over ranges of one length. Its Query is that of the slowest.
type Tally struct {
	Query   `cbor:"1,keyasint"`
	Count   int           `cbor:"2,keyasint"`
	Took    time.Duration `cbor:"3,keyasint"`
	Slowest time.Duration `cbor:"4,keyasint"`
	Samples int64         `cbor:"5,keyasint"`
}

// Mean returns the time of one run.
func (t Tally) Mean() time.Duration { return t.Took / time.Duration(t.Count) }

// Span returns the length of the range, in whole seconds. That of a dashboard's panel stays the same as time passes.
func (q Query) Span() int64 {
	if q.Start == 0 || q.End == 0 {
		return 0
	}
	return (q.End - q.Start + 500) / 1000
}

// Order ranks tallies, the highest first.
type Order func(Tally) int64

// The orders of top queries.
var (
	ByCount Order = func(t Tally) int64 { return int64(t.Count) }
	ByMean  Order = func(t Tally) int64 { return int64(t.Mean()) }
	ByTotal Order = func(t Tally) int64 { return int64(t.Took) }
)

// Top returns the first n of some tallies.
func (o Order) Top(all []Tally, n int) []Tally {
	all = slices.SortedFunc(slices.Values(all), func(a, b Tally) int {
		return cmp.Or(cmp.Compare(o(b), o(a)), cmp.Compare(b.Took, a.Took), cmp.Compare(a.Text, b.Text))
	})
	return all[:min(len(all), n)]
}

type tallyKey struct {
	tenant, call, text string
	span               int64
}

func (q Query) key() tallyKey { return tallyKey{q.Tenant, q.Call, q.Text, q.Span()} }

type tallies map[tallyKey]Tally

func (ts tallies) add(more Tally) {
	t := ts[more.key()]
	if more.Slowest >= t.Slowest {
		t.Query, t.Slowest = more.Query, more.Slowest
	}
	t.Count, t.Took, t.Samples = t.Count+more.Count, t.Took+more.Took, t.Samples+more.Samples
	ts[more.key()] = t
}

// serveTop tallies the queries that have ended lately, and returns those that lead in some order.
func (s *Service) serveTop(_ context.Context, req *question) (*share[Tally], error) {
	since := s.peers.Runtime.Uptime() - req.Within
	var recent []ended
	s.mu.Lock()
	forgotten := len(s.ring) == Remembered && s.ring[s.oldest].at > since
	for _, e := range s.ring {
		if e.at >= since && (req.Tenant == "" || req.Tenant == e.query.Tenant) {
			recent = append(recent, e)
		}
	}
	s.mu.Unlock()
	sums := tallies{}
	for _, e := range recent {
		if life, shown := s.lifeOf(e.query.Tenant); shown && life == e.life {
			sums.add(Tally{e.query, 1, e.took, e.took, e.samples})
		}
	}
	all, leading := slices.Collect(maps.Values(sums)), tallies{}
	for _, order := range []Order{ByCount, ByMean, ByTotal} {
		for _, t := range order.Top(all, perNode) {
			leading[t.key()] = t
		}
	}
	return &share[Tally]{slices.Collect(maps.Values(leading)), forgotten || len(leading) < len(all)}, nil
}
