package prom

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestRepetitionsAreCharged(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 2 << 20})
	f.fails(`query?time=0&query=up{job=~"`+strings.Repeat(".{1000}", 60)+`"}`, http.StatusUnprocessableEntity, "2.0 MiB in memory")
}

func TestALongExpressionIsChargedForItsPeak(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20})
	for _, call := range []string{"query?time=0&query=", "series?match[]=", "export?match[]="} {
		for _, expr := range []string{strings.Repeat("x.", 30_000), `\pL{990}` + "`,b=~`" + `\pL{980}`} {
			f.fails(call+"up{a=~`"+expr+"`}", http.StatusUnprocessableEntity, "16 MiB in memory to compile")
		}
	}
	f.answers(`query?time=0&query=up{a=~"`+strings.Repeat("word|", 12_000)+`"}`, "success")
}

// The match would take several minutes.
func TestASlowMatchEndsItsScanWithItsRequest(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "x", "url", strings.Repeat("a", 1_000_000)), 1))
	f.fails(`query?time=0&timeout=1&query=x{url=~"`+strings.Repeat("a*b*", 5000)+`"}`, http.StatusServiceUnavailable, "timed out")
	scans := func(n *querytest.Node) bool { return n.Reader.Scanner.Scans("t") > 0 }
	require.Eventually(t, func() bool { return !slices.ContainsFunc(f.Nodes, scans) }, 15*time.Second, time.Millisecond)
}

func TestManyShortExpressionsAreCharged(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20})
	for matcher, count := range map[string]int{`b=~"[a-p][a-p]",`: 500, `b=~"a*",`: 5000} {
		f.fails("series?match[]=up{"+strings.Repeat(matcher, count)+"}", http.StatusUnprocessableEntity, "4.0 MiB in memory")
	}
}

func TestAFilterIsChargedForEachSelector(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20})
	filter := "&extra_filters[]={" + strings.Repeat(`b="",`, 1000) + "}"
	f.answers("series?match[]=up"+filter, "success")
	for _, request := range []string{"series?match[]=up" + strings.Repeat("&match[]=up", 100), "query_exemplars?query=up" + strings.Repeat("-up", 100)} {
		f.fails(request+filter, http.StatusUnprocessableEntity, "4.0 MiB in memory")
	}
}
