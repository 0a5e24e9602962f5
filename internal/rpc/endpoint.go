package rpc

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/quorum"
	"github.com/corvane-telemetry/stemma/internal/sched"
)

// Version is the version of the messages between processes. Adding a field or a
// method keeps it; a process refuses messages of any other version.
const Version = 1

// Address returns the address that reaches only the given node, so that another
// node that has taken over its port is never mistaken for it.
func Address(n quorum.Node) string { return string(n.ID) + "@" + n.Addr }

func splitAddress(addr string) (node quorum.NodeID, hostPort string) {
	if at := strings.LastIndexByte(addr, '@'); at >= 0 {
		return quorum.NodeID(addr[:at]), addr[at+1:]
	}
	return "", addr
}

// envelope precedes every request and reply in a message's head.
type envelope struct {
	Version int              `cbor:"1,keyasint"`
	Cluster string           `cbor:"2,keyasint"`
	From    quorum.NodeID    `cbor:"3,keyasint,omitempty"`
	To      quorum.NodeID    `cbor:"4,keyasint,omitempty"`
	Horizon extent.Day       `cbor:"5,keyasint"`
	Error   string           `cbor:"6,keyasint,omitempty"`
	Is      string           `cbor:"7,keyasint,omitempty"` // the text of the sentinel that Error wraps
	Stale   []*quorum.Record `cbor:"8,keyasint,omitempty"`
}

// Endpoint is one process's end of all its calls. It checks whom each message
// is for, and spreads the retention horizon.
type Endpoint struct {
	// Open, if set before any call arrives, says whether the process serves others yet, or still.
	Open func() bool

	cluster   string
	self      quorum.NodeID
	transport Transport
	horizon   atomic.Int32
	health    health

	mu      sync.RWMutex
	methods map[string]served
}

// served is a method's handler, for remote and for local callers.
type served struct {
	remote func(ctx context.Context, head, body []byte) Message
	local  any
}

// NewEndpoint returns the endpoint of the process named self.
func NewEndpoint(rt sched.Runtime, transport Transport, cluster string, self quorum.NodeID) *Endpoint {
	e := &Endpoint{cluster: cluster, self: self, transport: transport, methods: map[string]served{}}
	e.health = health{rt: rt, silent: map[quorum.NodeID]silence{}}
	e.horizon.Store(int32(extent.MinDay))
	return e
}

// Self returns the process's name.
func (e *Endpoint) Self() quorum.NodeID { return e.self }

// Horizon returns the first day that is still retained.
func (e *Endpoint) Horizon() extent.Day { return extent.Day(e.horizon.Load()) }

// AdvanceHorizon raises the horizon to day, if that is later.
func (e *Endpoint) AdvanceHorizon(day extent.Day) {
	for old := e.horizon.Load(); int32(day) > old && !e.horizon.CompareAndSwap(old, int32(day)); {
		old = e.horizon.Load()
	}
}

type callerKey struct{}

// Caller returns the name of the process whose request a handler is serving.
func Caller(ctx context.Context) quorum.NodeID {
	caller, _ := ctx.Value(callerKey{}).(quorum.NodeID)
	return caller
}

// Serve implements Handler.
func (e *Endpoint) Serve(ctx context.Context, method string, req Message) Message {
	env, rest, err := e.open(req.Head)
	if err == nil {
		err = e.admit(env)
	}
	if err == nil && e.Open != nil && !e.Open() {
		err = fmt.Errorf("%s is starting or stopping", e.self)
	}
	if err != nil {
		return e.refuse(err, nil)
	}
	handler, ok := e.handler(method)
	if !ok {
		return e.refuse(fmt.Errorf("%s does not serve %q", e.self, method), nil)
	}
	return handler.remote(context.WithValue(ctx, callerKey{}, env.From), rest, req.Body)
}

func (e *Endpoint) handler(method string) (served, bool) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	handler, ok := e.methods[method]
	return handler, ok
}

// seal encodes an envelope and the message, if any, that follows it.
func (e *Endpoint) seal(env envelope, msg any) (Message, error) {
	env.Version, env.Cluster, env.From, env.Horizon = Version, e.cluster, e.self, e.Horizon()
	head, err := cbor.Marshal(&env)
	if err != nil || msg == nil {
		return Message{Head: head}, err
	}
	encoded, err := cbor.Marshal(msg)
	out := Message{Head: append(head, encoded...)}
	if carrier, ok := msg.(payloadCarrier); ok {
		out.Body, out.Recycle = carrier.payload().Bytes, carrier.payload().Recycle
	}
	return out, err
}

func (e *Endpoint) open(head []byte) (env envelope, rest []byte, err error) {
	if rest, err = decoding.UnmarshalFirst(head, &env); err != nil {
		return env, nil, fmt.Errorf("malformed message: %w", err)
	}
	return env, rest, nil
}

// admit checks that a message is meant for this process, and takes its horizon.
func (e *Endpoint) admit(env envelope) error {
	switch {
	case env.Version != Version:
		return fmt.Errorf("%s speaks message version %d, and %s speaks %d", env.From, env.Version, e.self, Version)
	case env.Cluster != e.cluster:
		return fmt.Errorf("%w: %s is in %q, and %s in %q", ErrOtherCluster, env.From, env.Cluster, e.self, e.cluster)
	case env.To != "" && env.To != e.self:
		return fmt.Errorf("the address of %s now belongs to %s", env.To, e.self)
	}
	e.AdvanceHorizon(env.Horizon)
	return nil
}

// refuse encodes a failure so that the caller can recognise the given sentinels in it.
func (e *Endpoint) refuse(failure error, sentinels []error) Message {
	env := envelope{Error: failure.Error()}
	if stale, ok := errors.AsType[*quorum.StaleError](failure); ok {
		env.Stale = stale.Records
	}
	for _, sentinel := range sentinels {
		if errors.Is(failure, sentinel) {
			env.Is = sentinel.Error()
		}
	}
	msg, _ := e.seal(env, nil) // an envelope always encodes
	return msg
}
