package main

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// stages are the groups of jobs. A job's name starts with its stage.
var stages = []string{"lint", "quick", "test", "model", "sim", "race", "history", "known"}

const (
	processTests = "./test"
	simulator    = "./internal/lab/sim"
	// spans and storms match the simulator's tests that run many seeds.
	spans, storms = "^TestDefaultSpans$", "Seed|SurviveStorms"
	// promAPI has tests that measure the heap, so they run one at a time in each of promShards processes.
	promAPI    = "./internal/api/prom"
	promShards = 8

	// clusterCores is what a test under test/ gets with the race detector: it is a cluster of six or more processes.
	clusterCores = 4
	// wideCores is what a job of many packages, seeds or clusters gets.
	wideCores = 8
	// laptopCores is what the README's command must manage with.
	laptopCores = 4
	timeout     = "40m"
)

var (
	raceFlags = []string{"-race", "-tags=integration"}

	// history is a stage of its own, whose tests get wideCores.
	history = regexp.MustCompile(`^TestHistoryKeeps`)
	// busy tests of test/ need much of their patience under the race detector.
	busy = regexp.MustCompile(`FloodOfNewSeries|ClosureOf|WideSplit`)
	// long ones start before the rest, so that the run does not end by waiting for them.
	long = regexp.MustCompile(`NodeHeals|RollingUpgrade|Release|BackupRestoreAndSalvage|ToS3|` +
		`Overloaded|DrawnRules|RandomRestarts|RuleGroupsAreRestored|RulesGiveWhat|BenchRecovers|IsDrained|ShortSoak|VerifyOfLongSeries|HealOfHistograms`)
	// Likewise among packages.
	longPackage = regexp.MustCompile(`/(engine|store|api|prom|compact|verify|shelving|query)$`)
	knownBug    = regexp.MustCompile(`^TestKnown`)
)

// plan compiles what the chosen stages need into dir, and returns their jobs in
// the order in which to start them. Packages and tests are found, not listed.
func plan(ctx context.Context, dir string, chosen []string) ([]job, error) {
	wants := func(stages ...string) bool {
		return slices.ContainsFunc(stages, func(s string) bool { return slices.Contains(chosen, s) })
	}
	var (
		plainBinary, raceBinary = filepath.Join(dir, "stemma"), filepath.Join(dir, "stemma-race")
		racing                  = suite{program: filepath.Join(dir, "race.test"), dir: processTests, binary: raceBinary}
		known                   = suite{program: filepath.Join(dir, "known.test"), dir: processTests, binary: plainBinary}
		prom                    = suite{program: filepath.Join(dir, "prom.test"), dir: promAPI}
		plainUnits, raceUnits   []string
		compiling               errgroup.Group
	)
	compiling.Go(func() (err error) {
		if wants("quick", "test", "known") {
			plainUnits, err = compileAll(ctx, plainBinary)
		}
		if err == nil && wants("known") {
			err = known.compile(ctx, "-tags=known")
		}
		return err
	})
	compiling.Go(func() (err error) {
		if !wants("race", "history") {
			return nil
		}
		if raceUnits, err = compileAll(ctx, raceBinary, raceFlags...); err != nil {
			return err
		}
		compiling.Go(func() error { return prom.compile(ctx, raceFlags...) })
		return racing.compile(ctx, raceFlags...)
	})
	if err := compiling.Wait(); err != nil {
		return nil, err
	}

	var first, clusters, shards []job
	for _, test := range racing.tests {
		if history.MatchString(test) {
			first = append(first, racing.job("history/"+test, wideCores, test))
			continue
		}
		j := racing.job("race/"+test, clusterCores, test)
		j.busy = busy.MatchString(test)
		clusters = append(clusters, j)
	}
	for _, test := range known.tests {
		if knownBug.MatchString(test) {
			clusters = append(clusters, known.job("known/"+test, clusterCores, test))
		}
	}
	for i, tests := range deal(prom.tests, promShards) {
		shards = append(shards, prom.job(fmt.Sprint("race/prom-", i+1), 2, tests...))
	}
	longClusters, clusters := partition(clusters, func(j job) bool { return long.MatchString(j.name) })
	untimed := []job{
		{name: "lint/vet", args: []string{"go", "vet", "-tags=integration,known", "./..."}},
		{name: "lint/golangci", args: []string{"golangci-lint", "run", "./..."}},
		// The simulator's tests are four jobs of about equal cost, since each job runs on only wideCores at once.
		{name: "test/simulator-stories", args: goTest("-skip="+storms+"|"+spans, simulator)},
		{name: "test/simulator-spans", args: goTest("-run="+spans, simulator, "-v")},
		// TestSeeds has a job of its own, whose first 200 seeds are those that it would run here.
		{name: "test/simulator-storms", args: goTest("-run="+storms, "-skip=^TestSeeds$|"+spans, simulator, "-v")},
		{name: "sim/seeds", args: goTest("-run=^TestSeeds$", simulator, "-v", "-seeds=500")},
		{name: "sim/planted", args: []string{"go", "run", simulator + "/planted"}},
		{name: "model/all", args: []string{"go", "run", "./internal/lab/model"}},
	}
	for i := range untimed {
		untimed[i].cores, untimed[i].untimed = wideCores, true
	}
	whole := []job{
		// A simulated cluster runs one task at a time, and so has no races to find.
		{name: "race/packages", cores: wideCores, args: goTest(slices.Concat(raceFlags, without(raceUnits, processTests, simulator, promAPI))...)},
		// Only without the race detector can these check their limits on memory.
		{name: "test/processes", cores: wideCores, args: goTest(processTests)},
		{name: "test/packages", cores: laptopCores, args: goTest(without(plainUnits, processTests, simulator)...)},
		{name: "quick/readme", cores: laptopCores, args: []string{"go", "test", "-short", "-timeout=1h", "-count=1", "./..."}},
	}
	return slices.DeleteFunc(slices.Concat(untimed, first, whole, longClusters, shards, clusters), func(j job) bool { return !wants(j.stage()) }), nil
}

