package prom

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// errEnough ends a selection that has reached the request's limit.
var errEnough = errors.New("the limit is reached")

func (a *API) series(c *call) error {
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	l, err := a.parseLookup(ctx, c, true)
	if err != nil {
		return err
	}
	req := c.Request(l.minT, l.maxT)
	req.LabelsOnly = true
	read := c.AtOnce
	if l.limit > 0 {
		read = c.Reader().Stream
	}
	var found []labels.Labels
	err = c.Stream(ctx, read, req, l.selectors, func(s query.Series) error {
		if found = append(found, rows.DecodeLabels(s.Labels)); l.limit > 0 && len(found) > l.limit {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return c.Failure(ctx, err)
	}
	slices.SortFunc(found, labels.Compare)
	found = truncate(c, found, l.limit)
	return c.respondWith(c.Held(), func(out *jsoniter.Stream) { writeList(out, found, writeLabels) })
}

func (a *API) labelNames(c *call) error {
	return a.words(c, func(ctx context.Context, view engine.View, req query.Request) ([]string, query.Gaps, error) {
		names, gaps, err := c.Reader().LabelNames(ctx, req)
		return view.Names(names), gaps, err
	})
}

func (a *API) labelValues(c *call) error {
	name := c.r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if !model.UTF8Validation.IsValidLabelName(name) {
		return badRequest(fmt.Errorf("invalid label name: %q", name))
	}
	return a.words(c, func(ctx context.Context, view engine.View, req query.Request) ([]string, query.Gaps, error) {
		if stored := view.StoredName(name); stored != "" {
			return c.Reader().LabelValues(ctx, req, stored)
		}
		names, gaps, err := c.Reader().LabelNames(ctx, req)
		if len(names) == 0 {
			return nil, gaps, err
		}
		return []string{view.Tenant}, gaps, err
	})
}

// words answers with the label names or values that read finds for any selector.
func (a *API) words(c *call, read func(context.Context, engine.View, query.Request) ([]string, query.Gaps, error)) error {
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	l, err := a.parseLookup(ctx, c, false)
	if err != nil {
		return err
	}
	req := c.Request(l.minT, l.maxT)
	var all []string
	for _, view := range c.Views() {
		req.Tenant = view.Tenant
		for _, req.Matchers = range view.Selectors(l.selectors) {
			words, gaps, err := read(view.Context(ctx), view, req)
			if err != nil {
				return c.Failure(ctx, err)
			}
			c.NoteGaps(gaps)
			all = append(all, words...)
		}
	}
	slices.Sort(all)
	all = truncate(c, slices.Compact(all), l.limit)
	return c.respondWith(c.Held(), func(out *jsoniter.Stream) { writeList(out, all, (*jsoniter.Stream).WriteStringWithHTMLEscaped) })
}
