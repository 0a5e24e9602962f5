package ruler

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// A reading during which rows are hidden or shown again may have some of them and lack others. It is thrown away, and tried again.

var (
	errHidden        = &RefusedError{Err: groups.ErrTenantDeleted, Limit: true}
	errTenantChanged = &RefusedError{Err: errors.New("the tenant's retention or deletion has just changed"), Limit: true}
	errSeriesChanged = &RefusedError{Err: errors.New("series that it may read have just been deleted, or shown again"), waits: true}
)

// whileVisible refuses a reading or a write if the tenant may have been deleted at any time during it, which hides its rows.
func (g *group) whileVisible(f func() error) error {
	before := g.r.View.Tenant(g.Tenant)
	if before.Deletion != nil {
		return errHidden
	}
	err := f()
	after := g.r.View.Tenant(g.Tenant)
	if after.Deletion != nil || (after.Commanded() != before.Commanded() &&
		(after.From() != before.From() || after.Undone != before.Undone || after.AnnexFloor != before.AnnexFloor)) {
		return errTenantChanged
	}
	return err
}

// whileUndeleted is whileVisible for a reading, which a deletion of its series spoils too. metrics returns their names, or nil if they may have any.
func (g *group) whileUndeleted(metrics func() []string, f func() error) error {
	before := g.r.View.Tenant(g.Tenant)
	err := g.whileVisible(f)
	after := g.r.View.Tenant(g.Tenant)
	if after.Commanded() == before.Commanded() || errors.Is(err, errHidden) || errors.Is(err, errTenantChanged) {
		return err
	}
	// One that was both made and undone meanwhile shows only as undone.
	if !slices.Equal(before.UndoneSeries, after.UndoneSeries) {
		return errSeriesChanged
	}
	names := metrics()
	for _, d := range after.Series {
		if before.Series.Find(d.ID).Stage == 0 && (names == nil || maySelect(d.Scope, names)) {
			return errSeriesChanged
		}
	}
	return err
}

// maySelect reports whether a deletion can take series of any of some metrics.
func maySelect(scope *tenant.Scope, metrics []string) bool {
	selectors := scope.Matchers(func(string) iter.Seq[string] { return slices.Values(metrics) })
	return slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
		return slices.ContainsFunc(metrics, func(metric string) bool {
			return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == rows.MetricName && !m.Matches(metric) })
		})
	})
}

// metricsOf returns those that a query reads, or nil unless each of its selectors names one.
func metricsOf(text string) []string {
	expr, err := rulefile.Parser.ParseExpr(text)
	if err != nil {
		return nil
	}
	metrics := []string{}
	for _, s := range selectorsOf(expr) {
		metric, one := s.metric()
		if !one {
			return nil
		}
		metrics = append(metrics, metric)
	}
	return metrics
}

func (g *group) query(ctx context.Context, text string, at time.Time) (samples promql.Vector, warnings []string, err error) {
	ask := func() error {
		return g.whileUndeleted(func() []string { return metricsOf(text) }, func() (err error) {
			samples, warnings, err = g.r.Query(ctx, g.Tenant, text, at)
			return err
		})
	}
	if err = ask(); errors.Is(err, errTenantChanged) || errors.Is(err, errSeriesChanged) {
		err = ask()
	}
	return samples, warnings, err
}
