package main

import (
	"context"
	"errors"
	"os"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

type demoCmd struct {
	Series  int    `help:"Series to write." default:"30000"`
	Lineage bool   `help:"Also print every claim that leads from the lost part to the parts that have its rows."`
	Dir     string `help:"Where to make the cluster's directory. Default: the system's temporary directory." type:"existingdir"`
}

// Validate is called by the flag parser.
func (c *demoCmd) Validate() error {
	if c.Series < 1000 {
		return errors.New("--series must be at least 1000")
	}
	return nil
}

func (c *demoCmd) Run(ctx context.Context) error {
	return bench.Demo(ctx, bench.Env{Cluster: harness.Config{Dir: c.Dir}, Progress: os.Stdout}, c.Series, c.Lineage)
}
