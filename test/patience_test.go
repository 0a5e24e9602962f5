package test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/patience"
)

// hostClock counts every test's patience.
var hostClock *patience.Clock

// parallel makes a test parallel, and returns a context that ends with its patience.
func parallel(t *testing.T) context.Context {
	t.Parallel()
	return patience.Begin(t, hostClock.Now)
}

// savedAndRepaired returns a function whose result changes when a row is saved, or one of some nodes repairs a byte.
func savedAndRepaired(ledger *loadgen.Ledger, nodes []*harness.Node) func(context.Context) float64 {
	nodes = slices.Clone(nodes)
	fetched := make([]float64, len(nodes)) // as each last said, so that silence is no progress
	return func(ctx context.Context) float64 {
		sum := float64(ledger.Rows())
		for i, n := range nodes {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			if bytes, err := n.Counter(ctx, "stemma_repair_fetched_bytes_total"); err == nil {
				fetched[i] = bytes
			}
			cancel()
			sum += fetched[i]
		}
		return sum
	}
}

// dumpIfOutOfPatience ends the processes of a test that ran out of patience, and shows their goroutines.
func dumpIfOutOfPatience(ctx context.Context, t *testing.T, c *harness.Cluster) {
	if !errors.Is(context.Cause(ctx), patience.ErrOut) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	all := slices.Clone(c.Control)
	for _, n := range c.Nodes {
		all = append(all, n.Process)
	}
	for _, p := range all {
		_, _ = p.Signal(syscall.SIGQUIT), p.Resume() // it may be down
	}
	for _, p := range all {
		err := p.Wait(ctx)
		text, readErr := os.ReadFile(p.Log)
		_, stacks, _ := strings.Cut(string(text), "SIGQUIT: quit")
		t.Logf("the goroutines of %s:%s", p.ID, stacks)
		if err := errors.Join(err, readErr); err != nil {
			t.Log(err)
		}
	}
}
