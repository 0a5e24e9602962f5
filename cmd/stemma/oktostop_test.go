package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOkToStopRunsWithANodesEnvironment(t *testing.T) {
	t.Setenv("STEMMA_ZONE", "a")
	parse := func(args ...string) (okToStopCmd, error) {
		var all commands
		_, err := newParser(&all).Parse(append([]string{"ok-to-stop"}, args...))
		return all.OkToStop, err
	}
	asked, err := parse("n1")
	require.NoError(t, err)
	require.Empty(t, asked.Zone)

	asked, err = parse()
	require.NoError(t, err)
	require.Equal(t, "a", asked.Zone)

	_, err = parse("n1", "--zone", "a")
	require.ErrorContains(t, err, "either nodes or a --zone")
}
