//go:build integration

package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

// The history checker's last proof rests on this: each of its rounds must begin with the very bytes that were called converged.
func TestANodeOnS3IsPutBackWithItsBucket(t *testing.T) {
	url := s3test.Start(t)
	t.Run("after a wipe", func(t *testing.T) {
		f := start(t, harness.Config{Bucket: url}, uneven)
		f.write(5)
		f.converge()
		f.settle(f.Nodes...)
		n, disk, objects := f.victim, filepath.Join(t.TempDir(), "disk"), t.TempDir()
		f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Kill(f.ctx) }))
		before, err := n.PartSizes(f.ctx)
		f.must(err)
		require.NotEmpty(t, before)
		f.must(n.Backup(disk))
		f.must(n.BackUpS3(f.ctx, objects))

		f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Wipe(f.ctx) }))
		f.must(n.WritePart(f.ctx, "later.part", []byte("of another round")))
		f.must(n.RollBack(disk))
		f.must(n.RollBackS3(f.ctx, objects))
		after, err := n.PartSizes(f.ctx)
		f.must(err)
		require.Equal(t, before, after)

		f.must(harness.Each(f.Nodes, (*harness.Node).Start))
		f.converge()
		f.must(f.Check(f.ctx, f.d))
	})
}
