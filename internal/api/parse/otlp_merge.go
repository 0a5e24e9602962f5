package parse

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	exportedPrefix = "exported_"
	// ownLabel lists the attributes of a point that would otherwise pass for a label of its source, or for a renamed attribute.
	ownLabel = "otel_own_labels"
	// maxExports bounds the prefixes that one attribute gets. Past that, its point is rejected for having a label twice.
	maxExports = 16
)

// mergeLabels sets t.merged from the source and the attributes. An attribute that would be overwritten
// is renamed, as Prometheus does in a scrape, since points may differ in nothing else.
func (t *translator) mergeLabels() {
	t.merged = t.merged[:0]
	source := t.source
	for _, l := range t.attributes {
		for len(source) > 0 && source[0].Name < l.Name {
			t.merged, source = append(t.merged, source[0]), source[1:]
		}
		switch taken := len(source) > 0 && source[0].Name == l.Name; {
		case !taken && !t.isReserved(l.Name):
			t.merged = append(t.merged, l)
		case !taken:
			t.merged = append(t.merged, labels.Label{Name: exportedPrefix + l.Name, Value: l.Value})
		case source[0].Value != l.Value:
			t.merged = append(t.merged, labels.Label{Name: t.exportedName(l.Name), Value: l.Value})
		}
	}
	t.merged = append(t.merged, source...)
}

// exportedName returns a name for an attribute that no other attribute has.
func (t *translator) exportedName(name string) string {
	for range maxExports {
		if name = exportedPrefix + name; !has(t.attributes, name) {
			break
		}
	}
	return name
}

// isReserved reports whether an attribute is renamed although the source has no such label: it would pass for one that says
// something of a service by its absence, or for such a label renamed. Renaming all of those keeps them apart.
func (t *translator) isReserved(label string) bool {
	for strings.HasPrefix(label, exportedPrefix) {
		label = label[len(exportedPrefix):]
	}
	return label == ownLabel || t.isService && namesSource(label) && !t.sourceHas(label)
}

// markOwnLabels adds ownLabel to a point whose labels another point could have too. They keep their names, so that queries find them.
func (t *translator) markOwnLabels() {
	var own []string
	for _, l := range t.attributes {
		original, exported := strings.CutPrefix(l.Name, exportedPrefix)
		passesForRenamed := exported && (t.sourceHas(original) || original == rows.MetricName || original == "le" || original == "quantile")
		// Without a service, points may name their own job and instance, and are then of that source.
		passesForSource := !t.isService && namesSource(l.Name) && !t.sourceHas(l.Name) && l.Name != "job" && l.Name != "instance"
		if passesForRenamed || passesForSource {
			own = append(own, l.Name)
		}
	}
	if len(own) > 0 {
		t.merged = append(t.merged, labels.Label{Name: ownLabel, Value: strings.Join(own, ",")})
	}
}

// namesSource reports whether a label tells sources apart. The resource's hash speaks for host_name.
func namesSource(label string) bool {
	return label == "job" || label == "instance" || label == resourceLabel || strings.HasPrefix(label, scopePrefix)
}

func (t *translator) sourceHas(label string) bool { return has(t.source, label) }

func has(sorted []labels.Label, name string) bool {
	_, present := slices.BinarySearchFunc(sorted, labels.Label{Name: name}, byName)
	return present
}
