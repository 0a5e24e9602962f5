// Command planted shows that the simulator's tests can fail. It plants each of a
// list of bugs in turn, and requires the named test to catch it. The bugs reach
// the compiler through `go test -overlay`, so no source file changes.
//
// Bugs that change only the bodies of functions share one build, in which the
// environment switches one on. Any other bug gets a build of its own, which
// costs about 20 CPU-seconds.
//
// Run it from the root of the repository:
//
//	go run ./internal/lab/sim/planted [-only REGEXP] [-seeds N] [-tail BYTES] [-processes]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

var shownBytes = flag.Int("tail", 500, "print this many bytes from the end of a story that did not catch its bug")

var onProcesses = flag.Bool("processes", false, "plant the bugs of the drawn rule groups in real nodes, which needs Alertmanager")

var (
	failedSeed = regexp.MustCompile(`(?m)^\s+\S+ seed \d+: `)
	// verdict finds what a failed story complained of.
	verdict = regexp.MustCompile(`FAILED: at \d+\.\d+: (.{1,70})|(?:Error|unexpected error):\s+([^R\s].{1,70})`)
)

func main() {
	only := flag.String("only", "", "plant only the bugs whose names match this")
	seeds := flag.Int("seeds", 0, "also count how many of this many random seeds catch each bug")
	flag.Parse()
	if *onProcesses {
		bugs, verdict = drawnBugs, drawnVerdict
	}
	chosen, err := choose(bugs, *only)
	if err == nil {
		err = huntAll(context.Background(), chosen, *seeds)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// choose returns the bugs whose names match only, of which there must be some.
func choose(all []bug, only string) ([]bug, error) {
	pattern, err := regexp.Compile(only)
	if err != nil {
		return nil, err
	}
	chosen := slices.DeleteFunc(slices.Clone(all), func(b bug) bool { return !pattern.MatchString(b.name) })
	if len(chosen) == 0 {
		return nil, fmt.Errorf("no planted bug's name matches %q", only)
	}
	return chosen, nil
}

// huntAll hunts every bug, and reports all that got away.
func huntAll(ctx context.Context, chosen []bug, seeds int) error {
	work, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)

	variants := map[int][]variant{}
	for i, b := range chosen {
		dir, _ := b.test()
		if vs, err := b.variants(".", i); err == nil && dir == simDir {
			variants[i] = vs
		}
	}
	sharing := make([]bool, len(chosen))
	for i := range variants {
		sharing[i] = true
	}
	shared := sync.OnceValues(func() (string, error) { return buildShared(ctx, work, variants) })
	// program builds tests that have the ith bug in.
	program := func(i int) (string, error) {
		if sharing[i] {
			if tests, err := shared(); err != nil || variants[i] != nil {
				return tests, err
			}
		}
		texts, err := chosen[i].plant(".")
		if err != nil {
			return "", err
		}
		dir, _ := chosen[i].test()
		return build(ctx, work, dir, texts)
	}

	failures := make([]error, len(chosen))
	var hunts errgroup.Group
	hunts.SetLimit(runtime.GOMAXPROCS(0))
	for _, shares := range []bool{false, true} { // the slow ones first
		for i, b := range chosen {
			if sharing[i] != shares {
				continue
			}
			hunts.Go(func() error {
				tests, err := program(i)
				if err == nil {
					err = b.hunt(ctx, tests, i, seeds)
				}
				if err != nil {
					failures[i] = fmt.Errorf("%s: %w", b.name, err)
				}
				return err
			})
		}
	}
	if hunts.Wait() == nil {
		fmt.Printf("planted bugs caught: %d, of which %d needed builds of their own\n", len(chosen), len(chosen)-len(variants))
	} else if _, err := shared(); err != nil {
		return err // once, and not for each bug
	}
	return errors.Join(failures...)
}

// hunt runs the bug's test with the bug of that number on, and prints how it was caught.
func (b bug) hunt(ctx context.Context, tests string, number, seeds int) error {
	command, env := []string{tests}, append(os.Environ(), fmt.Sprint(switchVariable, "=", number))
	verbose := "-story"
	if dir, name := b.test(); dir != simDir {
		b.caughtBy, verbose = name, "-test.v=false"
	}
	if *onProcesses {
		command, env = []string{"go", "test", "-tags=integration", "./test"}, append(env, "TESTED_STEMMA="+tests)
		b.caughtBy, verbose = drawnTest, "-v"
	}
	// Failing is the point, so the output decides, and not the exit status.
	run := func(args ...string) string {
		cmd := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], args)...)
		cmd.Env = env
		out, _ := cmd.CombinedOutput()
		return string(out)
	}
	out := run("-test.run", "^"+b.caughtBy+"$", "-test.failfast", verbose)
	if !strings.Contains(out, "--- FAIL: "+b.caughtBy) || (*onProcesses && !verdict.MatchString(out)) {
		return fmt.Errorf("NOT CAUGHT by %s, which ended:\n%s", b.caughtBy, out[max(len(out)-*shownBytes, 0):])
	}
	report := fmt.Sprintf("caught: %s\n    by %s", b.name, b.caughtBy)
	if found := verdict.FindStringSubmatch(out); found != nil {
		report += ": " + found[1] + found[2]
	}
	if seeds > 0 {
		out := run("-test.run", "^TestSeeds$", "-seeds", fmt.Sprint(seeds))
		report += fmt.Sprintf("\n    and by %d of %d seeds", len(failedSeed.FindAllString(out, -1)), seeds)
	}
	fmt.Println(report)
	return nil
}