// goTest is the command that runs tests afresh. The lint stage does its vetting.
func goTest(args ...string) []string {
	return append([]string{"go", "test", "-count=1", "-vet=off", "-timeout=" + timeout}, args...)
}

// compileAll fills Go's cache with every package and its tests, and builds the
// stemma binary. It returns the directories of the packages that have tests.
func compileAll(ctx context.Context, binary string, flags ...string) ([]string, error) {
	const tested = `{{if and (not .ForTest) (or .TestGoFiles .XTestGoFiles)}}.{{slice .Dir (len .Module.Dir)}}{{end}}`
	dirs, err := output(ctx, "", "go", slices.Concat([]string{"list", "-test", "-export", "-f", tested}, flags, []string{"./..."})...)
	if err == nil {
		_, err = output(ctx, "", "go", slices.Concat([]string{"build", "-buildvcs=false", "-o", binary}, flags, []string{"./cmd/stemma"})...)
	}
	sooner, later := partition(strings.Fields(dirs), longPackage.MatchString)
	return append(sooner, later...), err
}

// A suite is a package whose tests are compiled once and run by many jobs.
type suite struct {
	program, dir string
	binary       string // the stemma that they drive, if any
	tests        []string
}

func (s *suite) compile(ctx context.Context, flags ...string) error {
	if _, err := output(ctx, "", "go", slices.Concat([]string{"test", "-c", "-vet=off", "-o", s.program}, flags, []string{s.dir})...); err != nil {
		return err
	}
	list, err := output(ctx, s.dir, "env", s.env(), s.program, "-test.list=^(Test|Fuzz|Example)")
	if s.tests = strings.Fields(list); err == nil && len(s.tests) == 0 {
		return fmt.Errorf("%s has no tests", s.dir)
	}
	return err
}

func (s *suite) env() string { return "TESTED_STEMMA=" + s.binary }

func (s *suite) job(name string, cores int, tests ...string) job {
	j := job{name: name, cores: cores, dir: s.dir, mustRun: tests, args: []string{
		"env", s.env(), s.program, "-test.v", "-test.paniconexit0", "-test.timeout=" + timeout, "-test.run=^(" + strings.Join(tests, "|") + ")$",
	}}
	if s.binary != "" {
		j.coresPerTest = clusterCores
	}
	return j
}

// deal divides tests among at most n hands, like cards, since slow ones tend to be neighbours.
func deal(tests []string, n int) [][]string {
	hands := make([][]string, min(n, len(tests)))
	for i, test := range tests {
		hands[i%n] = append(hands[i%n], test)
	}
	return hands
}

func partition[T any](all []T, test func(T) bool) (passed, others []T) {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !test(x) }), slices.DeleteFunc(slices.Clone(all), test)
}

func without(all []string, some ...string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}

// output runs a program in a directory, and returns what it printed.
func output(ctx context.Context, dir, program string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w\n%s", cmd, err, cmp.Or(complaints.String(), string(out)))
	}
	return string(out), nil
}
