package main

import (
	"context"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

type benchWatch struct {
	operator
	Duration    time.Duration `help:"When to stop." default:"1m"`
	Convergence bool          `help:"Also ask for the status every 2 seconds, which costs every node some CPU."`
}

func (c *benchWatch) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	report, err := bench.Watch(ctx, bench.Env{Progress: os.Stderr}, client, c.Duration, c.Convergence)
	return reportFlags{JSON: c.JSON}.print(report, c.explain(err))
}
