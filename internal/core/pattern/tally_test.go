package pattern

import (
	"fmt"
	"math/rand/v2"
	"regexp/syntax"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// counted returns the memory that is counted for some copies of an expression.
func counted(expr string, copies int) int {
	var t Tally
	for range copies {
		t.Read(expr)
		t.Parse(expr)
	}
	return TermBytes * (copies*len(expr) + t.Terms())
}

// measured returns what compiling some copies of an expression allocates, and what stays of that.
func measured(expr string, copies int) (allocated, kept int) {
	var before, after runtime.MemStats
	all := make([]*labels.Matcher, copies)
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range all {
		all[i] = labels.MustNewMatcher(labels.MatchRegexp, "l", expr)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(all)
	return int(after.TotalAlloc - before.TotalAlloc), int(after.HeapAlloc) - int(before.HeapAlloc)
}

func TestTermsCoverTheMemoryOfAMatcher(t *testing.T) {
	for _, expr := range []string{
		"a*", `\w`, "[a-p][a-p]", "^" + strings.Repeat("(a|bc)", 8) + "$", `\d\d` + strings.Repeat("x", 1000),
		"A[a-p][a-p]|B[a-p][a-p]|C[a-p][a-p]", ".*[a-p][a-p](.+)", "x(A[a-p][a-p].*|B[a-p][a-p])", `\pL{90}`, `(){30}\pL`,
	} {
		_, kept := measured(expr, 100)
		require.Less(t, kept, 3*counted(expr, 100)/2, "%.50s", expr)
	}
}

// A peak cannot be measured exactly. But slices that grow leave more garbage than they keep, so it is under half of what they allocate.
func TestTermsCoverThePeakOfCompiling(t *testing.T) {
	long := func(unit string) string { return strings.Repeat(unit, 50_000/len(unit)) }
	var hosts []string
	for i := range 3000 {
		hosts = append(hosts, fmt.Sprintf(`%d\.example\.com`, i*7919))
	}
	for _, expr := range []string{
		long("x."), long("x*"), long("()"), long("^"), long(`\W`), long("(x|yz)"), "(" + strings.Join(hosts, "|") + ")",
		strings.Repeat("x{1,1000}", 50), strings.Repeat(`\pL`, 400),
	} {
		allocated, _ := measured(expr, 1)
		require.Less(t, allocated/2, counted(expr, 1), "%.50s", expr)
	}
	// Each level holds its list until the innermost has failed. Prometheus tries twice.
	nested := strings.Repeat("x", 4000) + strings.Repeat("[a-p][a-p](", 20) + "." + strings.Repeat(")", 20)
	allocated, _ := measured(nested, 1)
	require.Greater(t, allocated, 20<<20)
	require.Less(t, allocated/2, counted(nested, 1))
}

// These two are only a part of the peak, but they can be measured exactly.
func TestTermsCoverAnExpressionsTreeAndProgram(t *testing.T) {
	var before, after runtime.MemStats
	expr := strings.Repeat("x.", 20_000)
	runtime.GC()
	runtime.ReadMemStats(&before)
	tree, err := syntax.Parse(expr, syntax.Perl)
	require.NoError(t, err)
	program, err := syntax.Compile(tree)
	require.NoError(t, err)
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(tree)
	runtime.KeepAlive(program)
	require.LessOrEqual(t, int(after.HeapAlloc)-int(before.HeapAlloc), counted(expr, 1))
}

func TestDrawnExpressionsKeepNoMoreThanIsCounted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	atoms := []string{"x", "web-", ".", `\w`, `\pL`, `[\p{Greek}\d]`, "[a-p]", "()", `\b`, "(a|bc)", "(?i:k)"}
	var draw func(depth int) string
	draw = func(depth int) (expr string) {
		switch random.IntN(1 + 5*min(depth, 1)) {
		case 0:
			return atoms[random.IntN(len(atoms))]
		case 1:
			return draw(depth-1) + draw(depth-1)
		case 2:
			return "(" + draw(depth-1) + "|" + draw(depth-1) + ")"
		case 3:
			return fmt.Sprintf("(?:%s){%d,%d}", draw(depth-1), random.IntN(2)*9, 9)
		case 4:
			return strings.Repeat(draw(0), random.IntN(200))
		}
		for i := range random.IntN(300) {
			expr += string(rune(0x2200+2*i)) + "?"
		}
		return expr + draw(depth-1)
	}
	for range 150 {
		if expr := draw(3); RepeatedTerms(expr) <= MaxRepeatedTerms {
			_, kept := measured(expr, 1)
			require.Less(t, kept, counted(expr, 1)+TermBytes*FreeTerms, "%.200s", expr)
		}
	}
}

func TestOrdinaryQueriesAreFree(t *testing.T) {
	var pods []string
	for i := range 60 {
		pods = append(pods, fmt.Sprintf(`api-%x\.prod`, i*7919))
	}
	for _, text := range []string{
		`label_replace(up{job=~"web-[0-9]+",code!~"5..",path=~"/v\\d{1,2}/\\pL+"}, "a", "$1", "b", "(.*):\\d+")`,
		"up{pod=~" + strconv.Quote("("+strings.Join(pods, "|")+")") + "}",
		`up{pod=~"` + strings.Repeat("api|", 10_000) + `",url="` + strings.Repeat("x.", 10_000) + `"}`,
	} {
		tally, err := Check(text)
		require.NoError(t, err)
		require.Less(t, tally.Terms(), FreeTerms/2, "%.50s", text)
	}
}

func TestCostlyPromQLIsRefusedBeforeItIsCompiled(t *testing.T) {
	for _, text := range []string{
		`{a=~"` + strings.Repeat("x.", 125_000) + `"}`,
		"{a!~ # a comment\n`" + strings.Repeat("x.", 125_000) + "`}",
		`label_replace(x, "a", "b", "c", "` + strings.Repeat("word|", 50_000) + `")`,
		"{" + strings.Repeat("a=~`\\pL{990}`,", 50) + "}",
	} {
		_, err := Check(text)
		require.ErrorIs(t, err, ErrTooLarge, "%.50s", text)
	}
}
