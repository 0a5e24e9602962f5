package main

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

type benchRules struct {
	localFlags
	Nodes      int           `help:"Nodes, in three zones." default:"6"`
	Tenants    int           `help:"Tenants, of very uneven size. Each has a group of five rules." default:"12000"`
	Thresholds int           `help:"More alerts in each group, each a threshold on one series."`
	Interval   time.Duration `help:"The time between a group's evaluations." default:"20s"`
	Hold       time.Duration `help:"How long the calm and each fault last." default:"60s"`
	CalmOnly   bool          `help:"Kill no node."`
	Vmalert    string        `help:"A vmalert binary, to measure on the same rules." type:"existingfile"`
}

func (c *benchRules) Validate() error {
	switch {
	case c.Nodes < 3 || c.Tenants < 1 || c.Interval < time.Second || c.Hold < c.Interval:
		return errors.New("it needs three nodes, a tenant, an --interval of a second and a --hold of one interval, or more")
	case c.Thresholds < 0:
		return errors.New("--thresholds cannot be negative")
	case c.TLS:
		return errors.New("this benchmark does not run with --tls")
	}
	return nil
}

func (c *benchRules) Run(ctx context.Context) error {
	rules := bench.Rules{Nodes: c.Nodes, Tenants: c.Tenants, Thresholds: c.Thresholds, Interval: c.Interval, Hold: c.Hold, CalmOnly: c.CalmOnly, Vmalert: c.Vmalert}
	return c.print(rules.Run(ctx, c.env()))
}
