package results

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A query does without the store if a call takes smallTimeout, or largeTimeout with a large result.
const smallTimeout, largeTimeout = 300 * time.Millisecond, 2 * time.Second

// Slot is one query's use of one key.
type Slot struct {
	// Result has no Basis if there was none.
	Result

	store *Store
	addr  string
	key   Key
	// stopRenewing is set if the query has reserved the key.
	stopRenewing context.CancelFunc
}

// Open gets a result from the node at addr. If another query is computing it from the same start, it waits for that one, but for no second.
// It calls makeRoom before it asks for a large result. Unless it fails, the caller must close the slot.
func (s *Store) Open(ctx context.Context, addr string, key Key, start int64, makeRoom func() error) (*Slot, error) {
	slot, req := &Slot{store: s, addr: addr, key: key}, getRequest{Key: key, Start: start}
	for awaited := uint64(0); ; {
		limited, cancel := s.rt.WithTimeout(ctx, timeout(req.Large))
		reply, err := getMethod.Call(limited, s.endpoint, addr, &req)
		cancel()
		switch {
		case err != nil:
			return nil, err
		case reply.Large:
			if err := makeRoom(); err != nil {
				return nil, err
			}
			req.Large = true
			continue
		case reply.Basis != nil:
			slot.Result = Result{reply.Basis, reply.Bytes}
		case reply.Reserved:
			slot.renew(ctx)
		case reply.Busy != 0 && !req.Large && (awaited == 0 || awaited == reply.Busy):
			awaited = reply.Busy
			continue
		}
		return slot, nil
	}
}

func timeout(large bool) time.Duration {
	if large {
		return largeTimeout
	}
	return smallTimeout
}

func (s *Slot) renew(ctx context.Context) {
	ctx, s.stopRenewing = context.WithCancel(ctx)
	s.store.rt.Go(func() {
		for sched.Sleep(ctx, s.store.rt, reservationTime/3) {
			s.send(ctx, &putRequest{Key: s.key, Renew: true})
		}
	})
}

// Close ends any reservation, and stores a newer result unless that has no Basis.
func (s *Slot) Close(ctx context.Context, newer Result) {
	if s.stopRenewing != nil {
		s.stopRenewing()
	}
	req := &putRequest{Payload: rpc.Payload{Bytes: newer.Groups}, Key: s.key, Basis: newer.Basis}
	if newer.Basis != nil {
		s.send(ctx, req) // while the query is still charged for it
	} else if s.stopRenewing != nil {
		s.store.rt.Go(func() { s.send(ctx, req) })
	}
}

func (s *Slot) send(ctx context.Context, req *putRequest) {
	ctx, cancel := s.store.rt.WithTimeout(context.WithoutCancel(ctx), timeout(len(req.Bytes) > smallBytes))
	defer cancel()
	_, _ = putMethod.Call(ctx, s.store.endpoint, s.addr, req) // a reservation lapses, and a result is computed again
}
