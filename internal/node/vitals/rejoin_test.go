package vitals

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

type countedCalls struct{ atomic.Int64 }

func (c *countedCalls) Call(context.Context, string, string, rpc.Message) (rpc.Message, error) {
	c.Add(1)
	return rpc.Message{}, errors.New("no answer")
}

func (*countedCalls) Redial(string, time.Duration) {}

func TestANodeThatReturnsToAVeryLargeFleetConnectsOnlyAsNeeded(t *testing.T) {
	for others, want := range map[int]int64{400: 800, 1000: 0} {
		synctest.Test(t, func(t *testing.T) {
			nodes, calls := make([]quorum.Node, others), new(countedCalls)
			for i := range nodes {
				nodes[i] = quorum.Node{ID: quorum.NodeID(fmt.Sprint("n", i)), Addr: fmt.Sprint("n", i, ":1")}
			}
			endpoint := rpc.NewEndpoint(sched.Real, calls, "c", "self")
			New(Config{Runtime: sched.Real, Endpoint: endpoint, Nodes: func() []quorum.Node { return nodes }}).greet(t.Context())
			require.Equal(t, want, calls.Load())
		})
	}
}
