package wire

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// AskTimeout is how long each control process has to answer a Client.
const AskTimeout = 2 * time.Second

// MoreTelling returns whichever failure of one call to two processes is likelier the active controller's word, or else the later.
func MoreTelling(earlier, later error) error {
	weight := func(err error) int {
		remote, ok := errors.AsType[*rpc.RemoteError](err)
		switch {
		case !ok, errors.Is(err, rpc.ErrOtherCluster):
			return 0
		case remote.Unwrap() != nil: // callers act on those
			return 3
		case IsInactive(err):
			return 1
		}
		return 2
	}
	if weight(earlier) > weight(later) {
		return earlier
	}
	return later
}

// IsInactive reports whether a call has failed because the process that it reached is not the active controller.
func IsInactive(err error) bool {
	return err != nil && (strings.Contains(err.Error(), ErrNoLeader.Error()) || strings.Contains(err.Error(), ErrReplaced.Error()))
}

// Client reaches control from a program that is not a node.
type Client struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	Addrs    []string
}

// NewClient returns a Client on the real network, and a function that closes its connections.
func NewClient(cfg transport.Config, name quorum.NodeID, addrs []string) (_ Client, closeAll func()) {
	peers := transport.NewClient(cfg)
	endpoint := rpc.NewEndpoint(sched.Real, peers, cfg.Cluster, name)
	return Client{Runtime: sched.Real, Endpoint: endpoint, Addrs: addrs}, peers.Close
}

// Overview returns control's view of the fleet.
func (c Client) Overview(ctx context.Context) (*Overview, error) {
	return ask(ctx, c, GetOverview, &Empty{})
}

// Form makes one attempt to form a cluster.
func (c Client) Form(ctx context.Context, req FormRequest) error {
	_, err := ask(ctx, c, Form, &req)
	return err
}

// Identify makes one attempt to tell an empty control which cluster it is to rebuild.
func (c Client) Identify(ctx context.Context, id quorum.ClusterID) error {
	_, err := ask(ctx, c, Identify, &id)
	return err
}

// ask tries each process in turn, until one has the active controller's answer.
func ask[Req, Reply any](ctx context.Context, c Client, m rpc.Method[Req, Reply], req *Req) (_ *Reply, failures error) {
	for _, addr := range c.Addrs {
		asking, cancel := c.Runtime.WithTimeout(ctx, AskTimeout)
		reply, err := m.Call(asking, c.Endpoint, addr, req)
		cancel()
		if err == nil || errors.Is(err, ErrTooFewNodes) || errors.Is(err, ErrBehind) || errors.Is(err, ErrRefused) {
			return reply, err
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// Name is what every control process calls its rpc.Endpoint.
const Name = rpc.Control

// ErrNoLeader says that no control process is active, as far as this one knows.
var ErrNoLeader = errors.New("control has no leader at the moment")
