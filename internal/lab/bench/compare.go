package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Compare runs the benchmarks on Stemma and on its peers, one after another, on
// the same CPUs and the same rows.
type Compare struct {
	// Scale shrinks the number of series. 1 is the reference size.
	Scale float64
	// Runs is how many runs each trial should have on each system, those in Results included.
	Runs int
	// Only, unless empty, names the trials to run, or their groups.
	Only []string
	// HealCPUs, unless empty, is for the servers in the trials with a fault.
	HealCPUs string
	// Results, unless empty, is a file that keeps every run, so that the table can be made in pieces.
	Results string
	// The peers. One that is not named is left out.
	Baseline   string // an earlier stemma binary
	Victoria   string // a directory of programs
	ClickHouse ClickHouse
	// Each is called with every report, as it comes.
	Each func(*Report)
}

// The systems that every trial can run on. A trial may also have one peer.
const (
	ours     = "Stemma"
	baseline = "the baseline"
)

// Run does the runs that are missing, and then writes a Markdown table of all
// runs, even if ctx has ended. Every trial has its first run before any has a
// second. A run that fails counts, and the others go on; the error names them all.
func (c Compare) Run(ctx context.Context, env Env, table io.Writer) error {
	chosen, err := c.chosen()
	if err != nil {
		return err
	}
	results, err := openResults(c.Results, c.Scale)
	if err != nil {
		return err
	}
	for round := range c.Runs {
		for _, t := range chosen {
			for _, e := range c.entrants(t) {
				if ctx.Err() == nil && len(results.of(t.name, e.system)) <= round {
					err = errors.Join(err, c.try(ctx, env, t.name, e, results))
				}
			}
		}
	}
	writeTable(table, c.trials(), results)
	return errors.Join(err, ctx.Err())
}

// entrant is one system's way through a trial.
type entrant struct {
	system string
	run    runner
}

func (c Compare) entrants(t trial) []entrant {
	entrants := []entrant{{ours, t.run}}
	if t.runPeer != nil {
		entrants = append(entrants, entrant{t.peer, t.runPeer})
	}
	if c.Baseline != "" {
		entrants = append(entrants, entrant{baseline, func(ctx context.Context, env Env) (*Report, error) {
			env.Cluster.Binary, env.Cluster.OtherBuild = c.Baseline, true
			return t.run(ctx, env)
		}})
	}
	return entrants
}

// try does one run and records it, unless it is interrupted.
func (c Compare) try(ctx context.Context, env Env, trial string, e entrant, results *results) error {
	name, began := trial+" on "+e.system, time.Now()
	env.say("%s", name)
	report, err := e.run(ctx, env)
	if ctx.Err() != nil {
		return nil
	}
	r := result{Trial: trial, System: e.system, Scale: c.Scale, Seconds: time.Since(began).Seconds()}
	if err != nil {
		env.say("failed: %v", err)
		r.Failure = err.Error()
		return errors.Join(fmt.Errorf("%s: %w", name, err), results.add(r))
	}
	report.Name, r.Figures = name, map[string]float64{}
	for _, f := range report.Figures {
		r.Figures[f.Name] = f.Value
	}
	c.Each(report)
	return results.add(r)
}

// chosen returns the trials that Only names, in its order.
func (c Compare) chosen() (chosen []trial, err error) {
	trials := c.trials()
	if len(c.Only) == 0 {
		return trials, nil
	}
	for _, name := range c.Only {
		named := slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.name != name && t.group != name })
		if len(named) == 0 {
			names := []string{targets, shapes}
			for _, t := range trials {
				names = append(names, t.name)
			}
			return nil, fmt.Errorf("no trial or group is named %q; there are %s", name, strings.Join(names, ", "))
		}
		chosen = append(chosen, named...)
	}
	return chosen, nil
}
