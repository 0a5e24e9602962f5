package api

import (
	"io"
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// parseSlice is how long an import computes before it lets others go first.
const parseSlice = 2 * time.Millisecond

// newParsers returns the places of the imports that are computing. Turns do not hold back a tenant that is alone,
// and a thousand of its imports at once would keep even the probes from running.
func newParsers(shares *pace.Shares) *pace.Places {
	if shares == nil {
		return nil
	}
	each := sched.Cores()
	return shares.NewPlaces(math.MaxInt, pace.Most{pace.Alone: each, pace.Light: each, pace.Heavy: each})
}

// processor is an import's right to decompress and parse. Other writes do that in the turn that admits them.
type processor struct {
	q      *request
	places *pace.Places
	place  pace.Place
	turn   pace.Turn
	// since is when it was taken, or zero while it is not held.
	since time.Time
}

func (s *server) processorFor(q *request) *processor {
	return &processor{q: q, places: s.parsers, turn: s.Shares.Turn(q.lease.tenant)}
}

// take waits for the processor, which is not held.
func (p *processor) take() (err error) {
	if p.place, err = p.places.Take(p.q.Context(), p.q.lease.tenant); err == nil {
		err = p.turn.Begin(p.q.Context())
	}
	if p.since = time.Now(); err != nil {
		return asFailure(err)
	}
	return nil
}

// release comes before any wait.
func (p *processor) release() {
	p.turn.End()
	p.place.Leave()
	p.since = time.Time{}
}

// yield comes before each piece of work. It fails once the sender has gone.
func (p *processor) yield() error {
	if time.Since(p.since) < parseSlice {
		return nil
	}
	p.release()
	if err := p.q.checkSender(); err != nil {
		return err
	}
	return p.take()
}

// yieldingReader decompresses on a processor.
type yieldingReader struct {
	decoded io.Reader
	cpu     *processor
}

func (r yieldingReader) Read(buf []byte) (int, error) {
	if err := r.cpu.yield(); err != nil {
		return 0, err
	}
	return r.decoded.Read(buf)
}
