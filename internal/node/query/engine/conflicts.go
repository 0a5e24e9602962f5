package engine

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func newConflictCounter(metrics prometheus.Registerer) prometheus.Counter {
	return promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_query_conflicting_values_total",
		Help: "Values that PromQL passed over, because their series has a different one at the same time.",
	})
}

func (c *Call) noteConflicts(conflicts rows.Conflicts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conflicts.Merge(conflicts)
}

// reportConflicts says so if a query has passed over values. That usually means
// that two senders write one series, and that its sums and rates are wrong.
func (c *Call) reportConflicts() {
	if c.conflicts.Count == 0 {
		return
	}
	c.engine.conflicts.Add(float64(c.conflicts.Count))
	c.warnings = append(c.warnings, fmt.Sprintf(
		"conflicting values: a series has two different values at one time, and only one is used, as in %.500s at %s; "+
			"if two senders write it, give each a label of its own",
		rows.DecodeLabels(string(c.conflicts.Labels)), time.UnixMilli(c.conflicts.Time).UTC().Format(time.RFC3339Nano)))
}
