// Package results keeps the results of plans in the memory of the cluster's nodes. It does not judge them:
// each says which writes it covers, and package query checks that before every use. Any may be lost at any time.
package results

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/lru"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// entryShare of a store, by its denominator, is the most that one result takes.
	entryShare = 8
	// smallBytes is the largest result that is sent to a node which has not made room for it.
	smallBytes = 1 << 20
	// A reservation lapses after reservationTime, unless it is renewed. One call waits reservationWait for it to end.
	reservationTime, reservationWait = time.Second, 100 * time.Millisecond
)

var (
	getMethod = rpc.NewMethod[getRequest, getReply]("query.results.get").On(rpc.Rows)
	putMethod = rpc.NewMethod[putRequest, struct{}]("query.results.put").On(rpc.Rows)
)

// Key names a tenant's selector and plan. Tenants choose what is hashed, so the hash is a secure one.
type Key [sha256.Size]byte

// Basis says what a result was computed from.
type Basis struct {
	// Start and Steps are the plan's.
	Start int64 `cbor:"1,keyasint"`
	Steps int   `cbor:"2,keyasint"`
	// From is the earliest of its times that the horizon and the tenant's policy allowed.
	From int64 `cbor:"3,keyasint"`
	// Covered is the writes of which it has every selected row.
	Covered   extent.ByDay   `cbor:"4,keyasint"`
	Conflicts rows.Conflicts `cbor:"5,keyasint,omitzero"`
	// Sources is the writes of which it may have any row.
	Sources extent.ByDay `cbor:"6,keyasint,omitempty"`
	// Deleted is the sum of the deletions of series that it went by.
	Deleted uint64 `cbor:"7,keyasint,omitempty"`
}

// Result is immutable. Groups is in the form of scan.EncodeGroups.
type Result struct {
	*Basis
	Groups []byte
}

func (r Result) bytes() int64 {
	const fixedBytes, dayBytes, decodedFactor = 256, 64, 4
	size := fixedBytes + cap(r.Groups) + len(r.Conflicts.Labels)
	for _, d := range slices.Concat(r.Covered, r.Sources) {
		size += dayBytes + decodedFactor*len(d.Extent.Append(nil))
	}
	return int64(size)
}

// getRequest asks for a result. If there is none, the caller reserves the key, so that others wait while it computes.
type getRequest struct {
	Key   Key  `cbor:"1,keyasint"`
	Large bool `cbor:"2,keyasint,omitempty"`
	// Start is that of the caller's plan. It waits only for one with the same.
	Start int64 `cbor:"3,keyasint"`
}

type getReply struct {
	rpc.Payload `cbor:"-"`
	Basis       *Basis `cbor:"1,keyasint,omitempty"`
	// Busy is the number of another's reservation of the key. Large says that the result must be asked for as that.
	Busy  uint64 `cbor:"2,keyasint,omitempty"`
	Large bool   `cbor:"3,keyasint,omitempty"`
	// Reserved says that the caller now has the reservation.
	Reserved bool `cbor:"4,keyasint,omitempty"`
}

// putRequest renews a reservation, or ends it, with a result or without.
type putRequest struct {
	rpc.Payload `cbor:"-"`
	Key         Key    `cbor:"1,keyasint"`
	Basis       *Basis `cbor:"2,keyasint,omitempty"`
	Renew       bool   `cbor:"3,keyasint,omitempty"`
}

// Store has one node's results, and reaches those of others. It is safe for concurrent use.
type Store struct {
	// MaxBytes is the size of the largest Groups that is worth putting.
	MaxBytes int64

	rt       sched.Runtime
	endpoint *rpc.Endpoint
	kept     *lru.Cache[Key, Result]

	mu           sync.Mutex
	reservations map[Key]*reservation
	reserved     uint64
}

type reservation struct {
	number uint64
	start  int64
	lapses time.Duration // guarded by Store.mu
	ended  chan struct{}
}

// New returns a Store of at most so many bytes of a pool, and registers its peer calls.
func New(rt sched.Runtime, endpoint *rpc.Endpoint, pool *memory.Pool, ceiling int64) *Store {
	s := &Store{
		MaxBytes: min(ceiling/entryShare, rpc.MaxMessageBytes/2),
		rt:       rt, endpoint: endpoint, kept: lru.New[Key, Result](ceiling), reservations: map[Key]*reservation{},
	}
	pool.Cache("results", ceiling, s.kept.Bytes, s.kept.Resize)
	getMethod.Handle(endpoint, s.serveGet)
	putMethod.Handle(endpoint, s.servePut)
	return s
}

// Clear forgets every result.
func (s *Store) Clear() { s.kept.Clear() }

func (s *Store) serveGet(ctx context.Context, req *getRequest) (*getReply, error) {
	switch result, found := s.kept.Get(req.Key); {
	case found && len(result.Groups) > smallBytes && !req.Large:
		return &getReply{Large: true}, nil
	case found:
		return &getReply{Payload: rpc.Payload{Bytes: result.Groups}, Basis: result.Basis}, nil
	}
	other := s.reserve(req.Key, req.Start)
	if other == nil || other.start != req.Start {
		return &getReply{Reserved: other == nil}, nil
	}
	s.rt.Wait(ctx, other.ended, reservationWait)
	return &getReply{Busy: other.number}, nil
}

// reserve returns another's reservation of a key, or else makes one.
func (s *Store) reserve(key Key, start int64) *reservation {
	now := s.rt.Uptime()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.reservations, func(_ Key, c *reservation) bool { return c.lapses <= now })
	other := s.reservations[key]
	if other == nil {
		s.reserved++
		s.reservations[key] = &reservation{s.reserved, start, now + reservationTime, make(chan struct{})}
	}
	return other
}

func (s *Store) servePut(_ context.Context, req *putRequest) (*struct{}, error) {
	if req.Basis != nil {
		result := Result{req.Basis, bytes.Clone(req.Bytes)}
		s.kept.Put(req.Key, result, result.bytes())
	}
	now := s.rt.Uptime()
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.reservations[req.Key]; c != nil && req.Renew {
		c.lapses = now + reservationTime
	} else if c != nil {
		delete(s.reservations, req.Key)
		close(c.ended)
	}
	return &struct{}{}, nil
}
