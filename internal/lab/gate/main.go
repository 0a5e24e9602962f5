// Command gate runs the checks that a change must pass. It compiles first, and
// then gives cores of its own to each job that has time limits, so that nothing
// runs ahead of it. Every job runs to its end, and the failures are printed last.
//
// Run it through .ci/run, which installs the programs that the tests need:
//
//	.ci/run [-only REGEXP] [-logs DIR] [STAGE...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

func main() {
	only := regexp.MustCompile("")
	flag.TextVar(only, "only", only, "run only the jobs whose names match this")
	logs := flag.String("logs", "", "keep each job's log in this `directory` (default: a new temporary one)")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := check(ctx, flag.Args(), only, *logs)
	stop()
	if err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
}

func check(ctx context.Context, chosen []string, only *regexp.Regexp, logs string) error {
	began := time.Now()
	for _, stage := range chosen {
		if !slices.Contains(stages, stage) {
			return fmt.Errorf("there is no stage %q, only %v", stage, stages)
		}
	}
	if len(chosen) == 0 {
		chosen = stages
	}
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	if logs == "" {
		logs, err = os.MkdirTemp("", "stemma-logs")
	} else {
		err = os.MkdirAll(logs, 0o750)
	}
	if err != nil {
		return err
	}
	programs, err := os.MkdirTemp("", "stemma-gate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)

	fmt.Printf("== compiling on %d cores\n", len(cores))
	jobs, err := plan(ctx, programs, chosen)
	if err != nil {
		return err
	}
	jobs = slices.DeleteFunc(jobs, func(j job) bool { return !only.MatchString(j.name) })
	if len(jobs) == 0 {
		return fmt.Errorf("no job's name matches %q", only)
	}
	fmt.Printf("== compiled in %.0f s; running %d jobs, with their logs in %s\n", time.Since(began).Seconds(), len(jobs), logs)
	results := runAll(ctx, jobs, cores, logs, os.Stdout)
	return errors.Join(summarize(os.Stdout, results, time.Since(began)), ctx.Err())
}
