package parse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// These name things as Prometheus does by default.
var (
	metricNamer = otlptranslator.MetricNamer{WithMetricSuffixes: true}
	//nolint:staticcheck // the deprecated field is still Prometheus's default, and stored names depend on it
	labelNamer = otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true}
)

// metricName returns the name of a metric's series, with its unit and any _total.
func metricName(m pmetric.Metric) (string, error) {
	// No other type changes a name.
	var kind otlptranslator.MetricType
	switch {
	case m.Type() == pmetric.MetricTypeGauge:
		kind = otlptranslator.MetricTypeGauge
	case m.Type() == pmetric.MetricTypeSum && m.Sum().IsMonotonic():
		kind = otlptranslator.MetricTypeMonotonicCounter
	}
	return keepLetters(m.Name(), func(name string) (string, error) {
		return metricNamer.Build(otlptranslator.Metric{Name: name, Unit: m.Unit(), Type: kind})
	})
}

// keepLetters translates a name without losing its letters and digits beyond ASCII. Prometheus's
// namers take those for punctuation, which makes one name of many. So each passes through as an
// ASCII letter, and is put back afterwards: the namers never drop or reorder that letter.
func keepLetters(name string, translate func(string) (string, error)) (string, error) {
	const placeholder = 'X'
	var hidden []rune
	translated, err := translate(strings.Map(func(r rune) rune {
		if r == placeholder || r >= utf8.RuneSelf && unicode.In(r, unicode.Letter, unicode.Mark, unicode.Number) {
			hidden = append(hidden, r)
			return placeholder
		}
		return r
	}, name))
	return strings.Map(func(r rune) rune {
		if r == placeholder && len(hidden) > 0 {
			r, hidden = hidden[0], hidden[1:]
		}
		return r
	}, translated), err
}

// labelName returns the label for an attribute's key, or "" if the key has no letter or digit.
func (t *translator) labelName(key string) string {
	name, known := t.labelNames[key]
	if !known {
		name, _ = keepLetters(key, labelNamer.Build) // the name is empty after an error
		t.labelNames[key] = name
	}
	return name
}

// sortedAttributes appends the attributes that have a value to buf, in the order of their keys.
func sortedAttributes(buf []labels.Label, attributes pcommon.Map) []labels.Label {
	for key, value := range attributes.All() {
		if text := attributeText(value); text != "" {
			buf = append(buf, labels.Label{Name: key, Value: text})
		}
	}
	slices.SortFunc(buf, func(a, b labels.Label) int { return cmp.Or(byName(a, b), strings.Compare(a.Value, b.Value)) })
	return buf
}

// attributeText returns a value as text. A list or a map is JSON, unless that would lose what tells it from others:
// bytes that are not UTF-8, which then get its series rejected, or everything, beside a NaN or an infinity.
func attributeText(value pcommon.Value) string {
	text := value.AsString()
	if kind := value.Type(); kind != pcommon.ValueTypeSlice && kind != pcommon.ValueTypeMap {
		return text
	}
	if text == "" || strings.Contains(text, `\ufffd`) {
		if raw := fmt.Sprint(value.AsRaw()); text == "" || !utf8.ValidString(raw) {
			return raw
		}
	}
	return text
}

func byName(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) }

// toLabels turns sorted attributes into labels, in place. Where keys such as a.b and a_b give one name,
// their values are joined by semicolons. A label with no name, which no series may have, comes first.
func (t *translator) toLabels(attributes []labels.Label, prefix string) []labels.Label {
	for i := range attributes {
		attributes[i].Name = t.labelName(prefix + attributes[i].Name)
	}
	slices.SortStableFunc(attributes, byName)
	joined := attributes[:0]
	for rest := attributes; len(rest) > 0; {
		label, values := rest[0], make([]string, 0, 1)
		for ; len(rest) > 0 && rest[0].Name == label.Name; rest = rest[1:] {
			values = append(values, rest[0].Value)
		}
		joined = append(joined, labels.Label{Name: label.Name, Value: strings.Join(values, ";")})
	}
	return joined
}
