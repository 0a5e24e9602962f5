package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// latePeer is a transport to one endpoint, which answers late.
type latePeer struct{ *rpc.Endpoint }

func (p latePeer) Call(ctx context.Context, _, method string, req rpc.Message) (rpc.Message, error) {
	time.Sleep(100 * time.Millisecond)
	return p.Serve(ctx, method, req), nil
}

func (latePeer) Redial(string, time.Duration) {}

// congest has the router find that all its calls are answered late.
func (d door) congest() {
	for range 100 {
		_, _ = forward.Call(d.t.Context(), d.endpoint, rpc.Address(quorum.Node{ID: "peer", Addr: "peer:1"}), &shipment{}) // a refusal will do
	}
	require.True(d.t, d.isCongested())
}

func TestInACongestedFleetAStepLastsAsLongAsItsRequest(t *testing.T) {
	atDoor(t, func(d door) {
		lasts := func() time.Duration {
			began := time.Now()
			ctx, cancel := d.step(d.t.Context(), replicateTimeout, func() bool { return false })
			defer cancel()
			<-ctx.Done()
			return time.Since(began)
		}
		require.Equal(t, replicateTimeout, lasts())
		d.congest()
		require.Equal(t, writeTimeout, lasts())
	})
}

func TestACongestedFleetRefusesSlowly(t *testing.T) {
	atDoor(t, func(d door) {
		refusedAfter := func(mayWait bool) time.Duration {
			began := time.Now()
			_, _, err := d.Admit(d.t.Context(), "large", 10_000, mayWait)
			require.ErrorIs(t, err, ErrOverloaded)
			return time.Since(began)
		}
		d.fill(10_000, func(int) string { return "large" })
		require.Equal(t, maxWait, refusedAfter(true))
		d.congest()
		require.Greater(t, refusedAfter(true), 2*maxWait)
		require.Zero(t, refusedAfter(false), "unless there is no memory to keep the request in")
	})
}
