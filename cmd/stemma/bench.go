package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

type benchCmd struct {
	Heal       benchHeal       `cmd:"" default:"withargs" help:"Time how long a replica takes to heal under load. This is the default."`
	Recover    benchRecover    `cmd:"" help:"Time one of the hard recoveries, with history stored and under uneven load."`
	Ingest     benchIngest     `cmd:"" help:"Measure CPU, memory and bytes for a row, and time queries."`
	Compare    benchCompare    `cmd:"" help:"Run the heal and ingest benchmarks on Stemma and its peers, and print one table."`
	Fleet      benchFleet      `cmd:"" help:"Put a cluster of many nodes through one event, under checked load."`
	Backlog    benchBacklog    `cmd:"" help:"Stop a loaded cluster, and measure how fast it works off the backlog."`
	Fair       benchFair       `cmd:"" help:"Measure what the other tenants get beside one bad customer."`
	Rules      benchRules      `cmd:"" help:"Run the rules of many tenants, in the calm and through faults."`
	Dashboards benchDashboards `cmd:"" help:"Measure the CPU that long panels, their refreshes and alerts take."`
	Aged       benchAged       `cmd:"" help:"Hold nodes with the blocks, parts and series of 5 TB to their memory budget."`
	Soak       benchSoak       `cmd:"" help:"Put a cluster through months of days, load and faults, and check that nothing grows."`
	Load       benchLoad       `cmd:"" help:"Send load to a running remote-write store, and check its answers."`
	Watch      benchWatch      `cmd:"" help:"Measure a running cluster's CPU, memory and convergence while others load it."`
	Past       benchPast       `cmd:"" help:"Fill a running cluster with days of history, send it late rows, query it or check it."`
	Cap        benchCap        `cmd:"" help:"Cap the disk of a node on this machine, and empty its page cache."`
	Tokens     benchTokens     `cmd:"" help:"Create tokens for the tenants of 'bench load', and print them."`
	History    benchHistory    `cmd:"" help:"Record what clients see under faults, and check it against the promises."`
}

// reportFlags are shared by all benchmarks.
type reportFlags struct {
	Seed uint64 `help:"Decides every row." default:"1"`
	JSON bool   `help:"Print the figures as one line of JSON."`
}

// print shows what a benchmark measured, even if it went on to fail.
func (f reportFlags) print(r *bench.Report, err error) error {
	switch {
	case r == nil || len(r.Figures) == 0:
	case f.JSON:
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(r))
	default:
		r.Print(os.Stdout)
	}
	return err
}

// localFlags are shared by the benchmarks that start their own clusters.
type localFlags struct {
	reportFlags
	Dir      string   `help:"Where to make the clusters' directories. Default: the system's temporary directory." type:"existingdir"`
	Binary   string   `help:"The stemma binary to measure. Default: this one." type:"existingfile"`
	CPUs     string   `name:"cpus" help:"Run the servers, but not the load, on these CPUs, such as 0-7. Needs taskset."`
	TLS      bool     `help:"Use TLS and tokens on every connection."`
	Bucket   string   `one:"place" help:"Keep parts under this s3:// URL."`
	NodeFlag []string `help:"A flag for every node, such as --node-flag=--flush-interval=1m." sep:"none"`
}

func (f localFlags) env() bench.Env {
	return bench.Env{Seed: f.Seed, Progress: os.Stderr, Cluster: harness.Config{
		Binary: f.Binary, OtherBuild: f.Binary != "", Dir: f.Dir, CPUs: f.CPUs, TLS: f.TLS, Bucket: f.Bucket, NodeFlags: f.NodeFlag,
	}}
}

// workloadFlags shape a workload.
type workloadFlags struct {
	Tenants  int  `help:"Tenants, of very uneven size." default:"1"`
	Lifetime int  `help:"Steps after which a pod's series are replaced by new ones. 0 is never."`
	Noise    bool `help:"Send values that barely compress."`
}

func (f workloadFlags) config(series int) loadgen.Config {
	return loadgen.Config{Series: series, Tenants: f.Tenants, Lifetime: f.Lifetime, Noise: f.Noise}
}

