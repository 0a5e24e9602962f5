package pattern

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// A tenant's deletions may have 256 KiB of lists, and each new series meets them all in turn.
func TestOneTenantsListsStayCompiled(t *testing.T) {
	for _, size := range []struct{ lists, words, digits int }{{1000, 25, 9}, {4, 13_000, 4}, {1000, 80, 2}} {
		lists := make([]Stored, size.lists)
		for i := range lists {
			words := []string{fmt.Sprint(i)}
			for w := range size.words {
				words = append(words, fmt.Sprintf("%0*x", size.digits, w))
			}
			lists[i] = Stored{Type: labels.MatchRegexp, Value: strings.Join(words, "|")}
		}
		var before, after runtime.MemStats
		stored.Clear()
		runtime.GC()
		runtime.ReadMemStats(&before)
		for _, m := range lists {
			require.False(t, m.Matches("other"))
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		require.Less(t, int64(after.HeapAlloc-before.HeapAlloc), stored.Bytes(), "%+v", size)
		_, kept := stored.Get(lists[0].Value)
		require.True(t, kept, "%+v", size)
	}
}
