package bench

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// The groups of trials.
const (
	targets = "targets" // those that have one
	shapes  = "shapes"  // loads and links that are easy to leave slow
)

// trial is one benchmark, and the figures of it that the table shows.
type trial struct {
	name, group string
	figures     []string
	run         runner
	peer        string // its name, if the trial has one
	runPeer     runner // set if its programs were named
}

type runner func(context.Context, Env) (*Report, error)

func (c Compare) trials() []trial {
	return slices.Concat(c.healTrials(), c.ingestTrials())
}

func (c Compare) healTrials() []trial {
	const (
		// A heal time counts only if enough of the live rows were saved meanwhile.
		timing        = "heal_seconds missing_mb ingest_saved_share"
		copying       = timing + " plain_copy_seconds share_of_plain_copy_rate"
		amplification = "fetched_over_missing fetched_mb heal_seconds"
		healingTails  = "healing_write_p99_over_calm healing_query_p99_over_calm"
		tails         = "calm_write_p99_ms calm_query_p99_ms away_write_p99_over_calm away_query_p99_over_calm " + healingTails +
			" away_write_served_share away_query_served_share ingest_saved_share"
	)
	series := max(loadgen.PodSeries, int(loadgen.DefaultSeries*c.Scale))

	// To save time, a long backlog goes ten steps to a request, as it does to ClickHouse.
	large := func(fault Fault) Heal {
		return Heal{
			Fault: fault, Workload: loadgen.Config{Series: series}, Before: 40, Backlog: 1000, Span: 10,
			Live: float64(series) / 3, Queries: 200, Window: 5 * time.Second,
		}
	}
	reference, noise := large(Kill), large(Kill)
	reference.Span = 1
	noise.Workload.Noise, noise.Backlog, noise.Span = true, 4200, 20
	// An outage is counted in the rows' own time: the windows add a few steps to the backlog.
	outage := func(steps, span int, midnight bool) Heal {
		h := large(Kill)
		h.Before, h.Backlog, h.Span, h.Midnight, h.Live, h.Window = 240, steps, span, midnight, float64(series)/15, 2*time.Second
		return h
	}
	peak := func(fault Fault) Heal {
		h := large(fault)
		h.Backlog, h.Span, h.Live, h.Queries, h.Window = 100, 1, 250_000*c.Scale, 500, 20*time.Second
		return h
	}
	slowLink := c.healTrial("heal-slow-link", timing+" calm_write_p99_ms", large(Kill), harness.Link{RoundTrip: 2 * time.Millisecond, BytesPerSecond: 1e9 / 8})
	slowLink.group = shapes

	var loopback harness.Link
	return []trial{
		c.besideClickHouse("heal-kill", copying+" fetched_over_missing "+healingTails, reference),
		c.besideClickHouse("heal-pause", timing, large(Pause)),
		c.healTrial("heal-9gb", copying, noise, loopback),
		c.healTrial("heal-wipe", copying, large(Wipe), loopback),
		c.healTrial("outage-10m", amplification, outage(40, 1, false), loopback),
		c.healTrial("outage-10m-midnight", amplification, outage(40, 1, true), loopback),
		c.healTrial("outage-1h", amplification, outage(240, 10, false), loopback),
		c.healTrial("outage-4h-midnight", amplification, outage(960, 10, true), loopback),
		c.healTrial("flip", "damaged_part_mb fetched_mb heal_seconds", large(Flip), loopback),
		c.healTrial("peak-kill", tails, peak(Kill), loopback),
		c.healTrial("peak-pause", tails, peak(Pause), loopback),
		slowLink,
	}
}

func (c Compare) healTrial(name, figures string, h Heal, link harness.Link) trial {
	return trial{name: name, group: targets, figures: strings.Fields(figures), run: func(ctx context.Context, env Env) (*Report, error) {
		env.Cluster.Link = link
		return h.Run(ctx, c.forHeals(env))
	}}
}

func (c Compare) besideClickHouse(name, figures string, h Heal) trial {
	t := c.healTrial(name, figures, h, harness.Link{})
	if t.peer = "ClickHouse"; c.ClickHouse.Server != "" {
		t.runPeer = func(ctx context.Context, env Env) (*Report, error) {
			return h.RunClickHouse(ctx, c.forHeals(env), c.ClickHouse)
		}
	}
	return t
}

func (c Compare) forHeals(env Env) Env {
	env.Cluster.CPUs = cmp.Or(c.HealCPUs, env.Cluster.CPUs)
	return env
}

func (c Compare) ingestTrials() []trial {
	const cost = "rows_per_cpu_second write_p99_ms bytes_per_row peak_memory_mib"
	figures := map[string]string{
		"reference":    cost + " write_p50_ms one_series_ms job_rate_ms wide_rate_ms scrub_mb_per_second",
		"cold":         "one_series_first_ms wide_rate_first_ms wide_rate_ms",
		"cold-churn":   "label_names_first_ms pod_series_first_ms one_series_first_ms one_series_first_read_share beside_query_p99_over_calm",
		"dense":        "paced_copies_per_cpu_second write_p99_ms peak_memory_mib",
		"day-of-churn": cost + " query_p99_ms",
		"lookups":      "label_names_ms label_values_ms series_by_label_ms series_by_regexp_ms series_by_regexp_first_ms",
	}
	var trials []trial
	for _, in := range IngestCases(c.Scale) {
		t := trial{name: in.Name, group: shapes, figures: strings.Fields(cmp.Or(figures[in.Name], cost)), run: in.Run, peer: "VictoriaMetrics"}
		if in.Name == "reference" {
			t.group = targets
		}
		if c.Victoria != "" {
			t.runPeer = func(ctx context.Context, env Env) (*Report, error) { return in.RunVictoria(ctx, env, c.Victoria) }
		}
		trials = append(trials, t)
	}
	return trials
}