// disorderFlags make a load stray from sending each row once, in order.
type disorderFlags struct {
	Late     float64 `help:"Share of requests that arrive up to 40 steps late."`
	Repeated float64 `help:"Share of requests that are sent again."`
	Backfill float64 `help:"Share of requests that are followed by rows from the history."`
	History  int     `help:"Steps, before all others, that only backfill writes to."`
}

type clickHouseFlags struct {
	ClickHouse string `name:"clickhouse" help:"A clickhouse-server binary to measure." type:"existingfile"`
	ZooKeeper  string `name:"zookeeper" help:"The Java class path of ClickHouse's ZooKeeper." default:"/usr/share/java/zookeeper.jar"`
}

func (f clickHouseFlags) programs() bench.ClickHouse {
	return bench.ClickHouse{Server: f.ClickHouse, ZooKeeper: f.ZooKeeper}
}

// notNegative refuses a negative count, rate or share.
func notNegative(values ...float64) error {
	if slices.Min(values) < 0 {
		return errors.New("a count, rate or share cannot be negative")
	}
	return nil
}

type benchHeal struct {
	localFlags
	timelineFlag
	workloadFlags
	disorderFlags
	clickHouseFlags
	poolFlags
	Dense      denseFlag     `help:"Run --pooled on nodes of 7.5 million series, 375,000 rows a second and 16 GiB, with uneven tenants and churn."`
	Fault      bench.Fault   `help:"One of ${enum}. The last restarts all three nodes in turn, as ok-to-stop allows." enum:"kill,pause,wipe,flip,roll" default:"kill"`
	Series     int           `help:"Active series." default:"300000"`
	Before     int           `help:"15-second steps that all replicas get first." default:"40"`
	Backlog    int           `help:"Steps that the replica misses, or has on the disk that is wiped or damaged. 1000 is the reference." default:"100"`
	Away       time.Duration `help:"How long the replica is away under the live load. It then misses the backlog too, unless that is 0."`
	Missed     time.Duration `help:"In place of --backlog, miss the live rows of this long, such as 4h. They are sent at full speed, and flushed as they would have been."`
	Span       int           `help:"Steps in one request of the backlog." default:"1"`
	FlushFirst bool          `help:"Have the nodes flush the first steps, so that they have parts. --dense does."`
	Midnight   bool          `help:"Lay the backlog across a UTC midnight."`
	Live       float64       `help:"Rows a second that keep arriving." default:"100000"`
	Queries    *float64      `help:"Checked queries a second. Default: 200, or 1000 with --pooled."`
	Window     time.Duration `help:"How long to watch the calm, and then the absence." default:"5s"`
	RoundTrip  time.Duration `help:"Delay to add to each round trip between nodes."`
	Mbit       int64         `help:"Cap on the Mbit/s that a node gets from the others."`
	DiskRate   byteSize      `help:"Cap on what each node reads, and writes, in a second. Needs root."`
	SkipProof  bool          `help:"Read every row back without first wiping the other two replicas." xor:"proof"`
	EarlyProof bool          `help:"Wipe them as soon as there are three copies, and measure nothing else." xor:"proof"`
}

func (c *benchHeal) Validate() error {
	if c.Series < 1 || c.Live <= 0 || c.Window <= 0 {
		return errors.New("--series, --live and --window must be above 0")
	}
	if c.Pooled && (c.Fault == bench.Flip || c.Midnight || c.ClickHouse != "" || c.queries() == 0) {
		return errors.New("--pooled needs queries, and cannot go with --fault=flip, --midnight or --clickhouse")
	}
	if !c.Pooled && (c.Fault == bench.Roll || c.EarlyProof || c.Timeline != "") {
		return errors.New("each of --fault=roll, --early-proof and --timeline needs --pooled")
	}
	if c.Fault == bench.Roll && c.Busy > 0 {
		return errors.New("--fault=roll cannot go with --busy")
	}
	if (c.Away != 0 || c.Missed != 0) && c.Fault != bench.Kill && c.Fault != bench.Pause {
		return errors.New("--away and --missed are for --fault=kill or pause")
	}
	if c.ClickHouse != "" && (c.Away != 0 || c.Missed != 0 || c.DiskRate != 0) {
		return errors.New("--clickhouse cannot go with --away, --missed or --disk-rate")
	}
	return errors.Join(c.validate(), notNegative(float64(c.Away), float64(c.Missed)),
		notNegative(float64(c.Before), float64(c.Backlog), c.queries(), float64(c.Mbit), float64(c.Lifetime), float64(c.History)))
}

