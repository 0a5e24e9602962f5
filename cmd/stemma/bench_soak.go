package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

type benchSoak struct {
	reportFlags
	Days      int           `help:"Days to pass." default:"120"`
	Day       time.Duration `help:"How long a day takes, if the cluster keeps up." default:"31s"`
	Retention int           `help:"Days that the cluster keeps." default:"30"`
	Nodes     int           `help:"Nodes to start with." default:"6"`
	Added     int           `help:"Nodes that join when two thirds of the retention have passed." default:"3"`
	Series    int           `help:"Active series of the lasting tenants. Visiting ones add half as many." default:"3000"`
	DaySteps  int           `help:"Rows of a series in a day." default:"48"`
	Queries   float64       `help:"Checked queries a second." default:"20"`
	Plot      string        `help:"An SVG file in which to plot what must stay flat." type:"path"`
	Dir       string        `help:"Where to make the run's directory, which is kept if it fails. Default: the system's temporary directory." type:"existingdir"`
	NodeFlag  []string      `help:"A flag for every node, such as --node-flag=--keep-log=1m." sep:"none"`
}

func (c *benchSoak) Validate() error {
	const maxDays, minutesInDay = 1800, 24 * 60
	switch {
	case c.Days < 1 || c.Days > maxDays:
		return errors.New("--days must be from 1 to 1800")
	case c.Retention < 4 || c.Nodes < 4 || c.Added < 1:
		return errors.New("--retention and --nodes must be at least 4, and --added at least 1")
	case c.DaySteps < 12 || minutesInDay%c.DaySteps != 0:
		return errors.New("--day-steps must be at least 12, and divide a day into whole minutes")
	case c.Series < 100 || c.Queries <= 0 || c.Day <= 0:
		return errors.New("--series must be at least 100, and --queries and --day above 0")
	}
	return nil
}

func (c *benchSoak) Run(ctx context.Context) error {
	soak := bench.Soak{
		Days: c.Days, Retention: c.Retention, Day: c.Day, Nodes: c.Nodes, Added: c.Added,
		Series: c.Series, DaySteps: c.DaySteps, Queries: c.Queries, Plot: c.Plot,
	}
	env := bench.Env{Seed: c.Seed, Progress: os.Stderr, Cluster: harness.Config{Dir: c.Dir, NodeFlags: c.NodeFlag}}
	return c.print(soak.Run(ctx, env))
}
