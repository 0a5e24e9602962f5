//go:build integration

package test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

// silenceable returns the URL of a bucket behind a proxy, which passes nothing on from silence until mend.
func silenceable(t *testing.T, bucket string) (proxied string, silence func() (mend func())) {
	u, err := url.Parse(bucket)
	require.NoError(t, err)
	server := strings.TrimPrefix(u.Query().Get("endpoint"), "http://")
	var shut sync.RWMutex
	gate := func() (time.Duration, bool) {
		shut.RLock()
		defer shut.RUnlock()
		return 0, true
	}
	p, err := proxy.New(server, proxy.Config{Gates: func(net.Conn) (_, _ proxy.Gate) { return gate, gate }})
	require.NoError(t, err)
	t.Cleanup(func() { _ = p.Close() })
	return strings.Replace(bucket, server, p.Addr(), 1), func() func() {
		shut.Lock()
		return sync.OnceFunc(shut.Unlock)
	}
}

func TestANodeRestartsAndTakesWritesWhileS3IsAway(t *testing.T) {
	bucket, silence := silenceable(t, s3test.Start(t))
	inService := chartsReadinessProbe(t)
	t.Run("under load", func(t *testing.T) {
		f := start(t, harness.Config{Bucket: bucket, NodeFlags: []string{forgetLog}}, uneven)
		f.write(20)
		f.settle(f.Nodes...)
		stop := f.d.Start(f.ctx, loadgen.Plan{Rate: 5000}, 0)

		// A node that has yet to see its parts works, but is not ready.
		run := func(n *harness.Node) {
			f.must(n.Start())
			f.must(harness.Await(f.ctx, n.ID+" to wait for S3 alone", 10*time.Millisecond, func(ctx context.Context) error {
				err := n.Admin.Request(ctx, http.MethodGet, "/-/ready")
				require.Error(t, err, "it is ready")
				if strings.Contains(err.Error(), "while S3 was away") {
					return nil
				}
				return err
			}))
			f.must(harness.Await(f.ctx, n.ID+" to be in the chart's Service", 10*time.Millisecond, func(ctx context.Context) error {
				return n.Admin.Request(ctx, http.MethodGet, inService)
			}))
		}
		mend := silence()
		defer mend()
		f.must(f.victim.Kill(f.ctx))
		run(f.victim)
		f.must(f.peers[0].Kill(f.ctx))
		f.d.Client.Use(f.victim.URL)
		f.awaitRows(2000) // each of which needs the restarted node
		run(f.peers[0])
		f.must(stop())

		f.must(harness.Await(f.ctx, "status names every node", 100*time.Millisecond, func(ctx context.Context) error {
			status, err := f.victim.Admin.Status(ctx)
			for _, n := range status.Nodes {
				if n.BucketError == "" || status.Converged {
					err = errors.New("status does not say that S3 is away")
				}
			}
			return err
		}))
		check, err := f.victim.Admin.OkToStop(f.ctx, quorum.NodeID(f.victim.ID))
		f.must(err)
		require.False(t, check.OK)
		// S3's own timeout is 30 s for each replica that is tried.
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		ignore := func(*loadgen.Series) error { return nil }
		err = f.d.Client.Export(ctx, f.victim.URL, f.d.Workload.Tenant(0), `{__name__=~".+"}`, 0, time.Now().UnixMilli(), ignore)
		require.ErrorContains(t, err, "503")

		mend()
		f.converge()
		f.must(f.victim.AwaitReady(f.ctx))
		f.must(f.peers[0].AwaitReady(f.ctx))
		f.must(f.Prove(f.ctx, f.d, f.victim))

		// One that has lost rows holds up evictions all the same.
		refill := func() {
			f.must(f.victim.Start())
			f.must(harness.Await(f.ctx, "it to wait for its rows", 10*time.Millisecond, func(ctx context.Context) error {
				err := f.victim.Admin.Request(ctx, http.MethodGet, inService)
				require.Error(t, err, "it is in the Service")
				if strings.Contains(err.Error(), "not restored yet") {
					return nil
				}
				return err
			}))
			f.must(f.victim.Kill(f.ctx))
		}
		f.converge()
		for _, n := range f.Nodes {
			f.must(n.Kill(f.ctx))
		}
		f.must(f.victim.Wipe(f.ctx))
		refill()
		defer silence()()
		refill()
	})
}