func (c *benchHeal) queries() float64 {
	switch {
	case c.Queries != nil:
		return *c.Queries
	case c.Pooled:
		return bench.DefaultPooledQueries
	}
	return 200
}

func (c *benchHeal) Run(ctx context.Context) error {
	env := c.place(c.env())
	if c.Dense { // first, so that the user's own flag wins
		env.Cluster.NodeFlags = append([]string{"--memory-bytes=16GiB"}, c.NodeFlag...)
	}
	env.Cluster.Link = harness.Link{RoundTrip: c.RoundTrip, BytesPerSecond: c.Mbit * 1e6 / 8}
	heal := bench.Heal{
		Fault: c.Fault, Workload: c.config(c.Series), Disorder: loadgen.Disorder(c.disorderFlags),
		Before: c.Before, Backlog: c.Backlog, Span: c.Span, Midnight: c.Midnight, FlushFirst: c.FlushFirst,
		Live: c.Live, Queries: c.queries(), Window: c.Window, SkipProof: c.SkipProof, Pool: c.pooling(),
		Away: c.Away, Missed: c.Missed, DiskRate: int64(c.DiskRate), EarlyProof: c.EarlyProof,
	}
	if c.ClickHouse != "" {
		return c.print(heal.RunClickHouse(ctx, env, c.programs()))
	}
	return c.print(c.save(heal.Run(ctx, env)))
}

// scaleFlags size the benchmarks that have a reference size, and name VictoriaMetrics.
type scaleFlags struct {
	Scale    float64 `help:"Share of the reference number of series." default:"1"`
	Victoria string  `help:"A directory with VictoriaMetrics' vminsert, vmselect and vmstorage, or else its victoria-metrics, to measure." type:"existingdir"`
}

type benchIngest struct {
	localFlags
	timelineFlag
	scaleFlags
	Case string `arg:"" help:"One of ${enum}." enum:"reference,small-tenants,small-requests,churn,day-of-churn,dense,backfill,closed,cold,cold-churn,lookups" default:"reference"`
}

func (c *benchIngest) Run(ctx context.Context) error {
	env := c.env()
	for _, in := range bench.IngestCases(c.Scale) {
		switch {
		case in.Name != c.Case:
		case c.Victoria != "":
			return c.print(c.save(in.RunVictoria(ctx, env, c.Victoria)))
		default:
			return c.print(c.save(in.Run(ctx, env)))
		}
	}
	return fmt.Errorf("no case is named %s", c.Case)
}

type benchCompare struct {
	localFlags
	scaleFlags
	clickHouseFlags
	Baseline string   `help:"An earlier stemma binary to measure." type:"existingfile"`
	HealCPUs string   `name:"heal-cpus" help:"Takes the place of --cpus in the trials with a fault."`
	Runs     int      `help:"Runs of each trial on each system." default:"3"`
	Results  string   `help:"A file that keeps every run. Those already in it count, and are in the table." type:"path"`
	Only     []string `arg:"" optional:"" help:"The trials to run, or their groups: targets, shapes. Default: all."`
}

func (c *benchCompare) Validate() error {
	if c.Scale <= 0 {
		return errors.New("--scale must be above 0")
	}
	return notNegative(float64(c.Runs))
}

