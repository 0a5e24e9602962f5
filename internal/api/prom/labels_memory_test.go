package prom

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// Each query makes labels of several times the memory for queries, and has a small answer.
func TestEveryLabelThatAQueryMakesIsCharged(t *testing.T) {
	f, long := newFixture(t, querytest.Options{}, engine.Config{Experimental: true, MemoryBytes: 4 << 20}), strings.Repeat("x", 30_000)
	f.Write(minutely(labels.FromStrings("__name__", "target_info", "job", "api", "a", long[:1000]), 1))
	f.Write(minutely(labels.FromStrings("__name__", "long_info", "job", "api", "a", long), 1))
	for pod := range 400 {
		f.Write(minutely(labels.FromStrings("__name__", "up", "job", "api", "le", "+Inf", "pod", fmt.Sprint(pod)), float64(pod)))
	}
	repeated := func(operand string, times int) string {
		return "label_join(" + operand + `, "b", ""` + strings.Repeat(`, "a"`, times) + ")"
	}
	for name, text := range map[string]string{
		"of absent":              repeated(`absent(none{a="`+long+`"})`, 400),
		"of absent_over_time":    repeated(`absent_over_time(none{a="`+long+`"}[1m])`, 400),
		"of info":                `info(up, {__name__="long_info"})`,
		"from info":              repeated("info(up)", 30),
		"from info, through or":  repeated(`none or info(up, {a!=""})`, 30),
		"from count_values":      repeated(`count_values("a", up * 1e300)`, 100),
		"with a long name":       `label_replace(up, "` + long + `", "v", "", "")`,
		"named by count_values":  `count_values("` + long + `", up)`,
		"of histogram_quantiles": `histogram_quantiles(up, "` + long[:3000] + `", 0, .1, .2, .3, .4, .5, .6, .7, .8, .9)`,
	} {
		t.Run(name, func(t *testing.T) {
			f.t = t
			f.fails("query?time=0&query=count("+text+")", http.StatusUnprocessableEntity, "4.0 MiB in memory")
		})
	}
	f.t = t
	f.answers("query?time=0&query=count("+repeated("info(up)", 1)+")", `"400"`)
}

func TestAnExpressionWithThousandsOfGroupsIsRefused(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	replace := func(group string, times int) string {
		return `query?time=0&query=label_replace(vector(1), "to", "x", "from", "` + strings.Repeat(group, times) + `")`
	}
	f.fails(replace("(a?)", 2000), http.StatusBadRequest, "terms times its capturing groups")
	f.fails(replace("(a?)", 500), http.StatusUnprocessableEntity, "8.0 MiB in memory")
	f.answers(replace("(?:a?)", 2000), `"to":"x"`)
	f.answers(replace("(a?)", 100), `"to":"x"`)
}
