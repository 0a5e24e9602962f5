package vitals

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// A ping is one small packet. It passes a link with the wrong MTU, and usually one that loses a third of its packets, and no write does.
// So a watched node must also echo several full packets: whenever calls are late, after a miss, and now and then.

const (
	// echoBytes is more than a jumbo frame.
	echoBytes = 10 << 10
	// turnsPerEcho is how many of a watched node's turns share one echo, while no call is late. An idle node sends them only to one that is healing.
	turnsPerEcho = 4
	// echoesAfterMiss is how many must pass in a row before a node that has missed one, or stalled, is trusted on pings again.
	echoesAfterMiss = 3
	// echoTimeout allows for a link that a rebuild has filled.
	echoTimeout = 2 * pingTimeout
	// An answer has stalled if it took stallTime longer than the quickest, which is TCP's least wait for a lost packet.
	// A link is lossy while lossyFrom of the last eight have.
	stallTime, lossyFrom = 200 * time.Millisecond, 4
)

type ballast struct {
	rpc.Payload `cbor:"-"`
}

var (
	echo       = rpc.NewMethod[ballast, ballast]("vitals.echo")
	someWeight = ballast{rpc.Payload{Bytes: make([]byte, echoBytes)}}
)

func serveEcho(context.Context, *ballast) (*ballast, error) { return &someWeight, nil }

// sendEcho fails unless the way to a node carries echoBytes, in both directions.
func (m *Monitor) sendEcho(ctx context.Context, n quorum.Node) error {
	ctx, cancel := m.rt.WithTimeout(ctx, m.cfg.Endpoint.Stretch(echoTimeout))
	defer cancel()
	reply, err := echo.Call(ctx, m.cfg.Endpoint, rpc.Address(n), &someWeight)
	if err == nil {
		rpc.FreeBuffer(reply.Bytes)
	} else if _, refused := errors.AsType[*rpc.RemoteError](err); refused {
		return nil // release 0.7.1 lacks the method, but has read the request
	}
	return err
}

// stalls is which of a node's last eight answers have stalled. Each may be quick on a lossy link, and so may two in a row.
type stalls struct {
	bits     uint8
	quickest time.Duration
}

// add takes in how long a ping took and its echo, if there was one, and reports whether either stalled.
func (s *stalls) add(ping, echo time.Duration) bool {
	s.quickest, s.bits = min(cmp.Or(s.quickest, ping), ping), s.bits<<1
	stalled := max(ping, echo) >= s.quickest+stallTime
	if stalled {
		s.bits++
	}
	return stalled
}

func (s *stalls) lossy() bool { return bits.OnesCount8(s.bits) >= lossyFrom }
