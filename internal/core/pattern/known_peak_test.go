package pattern

import (
	"regexp/syntax"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

// An expression's tree and its program are only a part of what is alive while it is compiled.
func TestKnownTermsCoverThePeakOfCompiling(t *testing.T) {
	known.Fails(t, "long-regexp-queries-kill-the-node", "compiling takes more than is charged", func(t *testing.T) {
		live := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		expr := strings.Repeat("x.", 20_000)
		before := live()
		tree, err := syntax.Parse(expr, syntax.Perl)
		require.NoError(t, err)
		program, err := syntax.Compile(tree)
		require.NoError(t, err)
		taken := live() - before
		runtime.KeepAlive(tree)
		runtime.KeepAlive(program)
		require.LessOrEqual(t, taken, TermBytes*(len(expr)+RepeatedTerms(expr)+MatcherTerms(expr)), "compiling takes more than is charged")
	})
}
