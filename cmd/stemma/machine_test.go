package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMachineMayHaveAFullHostName(t *testing.T) {
	require.NoError(t, (&nodeCmd{Machine: strings.Repeat("m", 253)}).Validate())
	for _, bad := range []string{strings.Repeat("m", 254), "a/b"} {
		require.ErrorContains(t, (&nodeCmd{Machine: bad}).Validate(), "--machine")
	}
}
