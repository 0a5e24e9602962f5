package parse

import (
	"cmp"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Metadata and exemplars that are malformed or too large are passed over, since a refusal would cost a request its rows.

const (
	// maxMemoTextBytes is as much of a help text as is kept, and the limit on a name or a unit.
	maxMemoTextBytes = 1024
	maxExemplarBytes = 2048

	metadataType   = 1<<3 | wireVarint
	v1MetadataName = 2<<3 | wireBytes
	v1MetadataHelp = 4<<3 | wireBytes
	v1MetadataUnit = 5<<3 | wireBytes
	v2MetadataHelp = 3<<3 | wireVarint
	v2MetadataUnit = 4<<3 | wireVarint
)

// metricTypes has them by their numbers in both versions of remote write.
var metricTypes = [...]model.MetricType{
	model.MetricTypeUnknown, model.MetricTypeCounter, model.MetricTypeGauge, model.MetricTypeHistogram,
	model.MetricTypeGaugeHistogram, model.MetricTypeSummary, model.MetricTypeInfo, model.MetricTypeStateset,
}

// memos is the metadata and exemplars of one request.
type memos struct {
	memo.Batch
	// last is the latest metadata met, which neighbouring series repeat. Its strings lie in the body.
	last  memo.Metadata
	noted map[memo.Metadata]bool
	// sentAs has the origin of each exemplar's series, and refused the series that have lost rows to the tenant's limits.
	sentAs  []uint32
	refused map[sentSeries]bool
}

type sentSeries struct {
	labels string
	sentAs uint32
}

// anyOrigin is no series' own, since those are odd or 0.
const anyOrigin = 2

func (m *memos) refuse(s *rows.Handle, sentAs uint32) {
	if len(m.Exemplars) == 0 {
		return
	} else if m.refused == nil {
		m.refused = map[sentSeries]bool{}
	}
	m.refused[sentSeries{s.Labels(), sentAs}] = true
}

// Memos returns the metadata and exemplars collected. They stay valid after Close.
func (c *Collector) Memos() memo.Batch {
	m, kept := &c.memos, c.memos.Batch
	if len(m.refused) > 0 {
		kept.Exemplars = nil
		for i, e := range m.Exemplars {
			if !m.refused[sentSeries{e.Series, m.sentAs[i]}] && !m.refused[sentSeries{e.Series, anyOrigin}] {
				kept.Exemplars = append(kept.Exemplars, e)
			}
		}
	}
	return kept
}

func (c *Collector) addMetadata(m memo.Metadata) {
	if c.limits.WantsMetadata == nil || m == c.memos.last {
		return
	}
	if c.memos.last = m; len(m.Help) > maxMemoTextBytes {
		m.Help = strings.ToValidUTF8(m.Help[:maxMemoTextBytes], "")
	}
	if m.Metric == "" || max(len(m.Metric), len(m.Unit)) > maxMemoTextBytes || !c.limits.WantsMetadata(c.limits.Tenant, m) || c.memos.noted[m] {
		return
	}
	m.Metric, m.Help, m.Unit = strings.Clone(m.Metric), strings.Clone(m.Help), strings.Clone(m.Unit)
	if c.memos.noted == nil {
		c.memos.noted = map[memo.Metadata]bool{}
	}
	c.memos.Metadata, c.memos.noted[m] = append(c.memos.Metadata, m), true
	c.charge(2 * m.Bytes())
}

// metadata reads that of either version of remote write. Version 2 has it in the current series, which is then given too.
func (c *Collector) metadata(encoded, series []byte) {
	found, m := memo.Metadata{Type: string(model.MetricTypeUnknown)}, message{rest: encoded}
	symbol := func() string {
		if m.number >= uint64(len(c.symbols)) {
			return ""
		}
		return c.symbols[m.number]
	}
	for m.next() {
		switch m.tag {
		case metadataType:
			if m.number < uint64(len(metricTypes)) {
				found.Type = string(metricTypes[m.number])
			}
		case v1MetadataName:
			found.Metric = fields.View(m.bytes)
		case v1MetadataHelp:
			found.Help = fields.View(m.bytes)
		case v1MetadataUnit:
			found.Unit = fields.View(m.bytes)
		case v2MetadataHelp:
			found.Help = symbol()
		case v2MetadataUnit:
			found.Unit = symbol()
		}
	}
	if m.broken || found == (memo.Metadata{Type: string(model.MetricTypeUnknown)}) {
		return
	}
	if series != nil {
		found.Metric = rows.LabelValue(c.currentLabels(), rows.MetricName)
		if family := familyOf(found.Metric, model.MetricType(found.Type)); family != found.Metric && !isNative(series) {
			found.Metric = family
		}
	}
	c.addMetadata(found)
}

// isNative reports whether a series of version 2 has native histograms, whose name is their family's.
func isNative(series []byte) bool {
	for m := (message{rest: series}); m.next(); {
		if m.tag == v2Histogram {
			return true
		}
	}
	return false
}

// familyOf returns the name under which a series' metadata is listed.
func familyOf(metric string, kind model.MetricType) string {
	if kind == model.MetricTypeHistogram || kind == model.MetricTypeGaugeHistogram || kind == model.MetricTypeSummary {
		for _, suffix := range [...]string{"_bucket", "_count", "_sum", "_gcount", "_gsum"} {
			if family, ok := strings.CutSuffix(metric, suffix); ok {
				return family
			}
		}
	}
	return metric
}

func (c *Collector) currentLabels() string { return fields.View(c.pending.labels[c.pending.count-1]) }

// addExemplar adds one to the current series, whose labels must be canonical by now.
func (c *Collector) addExemplar(own []labels.Label, t int64, value float64) {
	series, sentAs := c.currentLabels(), uint32(0)
	if c.limits.Quota.Relabels() {
		var stored []byte
		if stored, sentAs = c.relabelCurrent(); stored == nil {
			c.rejects.DroppedExemplars++
			return
		}
		series = fields.View(stored)
	}
	if limits := c.limits.Quota.LabelLimits; limits != (quota.LabelLimits{}) {
		if _, why := checkLabelLimits(series, limits); why != nil {
			return
		}
	}
	if _, why := checkLabels(series); why != nil || t < c.limits.MinTime || t > c.limits.MaxTime || runesOf(own) > exemplar.ExemplarMaxLabelSetLength {
		return
	}
	slices.SortFunc(own, func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) })
	var encoded []byte
	for i, l := range own {
		if l.Name == "" || i > 0 && l.Name == own[i-1].Name || !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value) {
			return
		}
		if l.Value != "" {
			encoded = rows.AppendLabel(encoded, l.Name, l.Value)
		}
	}
	e := memo.Exemplar{Series: strings.Clone(series), Labels: string(encoded), Time: t, Value: math.Float64bits(value)}
	c.memos.Exemplars, c.memos.sentAs = append(c.memos.Exemplars, e), append(c.memos.sentAs[:len(c.memos.Exemplars)], sentAs)
	c.charge(e.Bytes())
}

