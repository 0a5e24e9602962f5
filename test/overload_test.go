package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Agents of many tenants send without a pause while every node freezes for longer than they wait, and then
// restarts. Links stall and stop, repair runs, and requests queue and are given up, all at once.
func TestAnOverloadedClusterComesBackByItself(t *testing.T) {
	const agents, rows, unpaced = 600, 200, 1e9
	f := start(t, harness.Config{NodeFlags: []string{"--cores=1"}},
		loadgen.Config{Series: agents * rows, Tenants: agents, Even: true, RequestRows: rows})
	f.d.Client.Use(harness.URLs(f.Nodes...)...)
	f.d.Timeout = 4 * time.Second
	sending, stop := context.WithCancel(f.ctx)
	defer stop()
	sent := make(chan error, 1)
	go func() { sent <- f.d.NewAgents(unpaced).Run(sending) }()
	f.awaitRows(agents * rows / 2)

	f.must(harness.Each(f.Nodes, (*harness.Node).Pause))
	time.Sleep(f.d.Timeout + time.Second)
	f.must(harness.Each(f.Nodes, (*harness.Node).Resume))
	f.awaitRows(agents * rows)
	var givenUp float64
	for _, n := range f.Nodes {
		count, err := n.Counter(f.ctx, "stemma_ingest_given_up_requests_total")
		f.must(err)
		givenUp += count
	}
	require.Positive(t, givenUp, "the requests of agents that hung up meanwhile are dropped")

	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return errors.Join(n.Kill(f.ctx), n.Run(f.ctx)) }))
	f.awaitRows(agents * rows)
	for _, n := range f.Nodes {
		f.must(n.Healthy(f.ctx))
	}
	stop()
	f.must(<-sent)
	f.must(f.Check(f.ctx, f.d))
}
