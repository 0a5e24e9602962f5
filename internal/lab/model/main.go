// Command model checks the rules by which replicas agree, by visiting every
// interleaving of small scenarios. With all rules, no promise may break. Each clause
// is then left out in turn, and a promise must break, which shows that it is needed.
//
//	go run ./internal/lab/model [-only REGEXP] [-v]
//
// The models are written apart from the product's code. Package sim tests that.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/model/keepers"
	"github.com/corvane-telemetry/stemma/internal/lab/model/parking"
	"github.com/corvane-telemetry/stemma/internal/lab/model/putback"
	"github.com/corvane-telemetry/stemma/internal/lab/model/search"
	"github.com/corvane-telemetry/stemma/internal/lab/model/shrinking"
	"github.com/corvane-telemetry/stemma/internal/lab/model/starts"
	"github.com/corvane-telemetry/stemma/internal/lab/model/tenures"
	"github.com/corvane-telemetry/stemma/internal/lab/model/vouching"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// searchesAtOnce bounds memory, since the largest searches take about 1 GB each.
const searchesAtOnce = 4

func checks(epochs, restarts int8) []search.Check {
	return slices.Concat(vouching.Checks(epochs, restarts), starts.Checks(), putback.Checks(), tenures.Checks(), shrinking.Checks(), keepers.Checks(), parking.Checks())
}

func main() {
	epochs := flag.Int("epochs", 3, fmt.Sprintf("epochs that package vouching explores, at most %d", vouching.MaxEpochs))
	restarts := flag.Int("restarts", 2, "restarts that it explores")
	verbose := flag.Bool("v", false, "print the steps that lead to each failure")
	only := regexp.MustCompile("")
	flag.TextVar(only, "only", only, "run only the searches whose names match this")
	flag.Parse()
	if *epochs < 1 || *epochs > vouching.MaxEpochs || *restarts < 0 || *restarts > math.MaxInt8 {
		flag.Usage()
		os.Exit(2)
	}

	chosen := checks(int8(*epochs), int8(*restarts))
	chosen = slices.DeleteFunc(chosen, func(c search.Check) bool { return !only.MatchString(c.String()) })
	errs := make([]error, len(chosen))
	_ = sched.Each(sched.Real, len(chosen), min(runtime.GOMAXPROCS(0), searchesAtOnce), func(i int) error {
		errs[i] = report(chosen[i], *verbose)
		return nil // so that the other searches run too
	})
	if err := errors.Join(errs...); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func report(c search.Check, verbose bool) error {
	began := time.Now()
	r, err := c.Run()
	text := fmt.Sprintf("%v: %v (%d states, %.1f s)", c, r.Failure, r.States, time.Since(began).Seconds())
	if verbose && r.Failure != search.Nothing {
		text += "\n    in: " + c.Scenario + "\n" + r.Story()
	}
	fmt.Println(text)
	return err
}
