package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/patience"
)

func TestANodeWorksWithMorePartsThanDescriptors(t *testing.T) {
	const descriptors = 400
	f := start(t, harness.Config{NodeFlags: []string{"--max-part-bytes=1024"}}, loadgen.Config{Series: 3000, Tenants: 30, Even: true})
	f.write(10)
	f.converge()
	f.settle(f.Nodes...)
	require.Greater(t, len(f.parts(f.victim)), descriptors)
	for _, n := range f.Nodes {
		f.must(n.Stop(f.ctx))
		n.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptors), "sh"}, n.Command...)
		f.must(n.Run(f.ctx))
	}
	ctx, cancel := patience.Within(f.ctx, 2*time.Minute)
	defer cancel()
	for range 2 {
		f.must(f.Check(ctx, f.d))
		f.must(f.d.Advance(ctx, 1, loadgen.Plan{}))
		f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Admin.Flush(ctx) }))
	}
}
