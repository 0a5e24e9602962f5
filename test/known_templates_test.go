//go:build known

package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/template"
	"github.com/prometheus/prometheus/util/features"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// meteredArguments has the functions of templates whose cost package rulefile knows, by the arguments to try them with. $x is a long
// text at first, and then the last result. Before you add one, see whether it can make much more than it is given (meter.go).
var meteredArguments = map[string]string{
	`$x`:               "safeHtml title toUpper toLower graphLink tableLink stripPort stripDomain urlQueryEscape parseDuration",
	`1e300`:            "humanize humanize1024 humanizeDuration humanizePercentage humanizeTimestamp toTime toDuration",
	``:                 "now pathPrefix externalURL",
	`$x $x $x`:         "args",
	`"" $x $x`:         "reReplaceAll",
	`"(.?){999}y" $t`:  "match",
	`"wide"`:           "query",
	`$all`:             "first",
	`"a" $all`:         "sortByLabel",
	`"a" (first $all)`: "label",
	`(first $all)`:     "value strvalue",
}

// goArguments is the same for those of Go's own that make text.
var goArguments = map[string]string{`$x $x $x`: "print println html js urlquery", `"%999q%[1]q%[1]q" $x`: "printf"}

func templateCalls(arguments map[string]string) map[string]string {
	calls := map[string]string{}
	for args, names := range arguments {
		for name := range strings.FieldsSeq(names) {
			calls[name] = name + " " + args
		}
	}
	return calls
}

func TestKnownEveryFunctionOfTemplatesEndsWithinTheBudget(t *testing.T) {
	table, calls := features.NewRegistry(), templateCalls(meteredArguments)
	template.RegisterFeatures(table)
	require.ElementsMatch(t, slices.Collect(maps.Keys(table.Get()[features.TemplatingFunctions])), slices.Collect(maps.Keys(calls)))
	maps.Copy(calls, templateCalls(goArguments))

	b := startBudgeted(t, 256)
	var series []loadgen.Series
	for i := range 20_000 {
		s := steady("wide", 0, time.Now().UnixMilli(), 1, 1)
		for name := range strings.SplitSeq("abcdefghijklmnopqrstuvwxyz", "") {
			s.Labels[name] = "x"
		}
		s.Labels["a"], s.Labels["b"] = fmt.Sprint(i), fmt.Sprint(i%20)
		series = append(series, s)
	}
	for some := range slices.Chunk(series, 2000) {
		b.must(b.importAll(b.ctx, some...))
	}

	// Each rule calls its function for ever, and keeps every result.
	var rules []any
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		text := fmt.Sprintf("{{$t := %q}}{{$x := $t}}{{$kept := 0}}{{$all := query `wide{b='0'}`}}{{range 1000000000}}{{$x = %s}}{{$kept = args $kept $x}}{{end}}",
			strings.Repeat("\"a b.", 800), calls[name])
		rules = append(rules, map[string]any{"alert": name, "expr": "vector(1)", "annotations": map[string]string{"a": text}})
	}
	file, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "g", "interval": "5s", "rules": rules}}})
	b.must(err)
	succeed(t, b.operator("rules", "load", "--tenant", "t", ruleFile(t, string(file))))
	g := b.awaitGroup("t", b.victim, "an evaluation", func(g rulesapi.Group) bool {
		return !slices.ContainsFunc(g.Rules, func(r rulesapi.Rule) bool { return r.Health == "unknown" })
	})
	b.must(b.excess())
	for _, r := range g.Rules {
		if r.Name == "query" {
			require.Contains(t, r.LastError, "memory")
		} else {
			require.Equal(t, "ok", r.Health, "%s: %s", r.Name, r.LastError)
		}
	}
}