func (c *Collector) exemplar1(encoded []byte) {
	var e prompb.Exemplar
	if len(encoded) > maxExemplarBytes || e.Unmarshal(encoded) != nil {
		return
	}
	if p, current := &c.pending, c.pending.count-1; p.raw[current] && !isCanonical(c.currentLabels()) {
		c.readLabelFields(p.labels[current])
		p.labels[current] = c.encodePairs()
	}
	own := make([]labels.Label, len(e.Labels))
	for i, l := range e.Labels {
		own[i] = labels.Label{Name: l.Name, Value: l.Value}
	}
	c.addExemplar(own, e.Timestamp, e.Value)
}

func (c *Collector) exemplar2(encoded []byte) {
	var e writev2.Exemplar
	if len(encoded) > maxExemplarBytes || e.Unmarshal(encoded) != nil {
		return
	}
	var own []labels.Label
	for pair := range slices.Chunk(e.LabelsRefs, 2) {
		if len(pair) < 2 || int(slices.Max(pair)) >= len(c.symbols) {
			return
		}
		own = append(own, labels.Label{Name: c.symbols[pair[0]], Value: c.symbols[pair[1]]})
	}
	c.addExemplar(own, e.Timestamp, e.Value)
}

func (t *translator) addMetricMetadata(name string, m pmetric.Metric) {
	kind := model.MetricTypeGauge
	switch m.Type() {
	case pmetric.MetricTypeSum:
		if m.Sum().IsMonotonic() {
			kind = model.MetricTypeCounter
		}
	case pmetric.MetricTypeHistogram, pmetric.MetricTypeExponentialHistogram:
		kind = model.MetricTypeHistogram
	case pmetric.MetricTypeSummary:
		kind = model.MetricTypeSummary
	}
	t.addMetadata(memo.Metadata{Metric: name, Type: string(kind), Help: m.Description(), Unit: new(otlptranslator.UnitNamer).Build(m.Unit())})
}

// addPointExemplars gives the current series those of a point's exemplars whose values are above one bound, and up to another.
// The lowest range has -Inf and NaN too.
func (t *translator) addPointExemplars(all pmetric.ExemplarSlice, above, upTo float64) {
	// A histogram's are looked through for each bucket.
	const most = 256
	for i := 0; i < min(all.Len(), most) && t.err == nil; i++ {
		e := all.At(i)
		value := e.DoubleValue()
		if e.ValueType() == pmetric.ExemplarValueTypeInt {
			value = float64(e.IntValue())
		}
		if cmp.Compare(value, upTo) <= 0 && (above < value || math.IsInf(above, -1)) {
			t.addExemplar(t.exemplarLabels(e), int64(e.Timestamp()/1e6), value)
		}
	}
}

// exemplarLabels returns an exemplar's ids, and its attributes if they all fit too. An attribute may stand in for an id.
func (t *translator) exemplarLabels(e pmetric.Exemplar) []labels.Label {
	own := t.toLabels(sortedAttributes(nil, e.FilteredAttributes()), "")
	set := func(name string, id []byte) {
		own = append(slices.DeleteFunc(own, func(l labels.Label) bool { return l.Name == name }), labels.Label{Name: name, Value: hex.EncodeToString(id)})
	}
	if id := e.TraceID(); !id.IsEmpty() {
		set("trace_id", id[:])
	}
	if id := e.SpanID(); !id.IsEmpty() {
		set("span_id", id[:])
	}
	if runesOf(own) > exemplar.ExemplarMaxLabelSetLength {
		return slices.DeleteFunc(own, func(l labels.Label) bool { return l.Name != "trace_id" && l.Name != "span_id" })
	}
	return own
}

func runesOf(set []labels.Label) (runes int) {
	for _, l := range set {
		runes += utf8.RuneCountInString(l.Name) + utf8.RuneCountInString(l.Value)
	}
	return runes
}
