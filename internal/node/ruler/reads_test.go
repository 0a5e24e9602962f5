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

func TestASelectorNeedsAllItsSeriesOnlyIfTheQueryCombinesThem(t *testing.T) {
	for text, needsAll := range map[string]bool{
		`a > 1`: false, `rate(a[5m]) / on (pod) b > 1`: false, `a unless b`: false, `b or a`: false, `b and a`: false, `a > scalar(b)`: false,
		`max_over_time(a[5m:]) > sum(b)`: false, `b unless a`: true, `a or b`: true, `sum(a) > 1`: true, `topk(1, a)`: true, `absent(a)`: true,
		`b > scalar(a)`: true, `histogram_quantile(0.9, rate(a[5m]))`: true, `max_over_time(count(a)[5m:])`: true,
	} {
		expr, err := rulefile.Parser.ParseExpr(text)
		require.NoError(t, err)
		for _, s := range selectorsOf(expr) {
			if metric, _ := s.metric(); metric == "a" {
				require.Equal(t, needsAll, s.needsAll, text)
			}
		}
	}
}
