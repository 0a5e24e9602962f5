package test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestANodeThatCannotWriteIsEvictedAndLetBack(t *testing.T) {
	f := start(t, harness.Config{Nodes: 6, ControlFlags: []string{"--stand-in-after=1s"}}, uneven)
	second := f.Nodes[4]
	f.d.Client.Use(harness.URLs(f.Without(f.victim, second)...)...)
	f.write(10)

	mend, err := f.victim.RefuseWrites()
	f.must(err)
	f.write(1)
	f.awaitStatus("the eviction", func(s adminapi.Status) bool {
		n := f.victim.In(s)
		return n.Evicted && n.Health == "failed" && n.Shards == 0
	})
	require.Contains(t, succeed(t, f.operator("status")), "failed: it cannot write to its disk")
	f.must(harness.Await(f.ctx, "it to be unready", 10*time.Millisecond, func(ctx context.Context) error {
		if f.victim.Admin.Request(ctx, http.MethodGet, "/-/ready") == nil {
			return errors.New("it is ready")
		}
		return nil
	}))
	f.must(second.Kill(f.ctx))
	f.write(5)
	_, err = f.d.Verify(f.ctx)
	require.NoError(t, err)

	f.must(mend())
	f.must(second.Start())
	f.must(f.victim.AwaitReady(f.ctx))
	f.must(f.Check(f.ctx, f.d))
}
