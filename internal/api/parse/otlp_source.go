package parse

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// resourceLabel tells apart the resources that job and instance do not, such as the processes of one host.
	resourceLabel  = "otel_resource"
	scopePrefix    = "otel_scope_"
	exportedPrefix = "exported_"
	// targetInfoStep is half of PromQL's lookback, so that a join finds target_info at the time of every point.
	targetInfoStep = 150 * time.Second
)

// translator turns the points of one OTLP request into rows. A series' labels name the source
// of its points, which is a resource and a scope, so that two sources never share a series.
type translator struct {
	*Collector
	ctx        context.Context
	labelNames map[string]string // by attribute key

	// source is the labels of the current resource and scope, sorted by name.
	source []labels.Label
	// isService says that the resource names a service. If not, its points may name their own job and instance.
	isService bool
	// attributes is the labels of the current point.
	attributes []labels.Label
	// merged is both of those, and point numbers the current point, from 1.
	merged []labels.Label
	point  int
	// first and last are the earliest and latest time among the current resource's points.
	first, last int64
}

func (t *translator) addResource(resource pmetric.ResourceMetrics) {
	identity, description := describeResource(resource.Resource().Attributes())
	t.isService = identity[0].Value != "" // its job
	t.first, t.last = math.MaxInt64, math.MinInt64
	for _, scope := range resource.ScopeMetrics().All() {
		t.setSource(append(t.scopeLabels(scope), identity...))
		for _, metric := range scope.Metrics().All() {
			t.addMetric(metric)
		}
	}
	if len(description) > 0 && t.first <= t.last {
		t.setSource(identity)
		t.addTargetInfo(description)
	}
}

func (t *translator) setSource(source []labels.Label) {
	t.source = slices.DeleteFunc(source, func(l labels.Label) bool { return l.Value == "" })
	slices.SortFunc(t.source, byName)
	// With this many, each series is refused for its size. The rest would only cost time at every point.
	t.source = t.source[:min(len(t.source), MaxLabelsBytes/labelOverheadBytes)]
}

// describeResource returns the labels that all of a resource's series have, and its remaining attributes.
func describeResource(attributes pcommon.Map) (identity, description []labels.Label) {
	description = sortedAttributes(nil, attributes)
	take := func(key string) string {
		i := slices.IndexFunc(description, func(l labels.Label) bool { return l.Name == key })
		if i < 0 {
			return ""
		}
		value := description[i].Value
		description = slices.Delete(description, i, i+1)
		return value
	}
	job := take("service.name")
	if name := job; name != "" {
		first := name
		if namespace := take("service.namespace"); namespace != "" {
			first, job = namespace, namespace+"/"+name
		}
		// The job's first slash is taken for the end of a namespace. If it is not, the name tells this service from that one.
		if strings.Contains(first, "/") {
			description = append(description, labels.Label{Name: "service.name", Value: name})
			slices.SortStableFunc(description, byName)
		}
	}
	identity = []labels.Label{{Name: "job", Value: job}, {Name: "instance", Value: take("service.instance.id")}}
	if host, ok := attributes.Get("host.name"); ok {
		identity = append(identity, labels.Label{Name: "host_name", Value: attributeText(host)})
	}
	if len(description) > 0 {
		identity = append(identity, labels.Label{Name: resourceLabel, Value: fingerprint(description)})
	}
	return identity, description
}

// fingerprint hashes sorted attributes. It is stored in labels, so a change to it would split every series.
func fingerprint(attributes []labels.Label) string {
	var encoded []byte
	for _, a := range attributes {
		encoded = rows.AppendLabel(encoded, a.Name, a.Value)
	}
	return fmt.Sprintf("%016x", xxh3.Hash(encoded))
}

// scopeLabels returns the labels that name the library which made some metrics.
func (t *translator) scopeLabels(metrics pmetric.ScopeMetrics) []labels.Label {
	scope := metrics.Scope()
	var all []labels.Label
	for _, field := range [...]labels.Label{
		{Name: "name", Value: scope.Name()},
		{Name: "version", Value: scope.Version()},
		{Name: "schema_url", Value: metrics.SchemaUrl()},
	} {
		if field.Value != "" {
			all = append(all, field)
		}
	}
	return t.toLabels(append(all, sortedAttributes(nil, scope.Attributes())...), scopePrefix)
}

// addTargetInfo writes the series that describes the current resource, for as long as its points span.
func (t *translator) addTargetInfo(description []labels.Label) {
	t.attributes = t.toLabels(description, "")
	if t.attributes[0].Name == "" {
		t.attributes = t.attributes[1:] // the fingerprint still covers it
	}
	t.settle() // or the points' series would be interned with one that has many rows
	t.mergeLabels()
	t.startPointSeries("target_info", labels.Label{})
	t.pending.points[t.pending.count-1] = 0
	for at := t.first; at < t.last && t.err == nil; at += targetInfoStep.Milliseconds() {
		t.add(at, math.Float64bits(1), "")
	}
	t.add(t.last, math.Float64bits(1), "")
	t.settle()
}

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
		case !taken && !t.standsIn(l.Name):
			t.merged = append(t.merged, l)
		case !taken || source[0].Value != l.Value:
			t.merged = append(t.merged, labels.Label{Name: exportedPrefix + l.Name, Value: l.Value})
		}
	}
	t.merged = append(t.merged, source...)
}

// standsIn reports whether a label would pass for one that says something of a service by its absence, or for
// such a label renamed. Renaming all of those keeps them apart. The resource's hash speaks for host_name.
func (t *translator) standsIn(label string) bool {
	for strings.HasPrefix(label, exportedPrefix) {
		label = label[len(exportedPrefix):]
	}
	if !t.isService || label != "instance" && label != resourceLabel && !strings.HasPrefix(label, scopePrefix) {
		return false
	}
	_, present := slices.BinarySearchFunc(t.source, labels.Label{Name: label}, byName)
	return !present
}

// startPointSeries starts a series of the current point. The part is the le or quantile label, if there is one.
// Labels are added nearly in order, since sorting them would be most of a series' cost.
func (t *translator) startPointSeries(name string, part labels.Label) {
	t.beginLabels()
	t.addLabel(rows.MetricName, name)
	unplaced := part
	for i := 0; i < len(t.merged) && !t.labelsOverflow(); i++ {
		l := t.merged[i]
		if unplaced.Value != "" && unplaced.Name < l.Name {
			t.addLabel(unplaced.Name, unplaced.Value)
			unplaced = labels.Label{}
		}
		if l.Name == rows.MetricName || l.Name == part.Name {
			l.Name = exportedPrefix + l.Name
		}
		t.addLabel(l.Name, l.Value)
	}
	t.addLabel(unplaced.Name, unplaced.Value)
	t.startSeries()
	t.pending.points[t.pending.count-1] = t.point
}
