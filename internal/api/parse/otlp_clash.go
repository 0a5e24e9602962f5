package parse

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// A point that names its own job or instance has the same labels as one whose resource names them. Stored series of both
// kinds must go on, so neither can be given other labels. Where one request has both, the former is refused.

// naming is how much of its points' job and instance a resource names, most first.
type naming uint8

const (
	namesService naming = iota
	namesInstance
	namesNothing
	namingCount

	// namedSeriesBytes is the memory of an entry in translator.namedBy.
	namedSeriesBytes = 64
)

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
		if count := len(byNaming[t.naming]); t.namedBy == nil && 0 < count && count < resources.Len() {
			t.namedBy = map[xxh3.Uint128]naming{}
		}
		for _, i := range byNaming[t.naming] {
			t.addResource(resources.At(i))
		}
	}
}

// startOwnSeries is startPointSeries. If the series is another source's, it rejects the row and returns false.
func (t *translator) startOwnSeries(name string, part labels.Label) bool {
	if t.startPointSeries(name, part); t.namedBy == nil {
		return true
	}
	current := t.pending.count - 1
	key := xxh3.Hash128Seed(t.pending.labels[current], uint64(t.pending.origins[current])) // checkOrigin sees to what extra labels join
	switch owner, taken := t.namedBy[key]; {
	case !taken && t.naming != namesNothing:
		t.namedBy[key] = t.naming
		t.charge(namedSeriesBytes)
	case taken && owner != t.naming:
		t.rejectRow(BadLabels, func() string {
			return "a point's own job or instance attribute gives it the series of another resource in this request: set service.name on its resource"
		})
		t.countRejected()
		return false
	}
	return true
}
