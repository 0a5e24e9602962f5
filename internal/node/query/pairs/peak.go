package pairs

import (
	"math"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// peakSigns has the functions that look for the greatest or the least value. No repeat changes that, so every twin's rows count.
var peakSigns = map[string]float64{"max_over_time": 1, "ts_of_max_over_time": 1, "min_over_time": -1, "ts_of_min_over_time": -1}

// preferPeak replaces the window's floats with the latest peak of all twins, if that is beyond them. Otherwise the answer stays one twin's.
func (j *Joined) preferPeak(sign float64) {
	peak, found := promql.FPoint{F: math.NaN()}, false
	isBeyond := func(v float64) bool { return sign*v > sign*peak.F || math.IsNaN(peak.F) && !math.IsNaN(v) }
	for _, p := range j.points.Floats {
		if isBeyond(p.F) {
			peak = p
		}
	}
	for n := range j.twins {
		tw := &j.twins[n]
		for i := tw.from; i < tw.to; i++ {
			v := math.Float64frombits(tw.live.Values[i])
			if (isBeyond(v) || found && v == peak.F && tw.time(i) > peak.T) && !rows.IsHistogram(tw.live.Extra(i)) {
				peak, found = promql.FPoint{T: tw.time(i), F: v}, true
			}
		}
	}
	if found {
		j.points.Floats = append(j.points.Floats[:0], peak)
	}
}