func (c *benchCompare) Run(ctx context.Context) error {
	var err error
	// Whichever of the table and the full reports is not asked for goes with the progress.
	table, each := os.Stdout, func(r *bench.Report) { r.Print(os.Stderr) }
	if c.JSON {
		table, each = os.Stderr, func(r *bench.Report) { err = c.print(r, err) }
	}
	compare := bench.Compare{
		Scale: c.Scale, Runs: c.Runs, Only: c.Only, HealCPUs: c.HealCPUs, Results: c.Results, Each: each,
		Baseline: c.Baseline, Victoria: c.Victoria, ClickHouse: c.programs(),
	}
	failure := compare.Run(ctx, c.env(), table)
	return errors.Join(failure, err)
}

type benchFleet struct {
	localFlags
	timelineFlag
	placeFlags
	Scenario scenarioArg   `arg:"" help:"One of ${enum}." enum:"idle,index,steady,cost,second-failure,replace,grow,restart,control-down,partition,zone-cut,zone-restart,new-tenant,full-start,storm"`
	Nodes    int           `help:"Nodes to start with. The default depends on the scenario."`
	Hold     time.Duration `help:"How long the fault lasts. The default depends on the scenario."`
	Calm     time.Duration `help:"How long to watch before the event." default:"10s"`
	Before   int           `help:"Steps that are sent first. The default depends on the scenario."`
	Days     int           `help:"Days of history, today included, except in 'idle' and 'index'. 0 is none." default:"90"`
	Parts    int           `help:"Parts on each node, for the scenario 'index'." default:"20000"`
	Series   int           `help:"Active series." default:"600000"`
	Tenants  int           `help:"Tenants, of very uneven size." default:"2000"`
	Live     float64       `help:"Rows a second." default:"40000"`
	Queries  float64       `help:"Checked queries a second." default:"100"`
	Newcomer float64       `help:"The new tenant's rate as a multiple of --live, for the scenario 'new-tenant'." default:"10"`
	Sticky   bool          `help:"Keep each agent on one node while that works."`
	Limping  int           `help:"Nodes that lose two thirds of their time, for the scenario 'zone-cut'."`
	Busy     float64       `placeholder:"SHARE" help:"Scale the writes and queries until the nodes' cores are this busy, such as 0.3."`
	Verify   float64       `help:"Share of the rows to export and check at the end." default:"1"`
}

// scenarioArg may change the defaults of flags.
type scenarioArg string

func (scenarioArg) BeforeResolve(ctx *kong.Context, given *kong.Path) error {
	return presetIf(ctx, ctx.Value(given).String() == "cost", map[string]any{
		"tls": "true", "series": "2700000", "tenants": "720", "live": "180000", "queries": "180", "days": "0", "calm": "60s", "verify": "0.01",
	})
}

func (c *benchFleet) Validate() error {
	if c.Series < 1 || c.Parts < 1 || c.Live <= 0 {
		return errors.New("--series, --parts and --live must be above 0")
	}
	if c.Busy < 0 || c.Busy >= 1 || c.Verify <= 0 {
		return errors.New("--busy and --verify are shares, such as 0.3")
	}
	return notNegative(float64(c.Nodes), float64(c.Hold), float64(c.Before), float64(c.Days), float64(c.Limping), c.Queries)
}

func (c *benchFleet) Run(ctx context.Context) error {
	if c.Scenario == "partition" || c.Scenario == "zone-cut" || c.Scenario == "storm" {
		if err := harness.EnterPrivateNetwork(); err != nil {
			return err
		}
	}
	fleet := bench.Fleet{
		Scenario: string(c.Scenario), Nodes: c.Nodes, Calm: c.Calm, Hold: c.Hold, Before: c.Before, Parts: c.Parts, Sticky: c.Sticky, Newcomer: c.Newcomer,
		Series: c.Series, Tenants: c.Tenants, Days: c.Days, Live: c.Live, Queries: c.Queries, Busy: c.Busy, Verify: c.Verify, Limping: c.Limping,
	}
	env := c.place(c.env())
	if !slices.Contains([]string{"zone-cut", "zone-restart", "cost", "new-tenant", "full-start"}, string(c.Scenario)) {
		env.Cluster.OtherBuild = false // the others ask control directly, or time the first start
	}
	return c.print(c.save(fleet.Run(ctx, env)))
}
