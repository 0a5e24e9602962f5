// Package inflight knows the queries that clients are running through this node, and those that have lately ended.
// It lists both for the whole cluster, and kills a query. It keeps all that in memory only.
package inflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
)

const (
	// Remembered is how many ended queries a node keeps.
	Remembered = 10_000
	// MinDuration is the least time that those have taken.
	MinDuration = time.Millisecond
	// maxTextBytes is as much of a query's text as is kept, and maxNameBytes of what else its client has chosen.
	maxTextBytes, maxNameBytes = 2 << 10, 64
)

// ErrKilled ends a query that an operator has killed.
var ErrKilled = errors.New("an operator has killed the query")

// Query describes one request that reads.
type Query struct {
	// Tenant has several names if the query reads several.
	Tenant string `cbor:"1,keyasint" json:"tenant"`
	// Call is its path under /api/v1/, and Text its PromQL or its selectors.
	Call string `cbor:"2,keyasint" json:"call"`
	Text string `cbor:"3,keyasint" json:"query"`
	// Start, End and Step are in milliseconds, or 0 if it has none.
	Start int64 `cbor:"4,keyasint,omitempty" json:"start"`
	End   int64 `cbor:"5,keyasint,omitempty" json:"end"`
	Step  int64 `cbor:"6,keyasint,omitempty" json:"step"`
	// Token is the id of its token. Dashboard and Panel are as Grafana names them.
	Token     string `cbor:"7,keyasint,omitempty" json:"token,omitempty"`
	Dashboard string `cbor:"8,keyasint,omitempty" json:"dashboard_uid,omitempty"`
	Panel     string `cbor:"9,keyasint,omitempty" json:"panel_id,omitempty"`
	Address   string `cbor:"10,keyasint,omitempty" json:"remote_addr"`
}

// Run is one query, from Begin until End.
type Run struct {
	s       *Service
	query   Query
	number  uint64
	began   time.Duration
	life    int64
	samples func() int64
	stop    context.CancelCauseFunc
}

// ended is what is remembered of a run. Its times are uptimes.
type ended struct {
	query    Query
	life     int64
	at, took time.Duration
	samples  int64
}

// Service is one node's part. It is safe for concurrent use.
type Service struct {
	peers ask.Peers

	mu      sync.Mutex
	last    uint64
	running map[uint64]*Run
	// ring has the latest that have ended. The next replaces that at oldest, once it is full.
	ring   []ended
	oldest int
}

// New returns a Service, and registers the calls that it serves for other nodes.
func New(peers ask.Peers) *Service {
	// A restart must not give an old id to another query.
	s := &Service{peers: peers, last: peers.Runtime.Uint64() >> 24, running: map[uint64]*Run{}}
	activeMethod.Handle(peers.Endpoint, s.serveActive)
	topMethod.Handle(peers.Endpoint, s.serveTop)
	killMethod.Handle(peers.Endpoint, s.serveKill)
	return s
}

// Begin lists a query, which stop cancels. Any task may ask how many samples it has read.
func (s *Service) Begin(q Query, samples func() int64, stop context.CancelCauseFunc) *Run {
	q.Text, q.Dashboard, q.Panel = clip(q.Text, maxTextBytes), clip(q.Dashboard, maxNameBytes), clip(q.Panel, maxNameBytes)
	r := &Run{s: s, query: q, began: s.peers.Runtime.Uptime(), samples: samples, stop: stop}
	r.life, _ = s.lifeOf(q.Tenant)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	r.number, s.running[s.last] = s.last, r
	return r
}

// clip returns a copy of the start of a text, so that the rest of its request can be freed.
func clip(text string, bytes int) string {
	if len(text) > bytes {
		text = text[:bytes] + "..."
	}
	return strings.Clone(strings.ToValidUTF8(text, "\ufffd"))
}

// End takes the query off the list.
func (r *Run) End() {
	s, now := r.s, r.s.peers.Runtime.Uptime()
	e := ended{query: r.query, life: r.life, at: now, took: now - r.began, samples: r.samples()}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch delete(s.running, r.number); {
	case e.took < MinDuration:
	case len(s.ring) < Remembered:
		s.ring = append(s.ring, e)
	default:
		s.ring[s.oldest], s.oldest = e, (s.oldest+1)%Remembered
	}
}

// lifeOf returns a number that changes when one of some tenants is deleted for good or has series purged, which its
// queries may name. It also reports whether any of them is not deleted now.
func (s *Service) lifeOf(tenants string) (life int64, shown bool) {
	for name := range strings.SplitSeq(tenants, tenant.Separator) {
		policy := s.peers.View.Tenant(name)
		life, shown = life+policy.AnnexFloor, shown || policy.From() != math.MaxInt64
		for _, d := range policy.Series {
			if d.Stage >= tenant.GivenUp {
				life += int64(d.ID)
			}
		}
	}
	return life, shown
}

func (s *Service) idOf(r *Run) string { return fmt.Sprintf("%s/%x", s.peers.View.Self(), r.number) }

// Active is a query that is running.
type Active struct {
	Query `cbor:"1,keyasint"`
	// ID begins with the node that its client has called.
	ID      string        `cbor:"2,keyasint" json:"id"`
	Took    time.Duration `cbor:"3,keyasint" json:"-"`
	Samples int64         `cbor:"4,keyasint" json:"samples"`
}

// serveActive returns the longest running of one tenant's queries, or of all.
func (s *Service) serveActive(_ context.Context, req *question) (*share[Active], error) {
	var runs []*Run
	s.mu.Lock()
	for _, r := range s.running {
		if req.Tenant == "" || req.Tenant == r.query.Tenant {
			runs = append(runs, r)
		}
	}
	s.mu.Unlock()
	var found []Active
	for _, r := range runs {
		if _, shown := s.lifeOf(r.query.Tenant); shown {
			found = append(found, Active{r.query, s.idOf(r), s.peers.Runtime.Uptime() - r.began, r.samples()})
		}
	}
	slices.SortFunc(found, longestFirst)
	return &share[Active]{found[:min(len(found), perNode)], len(found) > perNode}, nil
}

func longestFirst(a, b Active) int {
	return cmp.Or(cmp.Compare(b.Took, a.Took), cmp.Compare(a.ID, b.ID))
}

// serveKill reports whether the query was running.
func (s *Service) serveKill(_ context.Context, number *uint64) (*bool, error) {
	s.mu.Lock()
	r := s.running[*number]
	s.mu.Unlock()
	if r != nil {
		r.stop(ErrKilled)
	}
	return new(r != nil), nil
}
