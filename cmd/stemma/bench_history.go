package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/history"
	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

type benchHistory struct {
	Local  historyLocal  `cmd:"" default:"withargs" help:"Start a cluster, inflict seeded faults, and check the record. This is the default."`
	Remote historyRemote `cmd:"" help:"Record a running cluster while you inflict faults, and check the record."`
	Check  historyCheck  `cmd:"" help:"Check a record again."`
}

// verdictFlags are shared by all that check a record.
type verdictFlags struct {
	MinServed float64 `help:"The least share of writes, and of queries, that must be served at the first attempt." default:"0.6"`
	JSON      bool    `help:"Print the report as one line of JSON."`
}

func (f verdictFlags) check(record string) error {
	report, err := history.Check(history.Events(record), f.MinServed)
	if err != nil {
		return err
	}
	if f.JSON {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(report), report.Err())
	}
	report.Print(os.Stdout)
	return report.Err()
}

// recordFlags are shared by all that make a record.
type recordFlags struct {
	verdictFlags
	Seed     uint64        `help:"Decides the load and the faults, but not their timing." default:"1"`
	Duration time.Duration `help:"How long to send load." default:"1m"`
	Rate     float64       `help:"Rows a second." default:"10000"`
	Queries  float64       `help:"Queries a second." default:"50"`
	Backfill float64       `help:"The share of writes that fill closed days, one day after another, up to 63 days back."`
	Tenants  int           `help:"Tenants. One has a third of the rows." default:"12"`
	Overload int           `help:"Clients that flood the cluster with costly queries. With any, requests may be shed as documented."`
	Timeout  time.Duration `help:"Limit on one request." default:"10s"`
}

func (f recordFlags) Validate() error {
	if f.Rate < 1 || f.Queries < 1 || f.Tenants < 1 || f.Duration <= 0 || f.Timeout <= 0 {
		return errors.New("--rate, --queries and --tenants must be at least 1, and --duration and --timeout above 0")
	}
	if f.Backfill < 0 || f.Backfill > 1 {
		return errors.New("--backfill must be from 0 to 1")
	}
	return nil
}

func (f recordFlags) load(record string) history.Load {
	return history.Load{
		Seed: f.Seed, Duration: f.Duration, Rows: f.Rate, Queries: f.Queries, Backfill: f.Backfill, Overload: f.Overload,
		Record: record, Progress: os.Stderr,
	}
}

type historyLocal struct {
	recordFlags
	Nodes        int           `help:"Nodes, in three zones." default:"6"`
	Keepers      int           `help:"Make the last so many of them keepers, and the others members."`
	Bucket       string        `one:"place" placeholder:"s3://BUCKET/PREFIX" help:"Keep parts here: the keepers' if there are any, and otherwise every node's."`
	MachineDisks int           `help:"Put so many nodes of a zone on each machine, and have whole machines fail."`
	TLS          bool          `help:"Use TLS and tokens on every connection."`
	Dir          string        `help:"Where to make the run's directory, which is kept if it fails. Default: the system's temporary directory." type:"existingdir"`
	Binary       string        `help:"The stemma binary to test. Default: this one." type:"existingfile"`
	NodeFlag     []string      `help:"A flag for every node, such as --node-flag=--keep-log=1m." sep:"none"`
	ControlFlag  []string      `help:"A flag for every control process, such as --control-flag=--replace-after=5s." sep:"none"`
	Volumes      bool          `help:"Also hang, fill and throttle disks and cut their power, on file systems made for that. Needs root."`
	Commands     bool          `help:"Also delete series, undo and purge that, and set limits."`
	Heals        bool          `help:"Flush rarely, give nodes up within seconds, and count shipped logs, parked writes and early rebuilds."`
	Ships        bool          `help:"Have nodes ship their logs for as few as 200 rows, and count how often they do."`
	Lossy        bool          `help:"Also have links lose packets."`
	Rest         time.Duration `help:"After every fifth episode too, and not only the last, wait until no fault excuses a rule's missed slot, and then this long. It adds to --duration."`
}

func (c *historyLocal) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp(c.Dir, "stemma-history")
	if err != nil {
		return err
	}
	record := filepath.Join(dir, "history.jsonl.zst")
	local := history.Local{
		Cluster: harness.Config{
			Binary: c.Binary, Dir: dir, Nodes: c.Nodes, TLS: c.TLS, NodeFlags: c.NodeFlag, ControlFlags: c.ControlFlag,
			Keepers: c.Keepers, Bucket: c.Bucket,
		},
		Tenants: c.Tenants, Timeout: c.Timeout, Volumes: c.Volumes, Commands: c.Commands, Heals: c.Heals, Ships: c.Ships, Lossy: c.Lossy,
	}
	if c.MachineDisks > 0 {
		local.Cluster.Edit = harness.OnMachines(c.MachineDisks)
	}
	load := c.load(record)
	load.Rest = max(c.Rest, 0)
	if err = history.Inflict(ctx, local, load); err == nil {
		err = c.check(record)
	}
	if err != nil {
		return fmt.Errorf("%w\nthe record, logs and disks are in %s", err, dir)
	}
	return os.RemoveAll(dir)
}

type historyRemote struct {
	recordFlags
	URL       []string `help:"The nodes' base URLs." required:""`
	CA        string   `help:"The certificate authority to trust." type:"existingfile"`
	Tokens    string   `help:"A file from 'bench tokens'. Its tenants replace --tenants." type:"existingfile"`
	TokenFile string   `help:"A file that holds the admin token." type:"existingfile"`
	Record    string   `help:"The file to write." default:"history.jsonl.zst" type:"path"`
}

func (c *historyRemote) Run(ctx context.Context) error {
	target, err := c.target()
	if err != nil {
		return err
	}
	if err := history.Observe(ctx, target, c.load(c.Record)); err != nil {
		return err
	}
	return c.check(c.Record)
}

func (c *historyRemote) target() (history.Target, error) {
	target := history.Target{URLs: c.URL, Timeout: c.Timeout, Tenants: history.Tenants(c.Tenants)}
	if err := target.Trust(c.CA, c.TokenFile); err != nil || c.Tokens == "" {
		return target, err
	}
	text, err := textfile.Read(c.Tokens)
	if err != nil {
		return target, err
	}
	clear(target.Tenants)
	if json.Unmarshal(text, &target.Tenants) != nil || len(target.Tenants) == 0 { // its error might quote a token
		return target, fmt.Errorf("%s is not a file from 'stemma bench tokens'", c.Tokens)
	}
	return target, nil
}

type historyCheck struct {
	verdictFlags
	Record string `arg:"" help:"A file from an earlier run." type:"existingfile"`
}

func (c *historyCheck) Run(context.Context) error { return c.check(c.Record) }
