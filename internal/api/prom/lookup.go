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
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// errEnough ends a selection that has reached the request's limit.
var errEnough = errors.New("the limit is reached")

// streamer hands over the series of one selection.
type streamer func(context.Context, query.Request, func(query.Series) error) (query.Gaps, error)

// atOnce is a streamer that reads all shards side by side, and so cannot stop early.
func (c *call) atOnce(ctx context.Context, req query.Request, each func(query.Series) error) (query.Gaps, error) {
	result, err := c.reader.Select(ctx, req)
	for i := 0; i < len(result.Series) && err == nil; i++ {
		err = each(result.Series[i])
	}
	return result.Gaps, err
}

// stream hands over each series that any selector matches, once.
func (c *call) stream(ctx context.Context, read streamer, req query.Request, selectors [][]*labels.Matcher, each func(query.Series) error) error {
	for i := range selectors {
		req.Matchers = selectors[i]
		gaps, err := read(ctx, req, func(s query.Series) error {
			if slices.ContainsFunc(selectors[:i], func(earlier []*labels.Matcher) bool { return scan.Match(earlier, s.Labels) }) {
				return nil
			}
			return each(s)
		})
		if c.noteGaps(gaps); err != nil {
			return err
		}
	}
	return nil
}

func (a *API) series(c *call) error {
	ctx, err := c.begin()
	if err != nil {
		return err
	}
	l, err := a.parseLookup(c, true)
	if err != nil {
		return err
	}
	req := c.request(l.minT, l.maxT)
	req.LabelsOnly = true
	read := c.atOnce
	if l.limit > 0 {
		read = c.reader.Stream
	}
	var found []labels.Labels
	err = c.stream(ctx, read, req, l.selectors, func(s query.Series) error {
		if found = append(found, rows.DecodeLabels(s.Labels)); l.limit > 0 && len(found) > l.limit {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return c.failure(ctx, err)
	}
	slices.SortFunc(found, labels.Compare)
	found = truncate(c, found, l.limit)
	return c.respondWith(c.held()-c.compiledBytes(), func(out *jsoniter.Stream) { writeList(out, found, writeLabels) })
}

func (a *API) labelNames(c *call) error { return a.words(c, c.reader.LabelNames) }

func (a *API) labelValues(c *call) error {
	name := c.r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if !model.UTF8Validation.IsValidLabelName(name) {
		return badRequest(fmt.Errorf("invalid label name: %q", name))
	}
	return a.words(c, func(ctx context.Context, req query.Request) ([]string, query.Gaps, error) {
		return c.reader.LabelValues(ctx, req, name)
	})
}

// words answers with the label names or values that read finds for any selector.
func (a *API) words(c *call, read func(context.Context, query.Request) ([]string, query.Gaps, error)) error {
	ctx, err := c.begin()
	if err != nil {
		return err
	}
	l, err := a.parseLookup(c, false)
	if err != nil {
		return err
	}
	req := c.request(l.minT, l.maxT)
	var all []string
	for _, req.Matchers = range l.selectors {
		words, gaps, err := read(ctx, req)
		if err != nil {
			return c.failure(ctx, err)
		}
		c.noteGaps(gaps)
		all = append(all, words...)
	}
	slices.Sort(all)
	all = truncate(c, slices.Compact(all), l.limit)
	return c.respondWith(c.held()-c.compiledBytes(), func(out *jsoniter.Stream) { writeList(out, all, (*jsoniter.Stream).WriteStringWithHTMLEscaped) })
}
