package parse

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// check decides whether the series with these sorted labels may have rows. If
// not, it returns a function that explains, since few refusals are shown.
func (c *Collector) check(encoded string, isNew bool, from origin) (reason Reason, why func() string) {
	if isNew {
		reason, why = checkLabels(encoded)
	}
	if why == nil && c.limits.Quota.LabelLimits != (quota.LabelLimits{}) {
		reason, why = checkLabelLimits(encoded, c.limits.Quota.LabelLimits)
	}
	if why == nil && len(c.extraLabels) > 0 {
		reason, why = c.checkOrigin(encoded, from)
	}
	return reason, why
}

// checkLabels applies the rules for all tenants.
func checkLabels(encoded string) (Reason, func() string) {
	if len(encoded) > MaxLabelsBytes {
		return refuse(LabelLimit, "the labels are over the limit of %d bytes for one series", MaxLabelsBytes)
	}
	var previous string
	named := false
	// Lengths under 128 are ASCII too, so one pass usually clears every label.
	ascii := isASCII(encoded)
	for name, value := range rows.AllLabels(encoded) {
		switch {
		case name == "":
			return refuse(BadLabels, "a label has no name")
		case name == previous:
			return refuse(BadLabels, "label %.60q appears twice", name)
		case !ascii && (!utf8.ValidString(name) || !utf8.ValidString(value)):
			return refuse(BadLabels, "label %.60q is not valid UTF-8", name)
		}
		previous, named = name, named || name == rows.MetricName
	}
	if !named {
		return refuse(BadLabels, "the series has no metric name (label %s)", rows.MetricName)
	}
	return accepted, nil
}

// checkLabelLimits applies one tenant's own limits.
func checkLabelLimits(encoded string, limit quota.LabelLimits) (Reason, func() string) {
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

func isASCII(s string) bool {
	var all uint64
	for ; len(s) >= 32; s = s[32:] {
		b := []byte(s[:32])
		all |= binary.LittleEndian.Uint64(b) | binary.LittleEndian.Uint64(b[8:]) | binary.LittleEndian.Uint64(b[16:]) | binary.LittleEndian.Uint64(b[24:])
	}
	for ; len(s) >= 8; s = s[8:] {
		all |= binary.LittleEndian.Uint64([]byte(s[:8]))
	}
	for i := range len(s) {
		all |= uint64(s[i])
	}
	return all&0x8080808080808080 == 0
}

func refuse(reason Reason, format string, args ...any) (Reason, func() string) {
	return reason, func() string { return fmt.Sprintf(format, args...) }
}
