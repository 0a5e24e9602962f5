package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATenantThatAddsMuchBesideOthersIsGlutted(t *testing.T) {
	const much = 1 << 20
	g := gluts{}
	g.add("large", 2*much, 0)
	require.False(t, g.exceeds("large", much, 0), "it is alone")
	g.add("small", 100, 0)
	require.True(t, g.exceeds("large", much, 0))
	require.False(t, g.exceeds("small", much, 0))
	require.False(t, g.exceeds("large", much, glutTime))
	g.add("large", 2*much, 2*writerFor)
	require.False(t, g.exceeds("large", much, 2*writerFor), "the other has gone")
}
