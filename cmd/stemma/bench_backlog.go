package main

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

type benchBacklog struct {
	localFlags
	Nodes    int           `help:"Nodes." default:"6"`
	Agents   int           `help:"Senders, each with its own connection." default:"9000"`
	Tenants  int           `help:"Tenants, which share the agents evenly." default:"9000"`
	Rows     int           `help:"Rows in a request, and series of an agent." default:"100"`
	Load     float64       `help:"Share of the cluster's capacity that the agents send." default:"0.35"`
	Calm     time.Duration `help:"How long to measure the capacity, and then to send before the outage." default:"10s"`
	Outage   time.Duration `help:"How long all nodes are frozen." default:"30s"`
	Restart  bool          `help:"Kill the nodes and start them again, instead of freezing them."`
	Timeout  time.Duration `help:"How long an agent waits for an answer." default:"8s"`
	Patience time.Duration `help:"How long to wait for the agents to catch up." default:"3m"`
}

func (c *benchBacklog) Validate() error {
	switch {
	case c.Nodes < 3:
		return errors.New("--nodes must be at least 3")
	case c.Tenants < 1 || c.Tenants > c.Agents:
		return errors.New("--tenants must be from 1 to --agents")
	case c.Load <= 0 || c.Load >= 1:
		return errors.New("--load must be above 0 and below 1")
	case c.Rows < 1 || min(c.Calm, c.Outage, c.Timeout, c.Patience) <= 0:
		return errors.New("--rows and every duration must be above 0")
	}
	return nil
}

func (c *benchBacklog) Run(ctx context.Context) error {
	backlog := bench.Backlog{
		Nodes: c.Nodes, Agents: c.Agents, Tenants: c.Tenants, Rows: c.Rows, Load: c.Load,
		Calm: c.Calm, Outage: c.Outage, Restart: c.Restart, Timeout: c.Timeout, Patience: c.Patience,
	}
	return c.print(backlog.Run(ctx, c.env()))
}
