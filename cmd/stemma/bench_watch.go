package main

import (
	"context"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/bench"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type benchWatch struct {
	operator
	Duration    time.Duration `help:"When to stop." default:"1m"`
	Convergence bool          `help:"Also ask for the status every 2 seconds, which costs every node some CPU."`
	Lost        string        `placeholder:"NODE" help:"Instead, time the way back to three copies. Start this, and then wipe or forget that node."`
	DiskRate    byteSize      `help:"With --lost, the disks' cap in a second, to give the result in units of it."`
}

func (c *benchWatch) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	report, err := c.watch(ctx, client)
	return reportFlags{JSON: c.JSON}.print(report, c.explain(err))
}

func (c *benchWatch) watch(ctx context.Context, client *adminapi.Client) (*bench.Report, error) {
	env := bench.Env{Progress: os.Stderr}
	if c.Lost != "" {
		return bench.WatchLoss(ctx, env, client, quorum.NodeID(c.Lost), int64(c.DiskRate), c.Duration)
	}
	return bench.Watch(ctx, env, client, c.Duration, c.Convergence)
}
