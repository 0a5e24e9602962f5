package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// ledBy is the KV of a process that never leads.
type ledBy struct {
	control.KV
	leader string
}

func (kv ledBy) Leader() string { return kv.leader }

// withStaleName runs a test with two control processes. The name of the leader leads to the follower until mend is called.
func withStaleName(t *testing.T, test func(p *simsched.Process, client *rpc.Endpoint, mend func())) {
	world := simsched.New(1)
	require.NoError(t, world.Run(func(p *simsched.Process) {
		network := simnet.New(world)
		for _, addr := range []string{"follower", "leader"} {
			e := rpc.NewEndpoint(p, network.Transport(p, addr), "c", wire.Name)
			control.New(control.Config{Runtime: p, Endpoint: e, Addr: addr, KV: ledBy{leader: "leader"}})
			if addr == "leader" {
				wire.GetOverview.Handle(e, func(context.Context, *wire.Empty) (*wire.Overview, error) { return &wire.Overview{}, nil })
			}
			network.Listen(p, addr, e)
		}
		mend := network.Misname("leader", "follower")
		test(p, rpc.NewEndpoint(p, network.Transport(p, "n"), "c", "n"), func() {
			mend()
			sched.Sleep(t.Context(), p, 2*time.Second)
		})
	}))
}

func TestNoControlProcessAnswersForTwo(t *testing.T) {
	withStaleName(t, func(p *simsched.Process, client *rpc.Endpoint, mend func()) {
		awaited := func() []string {
			return wire.Awaited(compat.Newest, wire.Canvass(t.Context(), p, client, []string{"follower", "leader"}), nil)
		}
		require.Equal(t, []string{"control process leader is down"}, awaited())
		mend()
		awaited() // over the connection that it has
		require.Empty(t, awaited())
	})
}

func TestAFollowerStopsForwardingToTheWrongProcess(t *testing.T) {
	withStaleName(t, func(p *simsched.Process, e *rpc.Endpoint, mend func()) {
		overview := func() error {
			_, err := wire.Client{Runtime: p, Endpoint: e, Addrs: []string{"follower"}}.Overview(t.Context())
			return err
		}
		require.Error(t, overview())
		mend()
		require.Error(t, overview(), "over the connection that it has")
		require.NoError(t, overview())
	})
}
