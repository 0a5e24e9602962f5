package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/cluster"
	"github.com/corvane-telemetry/stemma/internal/load"
)

// Compare runs the benchmarks on Stemma and on its peers, one after another, on
// the same CPUs and the same rows.
type Compare struct {
	// Scale shrinks the number of series. 1 is the reference size.
	Scale float64
	Runs  int
	// Only, unless empty, names the trials to run.
	Only []string
	// The peers. One that is not named is left out.
	Baseline   string // an earlier stemma binary
	Victoria   string // a directory of programs
	ClickHouse ClickHouse
	// Each is called with every report, as it comes.
	Each func(*Report)
}

// trial is one benchmark, and the figures of it that the table shows.
type trial struct {
	name    string
	figures []string
	run     runner
	peer    string // its name, if runPeer is set
	runPeer runner
}

type runner func(context.Context, Env) (*Report, error)

func (c Compare) trials() []trial {
	return slices.Concat(c.healTrials(), c.ingestTrials())
}

func (c Compare) healTrials() []trial {
	const timing, amplification = "heal_seconds missing_mb", "fetched_over_missing"
	const copying = timing + " plain_copy_seconds share_of_plain_copy_rate"
	const tails = `away_write_p99_over_calm away_query_p99_over_calm healing_write_p99_over_calm healing_query_p99_over_calm
		away_write_served_share away_query_served_share ingest_saved_share`
	series := max(load.PodSeries, int(load.DefaultSeries*c.Scale))

	var trials []trial
	add := func(name, figures string, fault Fault, backlog int, edit func(*Heal, *cluster.Config)) {
		h := Heal{
			Fault: fault, Workload: load.Config{Series: series}, Before: 40, Backlog: backlog,
			Live: float64(series) / 3, Queries: 200, Window: 5 * time.Second,
		}
		t := trial{name: name, figures: strings.Fields(figures), run: func(ctx context.Context, env Env) (*Report, error) {
			if edit != nil {
				edit(&h, &env.Cluster)
			}
			return h.Run(ctx, env)
		}}
		if edit == nil && backlog == 1000 && fault != Wipe && c.ClickHouse.Server != "" {
			t.peer = "ClickHouse"
			t.runPeer = func(ctx context.Context, env Env) (*Report, error) { return h.RunClickHouse(ctx, env, c.ClickHouse) }
		}
		trials = append(trials, t)
	}
	// An outage is counted in the rows' own time: the windows add a few steps to the backlog.
	outage := func(h *Heal, _ *cluster.Config) { h.Before, h.Live, h.Window = 240, float64(series)/15, 2*time.Second }
	midnight := func(h *Heal, cfg *cluster.Config) { outage(h, cfg); h.Midnight = true }
	peak := func(h *Heal, _ *cluster.Config) { h.Live, h.Queries, h.Window = 250_000*c.Scale, 500, 20*time.Second }

	add("heal-kill", copying+" "+amplification+" ingest_saved_share", Kill, 1000, nil)
	add("heal-pause", timing, Pause, 1000, nil)
	add("heal-wipe", copying, Wipe, 1000, nil)
	add("heal-9gb", copying, Kill, 4200, func(h *Heal, _ *cluster.Config) { h.Workload.Noise, h.Span = true, 20 })
	add("heal-slow-link", timing+" calm_write_p99_ms", Kill, 1000, func(h *Heal, cfg *cluster.Config) {
		h.Span, cfg.Link = 10, cluster.Link{RoundTrip: 2 * time.Millisecond, BytesPerSecond: 1e9 / 8}
	})
	add("outage-10m", amplification, Kill, 40, outage)
	add("outage-1h", amplification, Kill, 240, outage)
	add("outage-10m-midnight", amplification, Kill, 40, midnight)
	add("outage-4h-midnight", amplification, Kill, 960, midnight)
	add("flip", "damaged_part_mb fetched_mb heal_seconds", Flip, 1000, func(h *Heal, _ *cluster.Config) { h.Span = 10 })
	add("peak-kill", tails, Kill, 100, peak)
	add("peak-pause", tails, Pause, 100, peak)
	return trials
}

