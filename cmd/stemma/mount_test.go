package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Paths are only looked up. Linux always has another file system at /proc.
const (
	onRoot  = "/stemma-has-no-disk-here/node"
	mounted = "/proc/stemma/node"
)

func TestRequireMountStopsANodeBeforeItCreatesAnything(t *testing.T) {
	c := &nodeCmd{Dir: onRoot, RequireMount: true}
	require.ErrorContains(t, c.Run(t.Context()), "the data disk is not mounted: "+onRoot)
	require.NoDirExists(t, onRoot)
}

func TestRequireMountChecksALocalBucketToo(t *testing.T) {
	for _, bucket := range []string{"", mounted, "s3://metrics/node"} {
		require.NoError(t, (&nodeCmd{Dir: mounted, Bucket: bucket}).checkMounts(), bucket)
	}
	require.ErrorContains(t, (&nodeCmd{Dir: mounted, Bucket: onRoot}).checkMounts(), "not mounted: "+onRoot)
}
