package simnet_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// echo answers after a second, and counts the requests that it took and those that were cancelled.
type echo struct {
	process           *simsched.Process
	served, cancelled int
}

func (e *echo) Serve(ctx context.Context, _ string, req rpc.Message) rpc.Message {
	e.served++
	if !sched.Sleep(ctx, e.process, time.Second) {
		e.cancelled++
	}
	return req
}

func TestCallsUnderFaults(t *testing.T) {
	for name, c := range map[string]struct {
		fault             func(*simnet.Network, *simsched.Process)
		fails             bool
		served, cancelled int
	}{
		"none":        {fault: func(*simnet.Network, *simsched.Process) {}, served: 1},
		"request cut": {fault: func(n *simnet.Network, _ *simsched.Process) { n.Cut("client", "server") }, fails: true},
		"reply cut":   {fault: func(n *simnet.Network, _ *simsched.Process) { n.Cut("server", "client") }, fails: true, served: 1},
		"doubled":     {fault: func(n *simnet.Network, _ *simsched.Process) { n.Faults.Duplicate = 1 }, served: 2},
		"dead":        {fault: func(_ *simnet.Network, p *simsched.Process) { p.Kill() }, fails: true},
		"dies": {
			fault: func(_ *simnet.Network, p *simsched.Process) { p.World().After(time.Second/2, p.Kill) },
			fails: true, served: 1,
		},
		"frozen": {
			fault: func(_ *simnet.Network, p *simsched.Process) { p.Pause(); p.World().After(time.Minute, p.Resume) },
			fails: true, served: 1, cancelled: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := simsched.New(1)
			network, server := simnet.New(w), &echo{process: w.NewProcess("server")}
			network.Listen(server.process, "server", server)
			c.fault(network, server.process)
			require.NoError(t, w.Run(func(p *simsched.Process) {
				ctx, cancel := p.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				req := rpc.Message{Head: []byte("head"), Body: []byte("body")}
				reply, err := network.Transport(p, "client").Call(ctx, "server", "echo", req)
				require.Equal(t, c.fails, err != nil)
				if err == nil {
					require.Equal(t, req, reply)
				}
				sched.Sleep(t.Context(), p, time.Hour)
			}))
			require.Equal(t, c.served, server.served)
			require.Equal(t, c.cancelled, server.cancelled)
		})
	}
}
