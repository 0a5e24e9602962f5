package ruler

import (
	"context"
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

func TestASlowMatchOfOneRuleOnAnotherEndsWhenItIsNotPaidFor(t *testing.T) {
	rules, err := compile(&rulefile.Group{Rules: []rulefile.Rule{
		{Record: "long", Expr: "vector(1)", Labels: map[rulefile.Text]rulefile.Text{"text": rulefile.Text(strings.Repeat("a", 50_000))}},
		{Alert: "Reader", Expr: `long{text=~".*(?:[ab]{1,30}){1,30}[xy]"}`},
	}})
	require.NoError(t, err)
	matching{func(steps int) error {
		if steps > 0 {
			return context.Canceled
		}
		return nil
	}, new(compiledMatchers)}.link(rules)
	require.Equal(t, []int{0}, rules[1].reads, "a match that was stopped counts as one, and a finished one would not")
}
