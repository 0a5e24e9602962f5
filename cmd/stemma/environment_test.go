package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoVariableIsIgnoredSilently(t *testing.T) {
	parsed, err := newParser(&commands{}).Parse([]string{"up"})
	require.NoError(t, err)
	check := func(names ...string) (string, error) {
		var warnings strings.Builder
		err := checkVariables(names, parsed.Selected(), &warnings)
		return warnings.String(), err
	}

	for _, name := range []string{"STEMMA_RETENSION", "STEMMA_RETENTON", "STEMMA_RETENTOIN", "STEMMA_RETENTIONS", "stemma_retention"} {
		_, err := check(name)
		require.ErrorContains(t, err, name+": did you mean STEMMA_RETENTION?")
	}
	warnings, err := check("STEMMA_BIN")
	require.NoError(t, err)
	require.Contains(t, warnings, "STEMMA_BIN")

	warnings, err = check("STEMMA_RETENTION", "STEMMA_ZONE", "STEMMA_CONTROL_SERVICE_HOST", "STEMMA_PORT_9400_TCP_ADDR")
	require.NoError(t, err)
	require.Empty(t, warnings)
}

func TestAVariableLosesItsCarriageReturn(t *testing.T) {
	t.Setenv("STEMMA_DIR", "/data\r")
	trimVariables()
	require.Equal(t, "/data", os.Getenv("STEMMA_DIR"))
}
