package main

import (
	"errors"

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
	Pooled    bool    `group:"Pooled" help:"Send many small requests, count only those due during a heal, and repeat the heal until there are enough."`
	Writes    float64 `group:"Pooled" help:"Writes a second." default:"2000"`
	Requests  int     `group:"Pooled" help:"How many writes, and how many queries, are enough." default:"3000"`
	Busy      float64 `group:"Pooled" placeholder:"SHARE" help:"Speed the load up until the nodes' cores are this busy, such as 0.8."`
	CheckRows int64   `group:"Pooled" help:"About how many rows to read back at the end. 0 is all." default:"50000000"`
}

func (f poolFlags) validate() error {
	switch {
	case f.Writes <= 0 || f.Requests < 1 || f.CheckRows < 0:
		return errors.New("--writes and --requests must be above 0, and --check-rows at least 0")
	case f.Busy < 0 || f.Busy >= 1:
		return errors.New("--busy is a share of the cores, such as 0.8")
	case f.Busy > 0 && !f.Pooled:
		return errors.New("--busy needs --pooled")
	}
	return nil
}

// queriesOr returns the default number of queries a second, given that of a heal that is not pooled.
func (f poolFlags) queriesOr(usual float64) float64 {
	if f.Pooled {
		return 1000
	}
	return usual
}

func (f poolFlags) pooling() *bench.Pooling {
	if !f.Pooled {
		return nil
	}
	return &bench.Pooling{Writes: f.Writes, Requests: f.Requests, Busy: f.Busy, CheckRows: f.CheckRows}
}
