package parse

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// Two streams can have the same labels, as when a point names its own job, or has an attribute that repeats a label of its
// source. Stored series of both kinds must go on, so neither can be given other labels. Where one request has both, the plainer
// one is added first, and the other is refused.

// naming is how much of its points' job and instance a resource names, most first.
type naming uint8

const (
	namesService naming = iota
	namesInstance
	namesNothing
	namingCount

	// ownedSeriesBytes is the memory of an entry in translator.owners.
	ownedSeriesBytes = 64
)

// stream is a hash of what a sender has said of some points, as it was before it became labels.
type stream uint64

func (s stream) and(texts ...string) stream {
	for _, text := range texts {
		s = stream(xxh3.HashStringSeed(text, uint64(s)))
	}
	return s
}

func (s stream) andAttributes(sorted []labels.Label) stream {
	for _, l := range sorted {
		s = s.and(l.Name, l.Value)
	}
	return s
}

// andTypes tells the number 200 from the text "200", in whatever order the attributes are.
func (s stream) andTypes(attributes pcommon.Map) stream {
	var all stream
	for key, value := range attributes.All() {
		if kind := value.Type(); kind != pcommon.ValueTypeStr && kind != pcommon.ValueTypeEmpty {
			all += typesOf(value).and(key)
		}
	}
	return (s + all).and("")
}

func typesOf(value pcommon.Value) stream {
	s := stream(value.Type())
	if value.Type() == pcommon.ValueTypeMap {
		return s.andTypes(value.Map())
	}
	if value.Type() == pcommon.ValueTypeSlice {
		for _, item := range value.Slice().All() {
			s = s.and("") + typesOf(item)
		}
	}
	return s
}

func namingOf(resource pcommon.Resource) naming {
	has := func(key string) bool {
		value, ok := resource.Attributes().Get(key)
		return ok && attributeText(value) != ""
	}
	switch {
	case has("service.name"):
		return namesService
	case has("service.instance.id"):
		return namesInstance
	}
	return namesNothing
}

// addResources adds those that name the most first, so that a series is theirs whatever the order of the request.
func (t *translator) addResources(resources pmetric.ResourceMetricsSlice) {
	var byNaming [namingCount][]int
	for i, resource := range resources.All() {
		of := namingOf(resource.Resource())
		byNaming[of] = append(byNaming[of], i)
	}
	for t.naming = range namingCount {
		for _, i := range byNaming[t.naming] {
			t.addResource(resources.At(i))
		}
	}
}

// plainScopesFirst puts last the scopes that have an attribute which is named like one of their fields.
func plainScopesFirst(scopes pmetric.ScopeMetricsSlice) (plain []pmetric.ScopeMetrics) {
	var others []pmetric.ScopeMetrics
	for _, scope := range scopes.All() {
		has := func(key string) bool {
			_, ok := scope.Scope().Attributes().Get(key)
			return ok
		}
		if has("name") || has("version") || has("schema_url") {
			others = append(others, scope)
		} else {
			plain = append(plain, scope)
		}
	}
	return append(plain, others...)
}

// startOwnSeries is startPointSeries. If the series is another stream's, it rejects the row and returns false.
func (t *translator) startOwnSeries(name string, part labels.Label) bool {
	t.startPointSeries(name, part)
	current := t.pending.count - 1
	key := xxh3.Hash128Seed(t.pending.labels[current], uint64(t.pending.origins[current])) // checkOrigin sees to what extra labels join
	switch owner, taken := t.owners[key]; {
	case !taken:
		t.owners[key] = t.ofPoint
		t.charge(ownedSeriesBytes)
	case owner != t.ofPoint:
		t.rejectRow(BadLabels, func() string {
			return "another stream of this request has the same labels: set service.name on the point's resource, or rename its attribute or metric"
		})
		t.countRejected()
		return false
	}
	return true
}
