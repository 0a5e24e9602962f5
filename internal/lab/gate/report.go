package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	slowestShown = 15
	// A test that uses more than warnPercent of its patience is named at the end.
	warnPercent = 50
	// A long log is shown by its first headBytes and last tailBytes.
	headBytes, tailBytes = 12_000, 6_000
)

var (
	// passed finds the lines with which `go test` closes a package.
	passed = regexp.MustCompile(`(?m)^ok  \t.*\n`)
	// noise finds the lines of a log that tell of no failure.
	noise  = regexp.MustCompile(`(?m)^(ok  \t|\?   \t|=== (RUN|PAUSE|CONT) |\s*--- PASS: |caught: |    by Test).*\n`)
	failed = regexp.MustCompile(`(?m)^\s*--- FAIL: (\S+)`)
	// spent finds the lines of package patience, which a job has if it runs its tests with -v.
	spent = regexp.MustCompile(`\S+ used (\d+)% of its patience.*`)
)

func (r result) String() string {
	verdict := "passed"
	if r.err != nil {
		verdict = "FAILED"
	}
	cores := fmt.Sprint(len(r.on))
	if r.untimed {
		cores = "spare"
	}
	share := ""
	if percent, line := r.patience(); line != "" {
		share = fmt.Sprintf(" (%d%% of its patience)", percent)
	}
	return fmt.Sprintf("%s in %3.0f s, %4.0f CPU-s, on %s cores: %s%s", verdict, r.took.Seconds(), r.cpu.Seconds(), cores, r.name, share)
}

// patience returns the largest share of its patience that one of the job's tests used, and the line that says so.
func (r result) patience() (percent int, line string) {
	for _, match := range spent.FindAllStringSubmatch(r.output, -1) {
		if n, _ := strconv.Atoi(match[1]); n >= percent {
			percent, line = n, match[0]
		}
	}
	return percent, line
}

// summarize prints the slowest jobs, the tests that are near their limit, the packages that passed,
// and the log of each job that failed. Its error names those jobs and their tests.
func summarize(w io.Writer, results []result, took time.Duration) error {
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(b.took, a.took) })
	fmt.Fprintln(w, "== the slowest jobs")
	for _, r := range results[:min(len(results), slowestShown)] {
		fmt.Fprintln(w, r)
	}
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(a.name, b.name) })
	for _, r := range results {
		if percent, line := r.patience(); percent > warnPercent {
			fmt.Fprintf(w, "== warning: in %s, %s\n", r.name, line)
		}
	}
	var failures []string
	for _, r := range results {
		if lines := passed.FindAllString(r.output, -1); lines != nil {
			fmt.Fprintf(w, "== %s\n%s", r.name, strings.Join(lines, ""))
		}
	}
	for _, r := range results {
		if r.err == nil {
			continue
		}
		fmt.Fprintf(w, "== %s FAILED (%v); the whole log is %s\n%s\n", r.name, r.err, r.log, excerpt(r.output))
		names := []string{"\n    " + r.name}
		for _, test := range failed.FindAllStringSubmatch(r.output, -1) {
			names = append(names, test[1])
		}
		failures = append(failures, strings.Join(names, "\n        "))
	}
	if failures != nil {
		return fmt.Errorf("%d of %d jobs, in %.0f s:%s", len(failures), len(results), took.Seconds(), strings.Join(failures, ""))
	}
	fmt.Fprintf(w, "== all %d jobs passed in %.0f s\n", len(results), took.Seconds())
	return nil
}

func excerpt(log string) string {
	if log = noise.ReplaceAllString(log, ""); len(log) <= headBytes+tailBytes {
		return log
	}
	return log[:headBytes] + "\n[...]\n" + log[len(log)-tailBytes:]
}
