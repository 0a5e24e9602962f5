package ask

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// longLimit bounds a call to a node that is at work.
	longLimit = 2 * time.Minute
	// Meanwhile the node is pinged after each pingPause, and has pingLimit to answer.
	pingPause, pingLimit = time.Second, 5 * time.Second
)

var (
	// Ping is answered by every node that is running.
	Ping = rpc.NewMethod[struct{}, struct{}]("admin.ping")

	errSilent = errors.New("it has stopped answering")
	errStuck  = errors.New("it has not finished; its disk may have hung")
)

// Long is One for a call that may wait behind all the node's other work. It ends early if the node has frozen or is cut off.
// A call to this node itself may go on after that, so its request must stay as it is.
func Long[Req, Reply any](ctx context.Context, p Peers, m rpc.Method[Req, Reply], node quorum.NodeID, req *Req) (*Reply, error) {
	ctx, cancel := p.Runtime.WithTimeout(ctx, longLimit+pingLimit)
	defer cancel()
	return whileAnswering(ctx, p, node, pingLimit, func(ctx context.Context) (*Reply, error) { return detached(ctx, p, m, node, req) })
}

// Endless is for a call with no limit of its own. It ends once the node has been silent for some time.
func Endless[Req, Reply any](ctx context.Context, p Peers, m rpc.Method[Req, Reply], node quorum.NodeID, req *Req, silence time.Duration) (*Reply, error) {
	return whileAnswering(ctx, p, node, silence, func(ctx context.Context) (*Reply, error) { return m.Call(ctx, p.Endpoint, p.View.Addr(node), req) })
}

func whileAnswering[Reply any](ctx context.Context, p Peers, node quorum.NodeID, silence time.Duration, call func(context.Context) (*Reply, error)) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	silent, watcher := false, sched.NewGroup(p.Runtime)
	watcher.Go(func() {
		for !silent && sched.Sleep(ctx, p.Runtime, pingPause) {
			_, err := One(ctx, p, Ping, node, &struct{}{}, silence)
			silent = err != nil && ctx.Err() == nil
		}
		cancel()
	})
	reply, err := call(ctx)
	cancel()
	if watcher.Wait(); err != nil && silent {
		err = errSilent
	}
	return reply, err
}

// detached is One, but ends with ctx even if the node is this one, whose handler may be stuck in a hung disk.
func detached[Req, Reply any](ctx context.Context, p Peers, m rpc.Method[Req, Reply], node quorum.NodeID, req *Req) (*Reply, error) {
	if node != p.Endpoint.Self() {
		return One(ctx, p, m, node, req, longLimit)
	}
	var reply *Reply
	var err error
	done := make(chan struct{})
	p.Runtime.Go(func() {
		defer close(done)
		reply, err = One(ctx, p, m, node, req, longLimit)
	})
	if !p.Runtime.Wait(ctx, done, sched.Forever) {
		return nil, errStuck
	}
	return reply, err
}
