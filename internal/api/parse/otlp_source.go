package parse

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// resourceLabel tells apart the resources that job and instance do not, such as the processes of one host.
	resourceLabel = "otel_resource"
	scopePrefix   = "otel_scope_"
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
	// naming is the current resource's.
	naming naming
	// These are the streams so far of the current scope and point. owners has that of each series, by a hash of its labels.
	ofScope, ofPoint stream
	owners           map[xxh3.Uint128]stream
	// later adds the points of the current scope that give way to plainer ones.
	later []func()
	// attributes is the labels of the current point.
	attributes []labels.Label
	// merged is both of those, and point numbers the current point, from 1.
	merged []labels.Label
	point  int
	// spans has the targets of the current resource's points, and spanOf the index of each.
	spans  []targetSpan
	spanOf map[target]int
}

func (t *translator) addResource(resource pmetric.ResourceMetrics) {
	identity, description := describeResource(resource.Resource().Attributes())
	t.isService = identity[0].Value != "" // its job
	t.spans, t.spanOf = t.spans[:0], map[target]int{}
	types := stream(0).andTypes(resource.Resource().Attributes())
	for _, scope := range plainScopesFirst(resource.ScopeMetrics()) {
		t.setSource(append(t.scopeLabels(scope), identity...))
		t.ofScope = (t.ofScope + types).andTypes(scope.Scope().Attributes())
		for _, metric := range scope.Metrics().All() {
			t.addMetric(metric)
		}
		for _, add := range t.later {
			add()
		}
		t.later = nil
	}
	if len(description) > 0 {
		t.addTargetInfo(identity, description)
	}
}

func (t *translator) setSource(source []labels.Label) {
	t.source = slices.DeleteFunc(source, func(l labels.Label) bool { return l.Value == "" })
	slices.SortFunc(t.source, byName)
	// With this many, each series is refused for its size. The rest would only cost time at every point.
	t.source = t.source[:min(len(t.source), MaxLabelsBytes/labelOverheadBytes)]
}

// describeResource returns the labels that all of a resource's series have, with job and instance first, and its remaining attributes.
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

// scopeLabels returns the labels that name the library which made some metrics, and notes its stream.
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
	attributes := sortedAttributes(nil, scope.Attributes())
	t.ofScope = stream(t.naming).and(scope.Name(), scope.Version(), metrics.SchemaUrl()).andAttributes(attributes)
	return t.toLabels(append(all, attributes...), scopePrefix)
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
			l.Name = t.exportedName(l.Name)
		}
		t.addLabel(l.Name, l.Value)
	}
	t.addLabel(unplaced.Name, unplaced.Value)
	t.startSeries()
	t.pending.points[t.pending.count-1] = t.point
}
