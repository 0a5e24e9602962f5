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

// targetSpan is the times of a target's points.
type targetSpan struct {
	target
	times []int64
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
		t.spans = append(t.spans, targetSpan{target: of})
	}
	t.spans[i].times = append(t.spans[i].times, at)
}

// addTargetInfo writes the series that describe the current resource, one for each target.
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
		t.addTargetRows(span.times, span.target == target{identity[0].Value, identity[1].Value})
		t.settle()
	}
}

// addTargetRows adds the rows of one target_info. That of the resource itself lasts from its first point to its last.
// The others may be many, so they skip the times between points.
func (t *translator) addTargetRows(times []int64, unbroken bool) {
	slices.Sort(times)
	last := times[len(times)-1]
	for at := times[0]; at < last && t.err == nil; {
		t.add(at, math.Float64bits(1), "")
		if at += targetInfoStep.Milliseconds(); !unbroken && at < last {
			next, _ := slices.BinarySearch(times, at)
			at = times[next]
		}
	}
	t.add(last, math.Float64bits(1), "")
}
