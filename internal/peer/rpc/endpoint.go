package rpc

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Address returns the address that reaches only the given node, so that another
// node that has taken over its port is never mistaken for it.
func Address(n quorum.Node) string { return string(n.ID) + "@" + n.Addr }

func splitAddress(addr string) (node quorum.NodeID, hostPort string) {
	if at := strings.LastIndexByte(addr, '@'); at >= 0 {
		return quorum.NodeID(addr[:at]), addr[at+1:]
	}
	return "", addr
}

// Endpoint is one process's end of all its calls. It checks whom each message
// is for.
type Endpoint struct {
	// Open, if set before any call arrives, says whether the process serves others yet, or still.
	Open func() bool
	// Build is what the process runs. Only the simulator changes it, to play an earlier release.
	Build compat.Build
	// Raised, if set before the first call, is run whenever Version rises.
	Raised func()
	// Yield, if set before the first call, lets requests go before background calls.
	Yield func()

	cluster    string
	identity   atomic.Uint64
	generation atomic.Uint64
	version    atomic.Uint32
	self       quorum.NodeID
	transport  Transport
	health     health
	healers    healers
	chosen     chosenWork

	mu      sync.RWMutex
	methods map[string]served
}

// served is a method's handler, for remote and for local callers.
type served struct {
	remote func(ctx context.Context, head, body []byte) Message
	local  any
	always bool
}

// NewEndpoint returns the endpoint of the process named self.
func NewEndpoint(rt sched.Runtime, transport Transport, cluster string, self quorum.NodeID) *Endpoint {
	e := &Endpoint{Build: compat.This(), cluster: cluster, self: self, transport: transport, methods: map[string]served{}}
	e.health = health{rt: rt, silent: map[quorum.NodeID]silence{}, late: map[quorum.NodeID]struct{}{}}
	e.health.back, e.healers.rt = map[quorum.NodeID]time.Duration{}, rt
	e.health.nextPing = map[quorum.NodeID]time.Duration{}
	ping.Handle(e, servePing)
	return e
}

// Self returns the process's name.
func (e *Endpoint) Self() quorum.NodeID { return e.self }

// Cluster returns the identity of the process's cluster, or 0 if it knows of none.
func (e *Endpoint) Cluster() quorum.ClusterID { return quorum.ClusterID(e.identity.Load()) }

// SetCluster has every message carry an identity, and those that carry another refused.
func (e *Endpoint) SetCluster(id quorum.ClusterID) { e.identity.Store(uint64(id)) }

// SetGeneration has every message carry the generation of the control that seated this start, and those of a rival refused.
func (e *Endpoint) SetGeneration(generation uint64) { e.generation.Store(generation) }

// speaksFor returns the identity that a call carries. A process that has none of its own passes
// on that of the request it is serving, so that forwarding does not let a stranger in.
func (e *Endpoint) speaksFor(ctx context.Context) quorum.ClusterID {
	if own := e.Cluster(); own != 0 {
		return own
	}
	return requestOf(ctx).cluster
}

type callerKey struct{}

// requestOf returns the envelope of the request that a handler is serving.
func requestOf(ctx context.Context) envelope {
	env, _ := ctx.Value(callerKey{}).(envelope)
	return env
}

// Caller returns the name of the process whose request a handler is serving.
func Caller(ctx context.Context) quorum.NodeID { return requestOf(ctx).from }

// Serve implements Handler.
func (e *Endpoint) Serve(ctx context.Context, method string, req Message) Message {
	env, rest, err := e.open(req.Head, e.Cluster())
	handler, ok := e.handler(method)
	if err == nil && !handler.always && e.Open != nil && !e.Open() {
		err = fmt.Errorf("%s is starting or stopping", e.self)
	}
	if err != nil {
		return e.refuse(env, err, nil)
	}
	if !ok {
		return e.refuse(env, fmt.Errorf("%s does not serve %q", e.self, method), nil)
	}
	if isChosenFor(method) {
		e.chosen.running.Add(1)
		defer e.chosen.end(e.health.rt)
	}
	return handler.remote(context.WithValue(ctx, callerKey{}, env), rest, req.Body)
}

func (e *Endpoint) handler(method string) (served, bool) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	handler, ok := e.methods[method]
	return handler, ok
}
