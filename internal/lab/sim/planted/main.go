// Command planted shows that the simulator's tests can fail. It plants each of a
// list of bugs in turn, and requires the named test to catch it. The bugs reach
// the compiler through `go test -overlay`, so no source file changes.
//
// Run it from the root of the repository:
//
//	go run ./internal/lab/sim/planted [-only REGEXP] [-seeds N]
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// bugsAtOnce is how many builds run together. Each keeps about two processors busy.
var bugsAtOnce = max(runtime.GOMAXPROCS(0)/2, 1)

var (
	failedSeed = regexp.MustCompile(`(?m)^\s+\S+ seed \d+: `)
	// verdict finds what a failed story complained of.
	verdict = regexp.MustCompile(`FAILED: at \d+\.\d+: (.{1,70})|Error:\s+([^R\s].{1,70})`)
)

func main() {
	only := flag.String("only", "", "plant only the bugs whose names match this")
	seeds := flag.Int("seeds", 0, "also count how many of this many random seeds catch each bug")
	flag.Parse()
	pattern, err := regexp.Compile(*only)
	if err == nil {
		chosen := slices.DeleteFunc(bugs, func(b bug) bool { return !pattern.MatchString(b.name) })
		err = sched.Each(sched.Real, len(chosen), bugsAtOnce, func(i int) error {
			if err := chosen[i].hunt(context.Background(), *seeds); err != nil {
				return fmt.Errorf("%s: %w", chosen[i].name, err)
			}
			return nil
		})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// hunt builds the tests with the bug in, and prints how they caught it.
func (b bug) hunt(ctx context.Context, seeds int) error {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.writeOverlay(dir)
	if err != nil {
		return err
	}
	tests := filepath.Join(dir, "sim.test")
	if out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", tests, "./internal/lab/sim").CombinedOutput(); err != nil {
		return fmt.Errorf("does not build: %w\n%s", err, out)
	}
	// Failing is the point, so the output decides, and not the exit status.
	out, _ := exec.CommandContext(ctx, tests, "-test.run", "^"+b.caughtBy+"$", "-story").CombinedOutput()
	if !strings.Contains(string(out), "--- FAIL: "+b.caughtBy) {
		return fmt.Errorf("NOT CAUGHT by %s\n%s", b.caughtBy, out)
	}
	report := fmt.Sprintf("caught: %s\n    by %s", b.name, b.caughtBy)
	if found := verdict.FindStringSubmatch(string(out)); found != nil {
		report += ": " + found[1] + found[2]
	}
	if seeds > 0 {
		out, _ := exec.CommandContext(ctx, tests, "-test.run", "^TestSeeds$", "-seeds", fmt.Sprint(seeds)).CombinedOutput()
		report += fmt.Sprintf("\n    and by %d of %d seeds", len(failedSeed.FindAll(out, -1)), seeds)
	}
	fmt.Println(report)
	return nil
}

// plant returns the changed text of each file, by its path under root.
func (b bug) plant(root string) (map[string]string, error) {
	texts := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(root, "internal", e.file)
		if texts[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			texts[path] = string(text)
		}
		if n := strings.Count(texts[path], e.from); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: bring internal/lab/sim/planted/bugs.go up to date", e.file, e.from, n)
		}
		texts[path] = strings.Replace(texts[path], e.from, e.to, 1)
	}
	return texts, nil
}

func (b bug) writeOverlay(dir string) (string, error) {
	texts, err := b.plant(".")
	replace := map[string]string{}
	for path, text := range texts {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	overlay := filepath.Join(dir, "overlay.json")
	encoded, encodeErr := json.Marshal(map[string]any{"Replace": replace})
	return overlay, errors.Join(err, encodeErr, os.WriteFile(overlay, encoded, 0o600))
}
