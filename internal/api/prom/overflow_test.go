package prom

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestASumThatCouldOverflowIsTheEngines(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	// The engine adds in the order of the labels, in which the values cancel before they can overflow.
	for i := range 100 {
		f.Write(minutely(labels.FromStrings("__name__", "huge", "i", fmt.Sprintf("%02d", i)), float64(1-i%2*2)*1e308))
	}
	for _, query := range []string{"sum(huge @ 0)", "sum(huge)", "sum(last_over_time(huge[1m]))"} {
		f.answers("query?time=0&query="+query, `[0,"0"]`)
	}
}

func TestATieOfZerosIsTheEngines(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	// The engine keeps the first, which is the only one with its sign.
	for i := range 100 {
		zero := math.Copysign(0, float64(min(i, 1))-0.5)
		f.Write(minutely(labels.FromStrings("__name__", "zero", "i", fmt.Sprintf("%02d", i)), zero, -zero))
	}
	for _, query := range []string{"min(zero)", "max(zero)", "max(last_over_time(zero[1m]))"} {
		f.answers("query_range?start=0&end=60&step=60&query="+query, `[[0,"-0"],[60,"0"]]`)
	}
}
