package main

import (
	"errors"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

// placeFlags keep nodes from sharing cores and disks.
type placeFlags struct {
	NodeCores uint16   `group:"Apart" placeholder:"N" help:"Give each node N of this command's CPUs. The load and control keep the rest. Needs taskset."`
	Disks     []string `group:"Apart" placeholder:"DIR" help:"Directories, each on its own disk, that are dealt to the nodes in turn. Default: all share --dir." type:"existingdir"`
}

func (f placeFlags) place(env bench.Env) bench.Env {
	env.NodeCores, env.Disks = int(f.NodeCores), f.Disks
	return env
}

// poolFlags repeat a heal until its tails can be trusted.
type poolFlags struct {
	placeFlags
	Pooled    bool          `group:"Pooled" help:"Send many small requests, count only those due during a heal, and repeat the heal until there are enough."`
	Writes    float64       `group:"Pooled" help:"Writes a second. Default: 2000, or the usual number in lost-disk."`
	Requests  int           `group:"Pooled" help:"How many writes, and how many queries, are enough." default:"3000"`
	PoolFile  string        `group:"Pooled" placeholder:"FILE" type:"path" help:"Add this run's heals to a file, and also report on all the runs in it. Use one for each build and case."`
	Busy      float64       `group:"Pooled" placeholder:"SHARE" help:"Speed the load up until the nodes' cores are this busy, such as 0.8."`
	Admit     string        `group:"Pooled" help:"The probe after which a node that has returned gets clients: ${enum}." enum:"ready,serving" default:"ready"`
	After     time.Duration `group:"Pooled" help:"How long after each heal to watch for the node to serve its own clients well. Three nodes are then also watched until they are warm."`
	CheckRows int64         `group:"Pooled" help:"About how many rows to read back at the end. 0 is all." default:"50000000"`
}

func (f poolFlags) validate() error {
	switch {
	case f.Writes < 0 || f.Requests < 1 || f.CheckRows < 0:
		return errors.New("--requests must be above 0, and --writes and --check-rows at least 0")
	case f.Busy < 0 || f.Busy >= 1:
		return errors.New("--busy is a share of the cores, such as 0.8")
	case (f.Busy > 0 || f.After != 0 || f.PoolFile != "") && !f.Pooled:
		return errors.New("each of --busy, --after and --pool-file needs --pooled")
	}
	return nil
}

func (f poolFlags) pooling() *bench.Pooling {
	if !f.Pooled {
		return nil
	}
	return &bench.Pooling{
		Writes: f.Writes, Requests: f.Requests, Busy: f.Busy, Admit: f.Admit, After: f.After, CheckRows: f.CheckRows, File: f.PoolFile,
	}
}

// denseFlag changes the defaults of other flags.
type denseFlag bool

func (denseFlag) BeforeResolve(ctx *kong.Context, given *kong.Path) error {
	return preset(ctx, given, map[string]any{
		"pooled": "true", "series": "7500000", "tenants": "200", "lifetime": "720", "live": "375000", "flush-first": "true",
		"before": "4", "backlog": "40", "span": "10", "window": "20s", "after": "40s", "check-rows": "20000000",
	})
}

// preset gives values to flags that the command line has left out, unless the flag that was given is false.
func preset(ctx *kong.Context, given *kong.Path, values map[string]any) error {
	return presetIf(ctx, reflect.ValueOf(ctx.FlagValue(given.Flag)).Bool(), values)
}

func presetIf(ctx *kong.Context, wanted bool, values map[string]any) error {
	if wanted {
		ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
			return values[flag.Name], nil
		}))
	}
	return nil
}
