package prom

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	jsoniter "github.com/json-iterator/go"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

const (
	// A census takes wordBytes for each label name or value, beside its text.
	wordBytes = 80
	// turnSeries is how many series are counted in one turn at the processors.
	turnSeries = 1024
	// maxListed bounds the lists of an answer.
	maxListed = 10_000
)

// censusSpans has how far back each count_method looks.
var censusSpans = map[string]time.Duration{"active": 20 * time.Minute, "inmemory": 2 * time.Hour}

// census counts the labels of a tenant's recent series. It holds each name and value once, and no series.
type census struct {
	from, to time.Time
	// limit is the length of each list in the answer.
	limit  int
	series int
	// labels has the series that have each value of each label.
	labels map[string]map[string]*int
	bytes  int64
}

// takeCensus counts the series that the request selects. It looks at the named labels, or with none at all.
func (a *API) takeCensus(c *call, usualLimit int, names []string) (*census, error) {
	ctx, err := c.Begin()
	if err != nil {
		return nil, err
	}
	span, ok := censusSpans[cmp.Or(c.r.Form.Get("count_method"), "inmemory")]
	if !ok {
		return nil, badParam("count_method", errors.New("it must be active or inmemory"))
	}
	l, err := a.parseLookup(ctx, c, false)
	if text := c.r.Form.Get("selector"); text != "" && err == nil {
		err = c.InTurn(ctx, func() error { // unlike match[], it may select every series
			selector, err := engine.Parser.ParseMetricSelector(text)
			if err != nil {
				return badParam("selector", err)
			}
			l.selectors, err = c.Narrow(selector)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if l.limit > maxListed {
		return nil, badParam("limit", fmt.Errorf("it is over %d", maxListed))
	}
	now, err := a.engine.Now(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	n := &census{from: now.Add(-span), to: now, limit: l.limit, labels: map[string]map[string]*int{}}
	if c.r.Form.Get("limit") == "" {
		n.limit = usualLimit
	}
	for _, name := range names {
		n.labels[name] = map[string]*int{}
	}
	req := c.Request(n.from.UnixMilli(), math.MaxInt64)
	req.LabelsOnly = true
	req.Charge = func(page query.Cost) error { return c.Hold(n.bytes + 2*page.Bytes) }
	var pending []string
	count := func() {
		for _, encoded := range pending {
			n.add(encoded, len(names) == 0)
		}
		pending = pending[:0]
	}
	err = c.Stream(ctx, c.Reader().Stream, req, l.selectors, func(s query.Series) error {
		if pending = append(pending, s.Labels); len(pending) < turnSeries {
			return nil
		}
		return c.computing(ctx, func() error { count(); return nil })
	})
	if err == nil {
		count()
		err = c.Hold(n.bytes)
	}
	if err != nil {
		return nil, c.Failure(ctx, err)
	}
	return n, nil
}

func (n *census) add(encoded string, everyLabel bool) {
	n.series++
	for name, value := range rows.AllLabels(encoded) {
		values := n.labels[name]
		if values == nil {
			if !everyLabel {
				continue
			}
			values = map[string]*int{}
			n.labels[strings.Clone(name)] = values
			n.bytes += int64(4*wordBytes + len(name))
		}
		count := values[value]
		if count == nil {
			count = new(int)
			values[strings.Clone(value)] = count
			n.bytes += int64(wordBytes + len(value))
		}
		*count++
	}
}

// tallied is one line of a list.
type tallied struct {
	Name  string `json:"name"`
	Value int    `json:"value"`
}

// largest returns the first few, by size and then by name, without holding the rest.
func largest(all iter.Seq[tallied], limit int) []tallied {
	order := func(a, b tallied) int { return cmp.Or(b.Value-a.Value, strings.Compare(a.Name, b.Name)) }
	top := []tallied{}
	for t := range all {
		if len(top) < limit || limit > 0 && order(t, top[limit-1]) < 0 {
			at, _ := slices.BinarySearchFunc(top, t, order)
			top = slices.Insert(top[:min(len(top), limit-1)], at, t)
		}
	}
	return top
}

// byLabel yields each label that occurs, with the sum of some size over its values.
func (n *census) byLabel(size func(name, value string, series int) int) iter.Seq[tallied] {
	return func(yield func(tallied) bool) {
		for name, values := range n.labels {
			sum := 0
			for value, series := range values {
				sum += size(name, value, *series)
			}
			if sum > 0 && !yield(tallied{name, sum}) {
				return
			}
		}
	}
}

func oneEach(string, string, int) int { return 1 }

// values yields a label's values with their series.
func (n *census) values(name string) iter.Seq[tallied] {
	return func(yield func(tallied) bool) {
		for value, series := range n.labels[name] {
			if !yield(tallied{value, *series}) {
				return
			}
		}
	}
}

// leadingPairs yields the values of each label that have the most series, as name=value.
func (n *census) leadingPairs(yield func(tallied) bool) {
	for name := range n.labels {
		for _, t := range largest(n.values(name), n.limit) {
			if !yield(tallied{name + "=" + t.Name, t.Value}) {
				return
			}
		}
	}
}

func (n *census) pairs() (count int) {
	for _, values := range n.labels {
		count += len(values)
	}
	return count
}

type object = map[string]any

func (a *API) labelNamesCardinality(c *call) error {
	n, err := a.takeCensus(c, 20, nil)
	if err != nil {
		return err
	}
	return c.respondBare(func() object {
		list := []object{}
		for _, t := range largest(n.byLabel(oneEach), n.limit) {
			list = append(list, object{"label_name": t.Name, "label_values_count": t.Value})
		}
		return object{"label_values_count_total": n.pairs(), "label_names_count": len(n.labels), "cardinality": list}
	})
}

func (a *API) labelValuesCardinality(c *call) error {
	names := listParam(c.r.Form, "label_names")
	if len(names) == 0 {
		return badRequest(errors.New("no label_names[] parameter provided"))
	}
	n, err := a.takeCensus(c, 20, names)
	if err != nil {
		return err
	}
	return c.respondBare(func() object {
		list := []object{}
		for _, label := range largest(n.byLabel(func(_, _ string, series int) int { return series }), len(names)) {
			values := []object{}
			for _, t := range largest(n.values(label.Name), n.limit) {
				values = append(values, object{"label_value": t.Name, "series_count": t.Value})
			}
			list = append(list, object{
				"label_name": label.Name, "label_values_count": len(n.labels[label.Name]), "series_count": label.Value, "cardinality": values,
			})
		}
		return object{"series_count_total": n.series, "labels": list}
	})
}

func (a *API) tsdbStatus(c *call) error {
	n, err := a.takeCensus(c, 10, nil)
	if err != nil {
		return err
	}
	return c.respondWith(c.Held(), func(out *jsoniter.Stream) {
		textBytes := func(name, value string, series int) int { return (len(name) + len(value)) * series }
		out.WriteVal(object{
			"headStats": object{
				"numSeries": n.series, "numLabelPairs": n.pairs(), "chunkCount": 0, "minTime": n.from.UnixMilli(), "maxTime": n.to.UnixMilli(),
			},
			"seriesCountByMetricName":     largest(n.values(rows.MetricName), n.limit),
			"labelValueCountByLabelName":  largest(n.byLabel(oneEach), n.limit),
			"memoryInBytesByLabelName":    largest(n.byLabel(textBytes), n.limit),
			"seriesCountByLabelValuePair": largest(n.leadingPairs, n.limit),
		})
	})
}

// respondBare sends an answer that has no envelope, as Mimir's do not. A partial one gets the envelope's marks.
func (c *call) respondBare(build func() object) error {
	return c.respondJSON(c.Held(), func(out *jsoniter.Stream) {
		answer := build()
		if warnings, _ := c.Notes(); len(warnings) > 0 {
			answer["isPartial"], answer["warnings"] = !c.Gaps().IsEmpty(), warnings
		}
		out.WriteVal(answer)
	})
}