func (c Compare) ingestTrials() []trial {
	const cost = "rows_per_cpu_second write_p99_ms bytes_per_row peak_memory_mib"
	figures := map[string]string{
		"reference": cost + " write_p50_ms one_series_ms job_rate_ms wide_rate_ms scrub_mb_per_second",
		"cold":      "one_series_first_ms wide_rate_first_ms wide_rate_ms",
		"lookups":   "label_names_ms label_values_ms series_by_label_ms series_by_regexp_ms series_by_regexp_first_ms",
	}
	var trials []trial
	for _, in := range IngestCases(c.Scale) {
		t := trial{name: in.Name, figures: strings.Fields(cmp.Or(figures[in.Name], cost)), run: in.Run}
		if c.Victoria != "" && !in.Cold {
			t.peer = "VictoriaMetrics"
			t.runPeer = func(ctx context.Context, env Env) (*Report, error) { return in.RunVictoria(ctx, env, c.Victoria) }
		}
		trials = append(trials, t)
	}
	return trials
}

// Run writes a Markdown table, a trial at a time. A run that fails is left out of
// it, and the others go on; the error names them all.
func (c Compare) Run(ctx context.Context, env Env, table io.Writer) (err error) {
	trials, err := c.chosen()
	if err != nil {
		return err
	}
	fmt.Fprint(table, "| Trial | Figure | Stemma | Peer | ÷ peer | Baseline | ÷ baseline |\n|---|---|---|---|---|---|---|\n")
	for _, t := range trials {
		var ours, peers, baselines []*Report
		try := func(reports *[]*Report, who string, run runner, env Env) {
			env.say("%s on %s", t.name, who)
			r, failure := run(ctx, env)
			if failure != nil {
				env.say("failed: %v", failure)
				err = errors.Join(err, fmt.Errorf("%s on %s: %w", t.name, who, failure))
				return
			}
			r.Name = t.name + " on " + who
			c.Each(r)
			*reports = append(*reports, r)
		}
		for range c.Runs {
			try(&ours, "Stemma", t.run, env)
			if t.runPeer != nil {
				try(&peers, t.peer, t.runPeer, env)
			}
			if old := env; c.Baseline != "" {
				old.Cluster.Binary = c.Baseline
				try(&baselines, "the baseline", t.run, old)
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
		for _, figure := range t.figures {
			our, peer, baseline := collect(ours, figure), collect(peers, figure), collect(baselines, figure)
			fmt.Fprintf(table, "| %s | `%s` | %s | %s | %s | %s | %s |\n", t.name, figure,
				our.describe(""), peer.describe(t.peer+" "), our.over(peer), baseline.describe(""), our.over(baseline))
		}
	}
	return err
}

func (c Compare) chosen() ([]trial, error) {
	trials := c.trials()
	var names []string
	for _, t := range trials {
		names = append(names, t.name)
	}
	for _, name := range c.Only {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("no trial is named %q; there are %s", name, strings.Join(names, ", "))
		}
	}
	return slices.DeleteFunc(trials, func(t trial) bool { return len(c.Only) > 0 && !slices.Contains(c.Only, t.name) }), nil
}

// runs is one figure's value in each run, sorted.
type runs []float64

func collect(reports []*Report, figure string) runs {
	var values runs
	for _, r := range reports {
		if v, ok := r.Get(figure); ok {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values
}

func (r runs) median() float64 { return (r[len(r)/2] + r[(len(r)-1)/2]) / 2 }

// describe gives the median, and the range if there were several runs.
func (r runs) describe(prefix string) string {
	switch len(r) {
	case 0:
		return ""
	case 1:
		return prefix + format(r[0])
	}
	return fmt.Sprintf("%s%s (%s to %s)", prefix, format(r.median()), format(r[0]), format(r[len(r)-1]))
}

func (r runs) over(other runs) string {
	if len(r) == 0 || len(other) == 0 || other.median() == 0 {
		return ""
	}
	return fmt.Sprintf("%.2f", r.median()/other.median())
}
