package prom

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/jsonutil"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// findMemos asks for one tenant's metadata or exemplars, and charges the call for them.
func (a *API) findMemos(ctx context.Context, c *call, q memo.Query) (memo.Batch, error) {
	if a.FindMemos == nil {
		return memo.Batch{}, nil
	}
	found, warnings, err := a.FindMemos(ctx, q)
	if err != nil {
		return found, c.Failure(ctx, unavailable(err))
	}
	for _, warning := range warnings {
		c.Warn(warning)
	}
	return found, c.Hold(c.Held() + found.Bytes())
}

func (a *API) metadata(c *call) error {
	limit, errLimit := param(c.r, "limit", -1, strconv.Atoi)
	perMetric, errPerMetric := param(c.r, "limit_per_metric", -1, strconv.Atoi)
	if err := errors.Join(errLimit, errPerMetric); err != nil {
		return err
	}
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	byMetric := map[string][]memo.Metadata{}
	if len(c.Filters()) > 0 { // metadata has no labels by which to tell whose it is
		return c.respond(byMetric)
	}
	for _, view := range c.Views() {
		found, err := a.findMemos(ctx, c, memo.Query{Tenant: view.Tenant, Metric: c.r.Form.Get("metric")})
		if err != nil {
			return err
		}
		if len(found.Metadata) > 0 && a.Withholds != nil && a.Withholds(view.Tenant) {
			if found.Metadata, err = a.ofStoredMetrics(ctx, c, view, found.Metadata); err != nil {
				return err
			}
		}
		for _, m := range found.Metadata {
			listed := byMetric[m.Metric]
			if (listed != nil || limit < 0 || len(byMetric) < limit) && (perMetric <= 0 || len(listed) < perMetric) && !slices.Contains(listed, m) {
				byMetric[m.Metric] = append(listed, m)
			}
		}
	}
	return c.respondWith(2*c.Held(), func(out *jsoniter.Stream) { out.WriteVal(byMetric) })
}

// metadataSpan is how lately a metric must have had a row for ofStoredMetrics.
const metadataSpan = time.Hour

// familySuffixes are what a series' name may add to that of its metadata.
var familySuffixes = []string{"", "_total", "_info", "_created", "_bucket", "_count", "_sum", "_gcount", "_gsum"}

// ofStoredMetrics leaves out the metadata of the metrics that have no recent row. Remote write 1.0
// sends it apart from the series, so only the rows can show whether a list or a deletion takes a metric.
func (a *API) ofStoredMetrics(ctx context.Context, c *call, view engine.View, all []memo.Metadata) ([]memo.Metadata, error) {
	now, err := a.engine.Now(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	req := c.Request(now.Add(-metadataSpan).UnixMilli(), now.Add(metadataSpan).UnixMilli())
	req.Tenant = view.Tenant
	names, gaps, err := c.Reader().LabelValues(view.Context(ctx), req, rows.MetricName)
	if err != nil {
		return nil, c.Failure(ctx, err)
	}
	c.NoteGaps(gaps)
	slices.Sort(names)
	return slices.DeleteFunc(all, func(m memo.Metadata) bool {
		return !slices.ContainsFunc(familySuffixes, func(suffix string) bool {
			_, stored := slices.BinarySearch(names, m.Metric+suffix)
			return stored
		})
	}), nil
}

func (a *API) exemplars(c *call) error {
	text := c.r.Form.Get("query")
	if err := engine.CheckOperators(text, engine.MaxOperators); err != nil {
		return err
	}
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	l, err := a.parseLookup(ctx, c, false)
	if err != nil {
		return err
	}
	var expr parser.Expr
	if err := c.InTurn(ctx, func() (err error) {
		if expr, err = a.engine.Parser().ParseExpr(text); err != nil {
			return badParam("query", err)
		}
		return nil
	}); err != nil {
		return err
	}
	narrowed, err := c.Narrow(parser.ExtractSelectors(expr)...)
	if err != nil {
		return err
	}
	var bySeries [][]memo.Exemplar
	for _, view := range c.Views() {
		selectors := view.Selectors(narrowed)
		if len(selectors) == 0 {
			continue
		}
		q := memo.Query{Tenant: view.Tenant, MinTime: l.minT, MaxTime: l.maxT}
		for _, selector := range selectors {
			q.Series = append(q.Series, fixedLabels(selector))
		}
		found, err := a.findMemos(ctx, c, q)
		if err != nil {
			return err
		}
		isSelected := c.MatcherOfAny(ctx, selectors)
		for rest := found.Exemplars; len(rest) > 0; {
			series, n := rest[0].Series, 1
			for n < len(rest) && rest[n].Series == series {
				n++
			}
			if selected, err := isSelected(series); err != nil {
				return c.Failure(ctx, err)
			} else if selected {
				rest[0].Series = view.Label(series)
				bySeries = append(bySeries, rest[:n])
			}
			rest = rest[n:]
		}
	}
	return c.respondWith(c.Held(), func(out *jsoniter.Stream) { writeList(out, bySeries, writeSeriesExemplars) })
}

// fixedLabels encodes the labels that every series of a selector has.
func fixedLabels(selector []*labels.Matcher) string {
	var encoded []byte
	for _, m := range selector {
		if m.Type == labels.MatchEqual && m.Value != "" {
			encoded = rows.AppendLabel(encoded, m.Name, m.Value)
		}
	}
	return string(encoded)
}

func writeSeriesExemplars(out *jsoniter.Stream, exemplars []memo.Exemplar) {
	out.WriteRaw(`{"seriesLabels":`)
	writeLabels(out, rows.DecodeLabels(exemplars[0].Series))
	out.WriteRaw(`,"exemplars":`)
	writeList(out, exemplars, func(out *jsoniter.Stream, e memo.Exemplar) {
		out.WriteRaw(`{"labels":`)
		writeLabels(out, rows.DecodeLabels(e.Labels))
		out.WriteRaw(`,"value":`)
		jsonutil.MarshalFloat(math.Float64frombits(e.Value), out)
		out.WriteRaw(`,"timestamp":`)
		jsonutil.MarshalTimestamp(e.Time, out)
		out.WriteRaw("}")
	})
	out.WriteRaw("}")
}
