// Package ask calls other nodes on an operator's behalf. Every call has a time
// limit, so that one silent node cannot hold up the answer about the others.
package ask

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Peers is what a node needs to call the others by their ids.
type Peers struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
}

// ErrNoAnswer ends a call that has run out of time.
var ErrNoAnswer = errors.New("no answer")

// One calls one node, for at most limit.
func One[Req, Reply any](
	ctx context.Context, p Peers, m rpc.Method[Req, Reply], node quorum.NodeID, req *Req, limit time.Duration,
) (*Reply, error) {
	bounded, cancel := p.Runtime.WithTimeout(ctx, limit)
	defer cancel()
	reply, err := m.Call(bounded, p.Endpoint, p.View.Addr(node), req)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w in %v", ErrNoAnswer, limit.Round(time.Millisecond))
	}
	return reply, err
}

// All calls the nodes at once. For each it returns a reply or an error.
func All[Req, Reply any](
	ctx context.Context, p Peers, m rpc.Method[Req, Reply], nodes []quorum.NodeID, req *Req, limit time.Duration,
) ([]*Reply, []error) {
	replies, errs := make([]*Reply, len(nodes)), make([]error, len(nodes))
	p.Each(len(nodes), len(nodes), func(i int) { replies[i], errs[i] = One(ctx, p, m, nodes[i], req, limit) })
	return replies, errs
}

// Each runs f(0) to f(n-1), width at a time.
func (p Peers) Each(n, width int, f func(i int)) {
	_ = sched.Each(p.Runtime, n, width, func(i int) error {
		f(i)
		return nil
	})
}

// Timeout bounds a call that a node answers from memory.
const Timeout = 5 * time.Second

// Nodes returns the cluster's nodes, less the forgotten, by id.
func (p Peers) Nodes() []quorum.Node {
	return slices.DeleteFunc(p.View.Nodes(), func(n quorum.Node) bool { return n.Forgotten })
}

const (
	// Staggered work begins in at most staggerWaves of at least staggerWidth, each when the last has ended or after staggerGap.
	staggerWaves, staggerWidth = 16, 6
	staggerGap                 = 40 * time.Millisecond
)

// Stagger calls f(0) to f(n-1), and waits for all. It is for work that may have each node call all
// its partners. Clients would feel a whole fleet doing that at the same instant.
func (p Peers) Stagger(ctx context.Context, n int, f func(i int)) {
	tasks := sched.NewGroup(p.Runtime)
	defer tasks.Wait()
	width, ended := max(n/staggerWaves+1, staggerWidth), make([]chan struct{}, n)
	var due time.Duration
	for i := range n {
		if i%width == 0 {
			due = p.Runtime.Uptime() + staggerGap
		}
		if i >= width {
			p.Runtime.Wait(ctx, ended[i-width], max(due-p.Runtime.Uptime(), 0))
		}
		ended[i] = make(chan struct{})
		tasks.Go(func() {
			defer close(ended[i])
			f(i)
		})
	}
}
