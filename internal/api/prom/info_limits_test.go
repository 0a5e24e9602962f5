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

func TestTheWholeFilterOfInfoIsBounded(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Experimental: true})
	f.writeDeploy("", 0, true)
	for _, filter := range []string{`a=~"` + strings.Repeat("(a?|b*)", 200) + `"`, strings.Repeat(`a=~"(a?|b*)",`, 200)} {
		f.fails("query?time=0&query=info(up, {"+filter+"})", http.StatusBadRequest, "1024 terms")
	}
	words := strings.Repeat("ab|cd|", 3000)
	f.answers(`query?time=0&query=info(up, {version=~"`+words+`old"})`, `"version":"old"`)
	for _, filter := range []string{`a=~"^` + words + `$"`, `a=~"(` + words + `)"`, `__name__=~"(` + words + `x)"`} {
		f.fails("query?time=0&query=info(up, {"+filter+"})", http.StatusBadRequest, "terms")
	}
	for _, choices := range []string{`a.|b.|`, `a[xy]|b[xy]|`, `a\\d|b\\d|`, `^a|b$|`} {
		f.fails(`query?time=0&query=info(up, {a=~"`+strings.Repeat(choices, 300)+`"})`, http.StatusBadRequest, "1024 terms")
	}
	f.answers(`query?time=0&query=info(up, {version=~"^(`+strings.Repeat(`v1\\.2|`, 1000)+`old)$"})`, `"version":"old"`)
	f.answers(`query?time=0&query=info(up, {version=~"(`+strings.Repeat("other|", 1000)+`old)"})`, `"version":"old"`)
}

func TestInfoChargesEachSeriesForItsOwnTarget(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Experimental: true, MemoryBytes: 4 << 20})
	f.Write(minutely(labels.FromStrings("__name__", "target_info", "instance", "0", "a", strings.Repeat("x", 30_000)), 1))
	for i := range 400 {
		f.Write(minutely(labels.FromStrings("__name__", "up", "instance", fmt.Sprint(i), "pod", fmt.Sprint(i)), 1))
	}
	f.answers("query?time=0&query=sum by (a) (info(up))", `"399"`)
	for _, repeating := range []string{
		`info(label_replace(up, "instance", "0", "", ""))`,
		`up * on () group_left (a) (info(up) and on (pod) up{pod="0"})`,
		`last_over_time(count_values without () ("v", (info(up) and on (pod) up{pod="0"}) * time())[200s:1s])`,
	} {
		f.fails("query?time=200&query=count("+repeating+")", http.StatusUnprocessableEntity, "4.0 MiB in memory")
	}
}

func TestInfoPaysForCompilingItsListOfTargets(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Experimental: true, MemoryBytes: 4 << 20})
	f.Write(minutely(labels.FromStrings("__name__", "up", "job", "j"), 1))
	withTarget := func(length int) string {
		return `query?time=0&query=count(info(label_replace(up, "instance", "` + strings.Repeat(".", length) + `", "", "")))`
	}
	f.answers(withTarget(10_000), `"1"`)
	f.fails(withTarget(30_000), http.StatusUnprocessableEntity, "4.0 MiB in memory") // compiling it takes 7 MB

	for metric, letter := range map[string]string{"bare": "a", "dotted": "."} {
		f.Write(minutely(labels.FromStrings("__name__", metric, "instance", strings.Repeat(letter, 30_000)), 1))
	}
	f.answers("query?time=0&query=count(info(bare))", `"1"`)
	f.fails("query?time=0&query=count(info(dotted))", http.StatusUnprocessableEntity, "4.0 MiB in memory")
}

func TestOneLongLabelIsNotChargedForEverySeries(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20})
	long := strings.Repeat("x", 30_000)
	f.Write(minutely(labels.FromStrings("__name__", "up", "pod", "long", "sql", long), 1))
	for i := range 400 {
		f.Write(minutely(labels.FromStrings("__name__", "up", "pod", fmt.Sprint(i), "sql", "x"), 1))
	}
	const copied = `label_replace(up, "a", "$1", "sql", "(.*)")`
	for _, once := range []string{copied, `label_join(` + copied + `, "b", "-", "a", "sql")`, `label_replace(` + copied + `, "a", "$1", "a", "(.*)")`} {
		f.answers("query?time=0&query=sum("+once+")", `"401"`)
	}
	for _, repeating := range []string{
		`label_replace(` + copied + `, "a", "` + long + `", "", "")`,
		`up * on () group_left (a) (` + copied + ` and on (pod) up{pod="long"})`,
		copied + ` * on () group_left (a) (` + copied + ` and on (pod) up{pod="long"})`,
		`last_over_time(count_values without () ("v", (` + copied + ` and on (pod) up{pod="long"}) * time())[200s:1s])`,
	} {
		f.fails("query?time=200&query=count("+repeating+")", http.StatusUnprocessableEntity, "4.0 MiB in memory")
	}
}
