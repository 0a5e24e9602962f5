package main

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

type benchDashboards struct {
	localFlags
	Nodes    int    `help:"Nodes, in three zones." default:"6"`
	Pods     int    `help:"Pods, of 22 series each." default:"100"`
	Days     []int  `help:"The ranges of the panels." default:"30,88"`
	Runs     int    `help:"How often each panel is run for the first time." default:"3"`
	Rough    bool   `help:"Run other panels, on rows with uneven times and fractional values."`
	Victoria string `help:"A directory with VictoriaMetrics' programs, to measure on the same rows." type:"existingdir"`
}

func (c *benchDashboards) Validate() error {
	switch {
	case c.Nodes < 3 || c.Pods < 1 || c.Runs < 1 || len(c.Days) == 0 || slices.Min(c.Days) < 8 || slices.Max(c.Days) > 88:
		return errors.New("it needs three nodes, a pod and a run, or more, and --days from 8 to 88")
	case c.TLS:
		return errors.New("this benchmark does not run with --tls")
	}
	return nil
}

func (c *benchDashboards) Run(ctx context.Context) error {
	d := bench.Dashboards{Nodes: c.Nodes, Pods: c.Pods, Days: c.Days, Runs: c.Runs, Rough: c.Rough, Victoria: c.Victoria}
	return c.print(d.Run(ctx, c.env()))
}
