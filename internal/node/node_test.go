package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// A start registers and the reply is lost. A dead start's delayed registration
// then passes it, so that control refuses its nonce for good.
func TestAStartThatWasOvertakenRegistersAgain(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		network, disk := simnet.New(p.World()), simdisk.New(1)
		controller := rpc.NewEndpoint(p, nil, "c", wire.Name)
		var overtaken uint64
		wire.Register.Handle(controller, func(_ context.Context, r *wire.Registration) (*wire.Registered, error) {
			if overtaken == 0 || overtaken == r.Nonce {
				overtaken = r.Nonce
				return nil, wire.ErrOvertaken
			}
			return &wire.Registered{Seal: quorum.Seal{Start: 3}}, nil
		})
		network.Listen(p, "control:1", controller)

		parts, err := bucket.Local(disk.Dir(p, "bucket"))
		require.NoError(t, err)
		ctx, cancel := p.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		n, err := node.Open(ctx, node.Config{
			Cluster: "c", Self: quorum.Node{ID: "n"}, Controls: []string{"control:1"},
			Runtime: p, Transport: network.Transport(p, "n:1"), Dir: disk.Dir(p, "data"), Bucket: parts,
		})
		require.NoError(t, err)
		require.NoError(t, n.Start(ctx))
		require.True(t, n.View.Active())
		require.NoError(t, n.Stop(ctx))
	}))
}
