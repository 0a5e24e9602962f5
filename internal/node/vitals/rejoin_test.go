package vitals

import (
	"context"
	"errors"
	"fmt"
	"sync"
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

func TestABriefCutAtTheEndOfAReturnDoesNotLeaveANodeUnready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := rpc.NewEndpoint(sched.Real, new(countedCalls), "c", "self")
		m := New(Config{Runtime: sched.Real, Endpoint: endpoint, Nodes: func() []quorum.Node { return nil }})
		m.toldAt = sched.Real.Uptime() - 2*aloneAfter
		cut := func(peers ...*peer) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.peers = peers
		}
		silent := &peer{watched: true, missed: silentAfter}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The second cut comes and goes between two rounds of Run.
		cutAgain := sync.OnceFunc(func() {
			cut(silent)
			time.AfterFunc(steadyLooks*rejoinLook, func() { cut() })
		})
		go m.Rejoin(ctx, func() bool { return true }, cutAgain)

		cut(silent)
		m.noteStranded()
		cut()
		require.ErrorIs(t, m.Unready(), errRejoining)
		time.Sleep(maxRejoin)
		require.NoError(t, m.Unready())
	})
}
