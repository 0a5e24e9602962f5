package etcd

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// backToSelf is a network in which every name leads to the caller.
type backToSelf struct{ self *rpc.Endpoint }

func (b *backToSelf) Call(ctx context.Context, _, method string, req rpc.Message) (rpc.Message, error) {
	return b.self.Serve(ctx, method, req), nil
}

func (*backToSelf) Redial(string, time.Duration) {}

func TestOneDiskDoesNotCountForTheNamesThatLeadToIt(t *testing.T) {
	network := &backToSelf{}
	network.self = rpc.NewEndpoint(sched.Real, network, "c", wire.Name)
	s, err := New(Config{Peers: []string{"a:1", "b:1", "c:1"}, Addr: "a:1", Listen: "127.0.0.1:0", Endpoint: network.self})
	require.NoError(t, err)
	s.waiting.Store(&copyOnDisk{})
	require.Equal(t, -1, founder(s.canvass(t.Context()), s.enoughDisks()))
	require.ErrorContains(t, *s.unreached.Load(), "leads to the control process a:1")
}
