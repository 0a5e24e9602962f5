package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

func TestARedialConnectsAgainAndBreaksNoCall(t *testing.T) {
	cfg, arrived, finish := transport.Config{Cluster: "c"}, make(chan struct{}, 2), make(chan struct{})
	l, _ := serveAt(t, "127.0.0.1:0", cfg, func(context.Context, string, rpc.Message) rpc.Message {
		arrived <- struct{}{}
		<-finish
		return rpc.Message{}
	})
	c, addr, ended := client(t, cfg), l.Addr().String(), make(chan error)
	go func() {
		_, err := c.Call(t.Context(), addr, "slow", rpc.Message{})
		ended <- err
	}()
	<-arrived
	require.Eventually(t, func() bool { // a third shows that the second has taken the place of the first
		c.Redial(addr, 0)
		return l.accepted.Load() >= 3
	}, time.Minute, time.Millisecond)
	close(finish)
	require.NoError(t, <-ended)
	require.Empty(t, arrived)
}

func TestAnAddressThatLeadsToAnotherClusterIsDialledAgain(t *testing.T) {
	l, _ := serveAt(t, "127.0.0.1:0", transport.Config{Cluster: "theirs"}, echo)
	c := client(t, transport.Config{Cluster: "ours"})
	require.Eventually(t, func() bool {
		_, err := c.Call(t.Context(), l.Addr().String(), "m", rpc.Message{})
		return err != nil && l.accepted.Load() > 1
	}, time.Minute, 10*time.Millisecond)
}
