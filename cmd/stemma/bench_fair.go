package main

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

type benchFair struct {
	localFlags
	Customers   []string      `arg:"" optional:"" help:"The bad customers, each on a new cluster: exports, answers, dashboards, quantiles, series, burst or backfill. Default: all."`
	NodeCPUs    []string      `name:"node-cpus" sep:"/" help:"CPUs for each of the three nodes, such as 0-3/4-7/8-11. Needs taskset."`
	MemoryBytes byteSize      `help:"Each node's budget." default:"4GiB"`
	Rate        float64       `help:"Rows a second that the other tenants send." default:"40000"`
	Queries     float64       `help:"Queries a second that they make." default:"200"`
	Alone       bool          `help:"Have no other tenants, to measure the customer's own speed."`
	Calm        time.Duration `help:"How long to measure the others before the customer begins." default:"10s"`
	Duration    time.Duration `help:"How long the customer goes on." default:"20s"`
}

func (c *benchFair) Validate() error {
	switch {
	case len(c.NodeCPUs) != 0 && len(c.NodeCPUs) != 3:
		return errors.New("--node-cpus needs three lists, such as 0-3/4-7/8-11")
	case min(c.Rate, c.Queries) <= 0 || min(c.Calm, c.Duration) <= 0:
		return errors.New("--rate, --queries and every duration must be above 0")
	}
	return nil
}

func (c *benchFair) Run(ctx context.Context) error {
	if len(c.Customers) == 0 {
		c.Customers = bench.CustomerNames()
	}
	for _, customer := range c.Customers {
		fair := bench.Fair{
			Customer: customer, NodeCPUs: c.NodeCPUs, MemoryBytes: int64(c.MemoryBytes),
			Rate: c.Rate, Queries: c.Queries, Alone: c.Alone, Calm: c.Calm, Duration: c.Duration,
		}
		if err := c.print(fair.Run(ctx, c.env())); err != nil {
			return err
		}
	}
	return nil
}
