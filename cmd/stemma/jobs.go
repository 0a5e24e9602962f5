package main

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type (
	flushCmd   struct{ jobCmd }
	compactCmd struct {
		jobCmd
		Force bool `help:"Also merge what another replica lacks with what it has, which makes its repair dearer."`
	}
	scrubCmd struct{ jobCmd }
)

func (c *flushCmd) Run(ctx context.Context) error { return c.run(ctx, adminapi.Flush) }
func (c *scrubCmd) Run(ctx context.Context) error { return c.run(ctx, adminapi.Scrub) }

func (c *compactCmd) Run(ctx context.Context) error {
	if c.Force {
		return c.run(ctx, adminapi.ForcedCompact)
	}
	return c.run(ctx, adminapi.Compact)
}

// jobProgressInterval is how often a job's node is looked at while it works.
const jobProgressInterval = 5 * time.Second

type jobCmd struct {
	operator
	Node quorum.NodeID `arg:"" optional:"" help:"The node's id. The default is the node at --addr."`
}

func (c *jobCmd) run(ctx context.Context, job adminapi.Job) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Done, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go c.watch(ctx, client, job)
		return client.Run(ctx, job, c.Node)
	})
	return err
}

func (c *jobCmd) watch(ctx context.Context, client *adminapi.Client, job adminapi.Job) {
	for start := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(jobProgressInterval):
		}
		if parts, err := client.PartsOf(ctx, c.Node); err == nil {
			progress("%6v  %s is running on %s, which has %d parts", time.Since(start).Round(time.Second), job, parts.Node, len(parts.Parts))
		}
	}
}
