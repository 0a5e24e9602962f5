package ruler

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAGroupKeepsNoCompiledExpression(t *testing.T) {
	g := new(rulefile.Group)
	for i := range 10 {
		expr := fmt.Sprintf(`{__name__=~"r%d|%s"}`, i-1, strings.Repeat("[a-z]{1000}[0-9]{1000}", 30))
		g.Rules = append(g.Rules, rulefile.Rule{Record: rulefile.Text(fmt.Sprint("r", i)), Expr: rulefile.Text(expr)})
	}
	before := liveBytes()
	rules, err := compile(g)
	require.NoError(t, err)
	matching{func(int) error { return nil }, new(compiledMatchers)}.link(rules)
	require.Less(t, liveBytes()-before, compiledBytes(g)+1<<20)
	require.Equal(t, []int{8}, rules[9].reads)
}
