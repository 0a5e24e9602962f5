package place

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnExpirySaysWhyPartialBackupsMakeItKeepAll(t *testing.T) {
	withheld := func(states ...State) []string {
		all := make([]Summary, len(states))
		for i, state := range states {
			all[i].State = state
		}
		_, why := Policy{Keep: 2}.firstKept(all, time.Time{})
		return why
	}
	require.Len(t, withheld(Whole, Partial, Partial), 1)
	require.Empty(t, withheld(Whole, Partial), "no more is kept than was asked for")
	require.Empty(t, withheld(Whole, Partial, Whole))
}
