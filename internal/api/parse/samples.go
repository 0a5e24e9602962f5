package parse

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Samples collects the result of a rule.
func (c *Collector) Samples(samples promql.Vector) error {
	for i := 0; i < len(samples) && c.err == nil; i++ {
		s := &samples[i]
		c.beginLabels()
		s.Metric.Range(func(l labels.Label) { c.addLabel(l.Name, l.Value) })
		if c.startSeries(); s.H != nil {
			c.addHistogram(s.T, rows.Extra{FloatHistogram: s.H})
		} else {
			c.add(s.T, math.Float64bits(s.F), "")
		}
	}
	return c.finish()
}
