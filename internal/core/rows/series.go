// Package rows defines Stemma's data model in memory: series, their samples,
// and batches of rows with the encoding that carries them between nodes and
// into the log.
//
// A row is a series, a time, a value and an optional [Extra]. Rows form a set:
// two rows that agree in all four are the same row, wherever they meet.
//
// The package is pure: no I/O, clock, goroutine or random seed.
package rows

import (
	"math"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Series names one time series. It is immutable.
//
// Identity is (Tenant, Labels). Keys may collide, so neither equal keys nor
// unequal pointers settle whether two values are the same series: use [Same].
type Series struct {
	// Key is KeyOf(Tenant, Labels).
	Key    extent.Key
	Tenant string
	// Labels is in the canonical encoding; see [EncodeLabels].
	Labels string
}

// NewSeries returns a series with its key.
func NewSeries(tenant, labels string) *Series {
	return &Series{Key: KeyOf(tenant, labels), Tenant: tenant, Labels: labels}
}

// String returns the tenant followed by the labels in PromQL's notation.
func (s *Series) String() string {
	return s.Tenant + DecodeLabels(s.Labels).String()
}

// Same reports whether a and b are the same series.
func Same(a, b *Series) bool {
	return a == b || a.Key == b.Key && a.Tenant == b.Tenant && a.Labels == b.Labels
}

// Compare orders series by key, then tenant, then labels. This is the order
// of series in a part.
func Compare(a, b *Series) int {
	if c := a.Key.Compare(b.Key); c != 0 {
		return c
	}
	if c := strings.Compare(a.Tenant, b.Tenant); c != 0 {
		return c
	}
	return strings.Compare(a.Labels, b.Labels)
}

// KeyOf returns the key of a series. Keys are stored and decide placement, so
// this function can never change.
func KeyOf(tenant, labels string) extent.Key {
	return keyOf(tenantBits(tenant), labels, xxh3.HashString(labels))
}

func keyOf(tenantBits uint64, labels string, labelsHash uint64) extent.Key {
	return extent.Key{Hi: tenantBits | metricBits(LabelValue(labels, MetricName)), Lo: labelsHash}
}

// TenantRange returns the keys that a tenant's series can have. Its annex has
// the same, and another tenant may share them.
func TenantRange(tenant string) extent.Range {
	hi := tenantBits(tenant)
	return keysBetween(hi, hi|math.MaxUint32)
}

// MetricRange returns the keys that the series of one metric can have. Other
// metrics and tenants may share them.
func MetricRange(tenant, metric string) extent.Range {
	hi := tenantBits(tenant) | metricBits(metric)
	return keysBetween(hi, hi)
}

func keysBetween(firstHi, lastHi uint64) extent.Range {
	return extent.Range{First: extent.Key{Hi: firstHi}, Last: extent.Key{Hi: lastHi, Lo: math.MaxUint64}}
}

func tenantBits(tenant string) uint64 { return xxh3.HashString(OwnerOf(tenant)) &^ math.MaxUint32 }

func metricBits(metric string) uint64 { return xxh3.HashString(metric) >> 32 }

// SeriesTally adds up the memory that interned series keep alive, which is that of their pages. The zero value is empty.
type SeriesTally struct {
	// Bytes is the sum so far.
	Bytes int64
	// counted is each page's share of that, by its first ref. A page may have grown since.
	counted map[uint64]int64
}

// Add counts those of the series that it has not seen.
func (t *SeriesTally) Add(series []*Handle) {
	if t.counted == nil {
		t.counted = map[uint64]int64{}
	}
	var last *header
	for _, h := range series {
		if h.index != unnumbered && h.header() != last {
			last = h.header()
			bytes := last.memory()
			t.Bytes += bytes - t.counted[last.firstRef]
			t.counted[last.firstRef] = bytes
		}
	}
}
