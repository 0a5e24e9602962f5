package intake

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/limits"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// startKnown starts a series if the table has exactly these encoded labels.
// That is the fast path: the labels need no parsing, sorting or validating.
func (c *Collector) startKnown(encoded []byte) bool {
	s := c.table.Lookup(c.rules.Tenant, encoded)
	if s == nil {
		return false
	}
	c.encoded, c.series, c.refusal = encoded, nil, accepted
	if c.rules.Quota.ActiveSeries == 0 && c.rules.Quota.Labels == (limits.Labels{}) {
		c.series = s
	}
	return true
}

// startSeries starts the series with the labels in c.pairs, which may be in
// any order.
func (c *Collector) startSeries() {
	byName := func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) }
	if !slices.IsSortedFunc(c.pairs, byName) {
		slices.SortFunc(c.pairs, byName)
	}
	c.buf = c.buf[:0]
	for _, l := range c.pairs {
		c.buf = rows.AppendLabel(c.buf, l.Name, l.Value)
	}
	c.encoded, c.series, c.refusal = c.buf, nil, accepted
	// Remote write 2.0 can name long labels in a few bytes. Charging for what
	// they expand to bounds a request's time as well as its memory.
	c.charge(len(c.buf) / 4)
}

// clearLabels empties c.pairs.
func (c *Collector) clearLabels() { c.pairs, c.pairBytes = c.pairs[:0], 0 }

// addLabel adds to c.pairs. It keeps only enough of oversized labels for them
// to be refused, however many or long they are.
func (c *Collector) addLabel(name, value string) {
	const leastOverheadBytes = 6
	if value == "" || c.pairBytes > MaxLabelsBytes {
		return
	}
	name, value = name[:min(len(name), MaxLabelsBytes)], value[:min(len(value), MaxLabelsBytes)]
	c.pairs = append(c.pairs, labels.Label{Name: name, Value: value})
	c.pairBytes += leastOverheadBytes + len(name) + len(value)
}

// resolve sets c.series, or rejects one row and reports false.
func (c *Collector) resolve() bool {
	if c.refusal != accepted {
		c.rejects.count(c.refusal, 1)
		return false
	}
	encoded := view(c.encoded)
	s := c.table.Lookup(c.rules.Tenant, c.encoded)
	var why func() string
	if s == nil {
		c.refusal, why = checkLabels(encoded)
	}
	if why == nil && c.rules.Quota.Labels != (limits.Labels{}) {
		c.refusal, why = checkLabelLimits(encoded, c.rules.Quota.Labels)
	}
	if why == nil && !c.rules.Quota.AdmitSeries(encoded) {
		c.refusal, why = TooManySeries, c.explainActiveSeries
	}
	if why != nil {
		c.rejectRow(c.refusal, why)
		return false
	}
	if s == nil {
		s = c.table.Add(c.rules.Tenant, c.encoded)
		c.charge(seriesMemoryBytes + len(encoded))
	}
	c.series = s
	return true
}

// checkLabels applies the rules for all tenants to sorted, encoded labels. It
// returns a nil explanation if they pass.
func checkLabels(encoded string) (Reason, func() string) {
	if len(encoded) > MaxLabelsBytes {
		return refuse(LabelLimit, "the labels are over the limit of %d bytes for one series", MaxLabelsBytes)
	}
	var previous string
	named := false
	for name, value := range rows.AllLabels(encoded) {
		switch {
		case name == "":
			return refuse(BadLabels, "a label has no name")
		case name == previous:
			return refuse(BadLabels, "label %.60q appears twice", name)
		case !utf8.ValidString(name) || !utf8.ValidString(value):
			return refuse(BadLabels, "label %.60q is not valid UTF-8", name)
		}
		previous, named = name, named || name == rows.MetricName
	}
	if !named {
		return refuse(BadLabels, "the series has no metric name (label %s)", rows.MetricName)
	}
	return accepted, nil
}

// checkLabelLimits is checkLabels for one tenant's own limits.
func checkLabelLimits(encoded string, limit limits.Labels) (Reason, func() string) {
	over := func(n int, limit uint32) bool { return limit != 0 && n > int(limit) }
	count := 0
	for name, value := range rows.AllLabels(encoded) {
		count++
		if over(len(name), limit.LabelNameBytes) {
			return refuse(LabelLimit, "label name %.60q has %d bytes, over the limit label_name_bytes=%d", name, len(name), limit.LabelNameBytes)
		}
		if over(len(value), limit.LabelValueBytes) {
			return refuse(LabelLimit, "the value of %.60q has %d bytes, over the limit label_value_bytes=%d", name, len(value), limit.LabelValueBytes)
		}
	}
	if over(count, limit.LabelsPerSeries) {
		return refuse(LabelLimit, "%d labels are over the limit labels_per_series=%d", count, limit.LabelsPerSeries)
	}
	return accepted, nil
}

func refuse(reason Reason, format string, args ...any) (Reason, func() string) {
	return reason, func() string { return fmt.Sprintf(format, args...) }
}

func (c *Collector) explainActiveSeries() string {
	const shown = 3
	_, top := c.rules.Quota.Active()
	var largest []string
	for _, m := range top[:min(len(top), shown)] {
		largest = append(largest, fmt.Sprintf("%.60s (%d)", m.Metric, m.Series))
	}
	return fmt.Sprintf("a new series is over the limit active_series=%d; the metrics with the most are %s; GET /api/v1/status/limits lists more",
		c.rules.Quota.ActiveSeries, strings.Join(largest, ", "))
}
