package quota

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownABlockedQueryMayHaveMimirsNotes(t *testing.T) {
	known.Fails(t, "blocked-queries-refuse-mimirs-keys", "field note not found", func(t *testing.T) {
		var limits Limits
		require.NoError(t, limits.Set(BlockedQueries, "[{pattern: up, note: too many series}]"))
		require.Error(t, limits.BlockedQueries.Check("up"))
	})
}
