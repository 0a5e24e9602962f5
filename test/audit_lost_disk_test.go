package test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestAnAuditEntryOutlivesTheDiskOfItsNode(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{})
	f.converge()
	lone, others := f.victim, f.Without(f.victim)
	f.must(harness.Each(others, func(n *harness.Node) error { return n.Kill(f.ctx) }))
	_, err := lone.Admin.Throttle(f.ctx, 123456789)
	f.must(err)
	f.must(lone.Kill(f.ctx))
	f.must(lone.Wipe(f.ctx))
	for _, c := range f.Control {
		f.must(errors.Join(c.Kill(f.ctx), c.Start()))
	}
	f.must(harness.Each(f.Nodes, (*harness.Node).Start))
	f.converge()
	require.Contains(t, succeed(t, f.operator("audit")), "123456789")
	f.must(harness.Await(f.ctx, "the entry to be saved", 100*time.Millisecond, func(context.Context) error {
		if listed := succeed(t, f.operator("audit")); !strings.Contains(listed, "123456789") || strings.Contains(listed, "so far") {
			return errors.New(listed)
		}
		return nil
	}))
}
