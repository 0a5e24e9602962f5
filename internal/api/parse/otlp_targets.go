package parse

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// targetInfoStep is half of PromQL's lookback, so that a join finds target_info at the time of every point.
const targetInfoStep = 150 * time.Second

// target is the job and instance of some points. Those of a service have one, and others may each name their own.
type target struct{ job, instance string }

// targetSpan is the earliest and latest time among a target's points.
type targetSpan struct {
	target
	first, last int64
}

// noteTarget records that the current point's target needs target_info at that time.
func (t *translator) noteTarget(at int64) {
	var of target
	for _, l := range t.merged {
		switch l.Name {
		case "job":
			of.job = l.Value
		case "instance":
			of.instance = l.Value
		}
	}
	i, known := t.spanOf[of]
	if !known {
		i, t.spanOf[of] = len(t.spans), len(t.spans)
		t.spans = append(t.spans, targetSpan{of, at, at})
	}
	span := &t.spans[i]
	span.first, span.last = min(span.first, at), max(span.last, at)
}

// addTargetInfo writes the series that describe the current resource: one for each target, for as long as its points span.
func (t *translator) addTargetInfo(identity, description []labels.Label) {
	t.attributes = t.toLabels(description, "")
	if t.attributes[0].Name == "" {
		t.attributes = t.attributes[1:] // the fingerprint still covers it
	}
	t.isService = true // or a resource's attribute could give it a job that the points lack
	for _, span := range t.spans {
		if t.err != nil {
			return
		}
		source := slices.Clone(identity)
		source[0].Value, source[1].Value = span.job, span.instance
		t.setSource(source)
		t.settle() // or the points' series would be interned with one that has many rows
		t.mergeLabels()
		t.startPointSeries("target_info", labels.Label{})
		t.pending.points[t.pending.count-1] = 0
		for at := span.first; at < span.last && t.err == nil; at += targetInfoStep.Milliseconds() {
			t.add(at, math.Float64bits(1), "")
		}
		t.add(span.last, math.Float64bits(1), "")
		t.settle()
	}
}
