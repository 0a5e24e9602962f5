package pattern

import (
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestTermsCoverTheMemoryOfAMatcher(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for _, expr := range []string{
		"a*", `\w`, "[a-p][a-p]", "^" + strings.Repeat("(a|bc)", 8) + "$", `\d\d` + strings.Repeat("x", 1000),
		"A[a-p][a-p]|B[a-p][a-p]|C[a-p][a-p]", ".*[a-p][a-p](.+)", "x(A[a-p][a-p].*|B[a-p][a-p])",
	} {
		before, all := live(), make([]*labels.Matcher, 100)
		for i := range all {
			all[i] = labels.MustNewMatcher(labels.MatchRegexp, "l", expr)
		}
		each := (live() - before) / len(all)
		runtime.KeepAlive(all)
		require.Less(t, each, 3*TermBytes*(len(expr)+MatcherTerms(expr))/2, "%.50s", expr)
	}
	require.Equal(t, programTerms, MatcherTerms("web-[0-9]+"))
}
