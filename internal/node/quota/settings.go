package quota

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The limits that operators set are rows of the cluster's own annex, which docs/formats/limits.md describes.

const (
	settingMetric = "limit1"
	// intent stands in place of a limit, in a row that only announces a version.
	intent      Limit = "intent"
	loadTimeout       = 5 * time.Second
)

// Defaults stands in place of a tenant, for the limits of all that have none of their own.
const Defaults = ""

// Settings is the limits that operators have set. It never changes.
type Settings struct {
	// Values has them by tenant, and lacks those that are not set.
	Values map[string]map[Limit]Value
	// Warnings name the accepted losses that may have undone changes.
	Warnings []string
	// version is the highest of any change or intent.
	version uint64
}

// Settings returns the latest that this node has read.
func (s *Service) Settings() *Settings { return s.settings.Load() }

// LimitsChanged tells this node's counter that some limit has changed.
func (s *Service) LimitsChanged() { s.counter.LimitsChanged() }

// Load reads the settings whole, and puts them in force on this node.
func (s *Service) Load(ctx context.Context) (*Settings, error) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, loadTimeout)
	defer cancel()
	if err := s.loading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.loading.Release()
	type change struct {
		version uint64
		value   string
	}
	type setting struct {
		tenant string
		limit  Limit
	}
	latest := map[setting]change{}
	gaps, err := s.cfg.Reader.Stream(ctx, query.ClusterRequest(settingMetric), func(found query.Series) error {
		label := func(name string) string { return strings.Clone(rows.LabelValue(found.Labels, name)) }
		of, c := setting{label("tenant"), Limit(label("limit"))}, change{slices.Max(found.Values), label("value")}
		if old := latest[of]; c.version > old.version || c.version == old.version && c.value > old.value {
			latest[of] = c
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("the limits cannot be read: %w", err)
	}
	settings := &Settings{Values: map[string]map[Limit]Value{}, Warnings: describe(lostChanges, gaps)}
	for of, c := range latest {
		if settings.version = max(settings.version, c.version); c.value == "" {
			continue
		}
		if settings.Values[of.tenant] == nil {
			settings.Values[of.tenant] = map[Limit]Value{}
		}
		settings.Values[of.tenant][of.limit] = Value(c.value)
	}
	if !maps.EqualFunc(s.settings.Swap(settings).Values, settings.Values, maps.Equal) {
		s.LimitsChanged()
	}
	return settings, nil
}

// Prepare chooses the version of a change, and saves it as an intent. That changes no limit, and every later change goes above it.
func (s *Service) Prepare(ctx context.Context) (version uint64, _ error) {
	before, err := s.Load(ctx)
	if err != nil {
		return 0, err
	}
	now, _ := s.cfg.View.Clock.Now() // one that is in doubt will do
	version = max(before.version+1, uint64(max(0, now.UnixMilli())))
	if err := s.save(ctx, version, []string{Defaults}, map[Limit]Value{intent: ""}); err != nil {
		return 0, fmt.Errorf("no limit was changed: %w", err)
	}
	return version, nil
}

// ErrUnprepared refuses a version that is above all that Prepare has returned.
var ErrUnprepared = errors.New("no limit was changed, since the change was not prepared; give it again")

// Set changes limits of some tenants, at a version from Prepare.
// It returns the nodes that did not confirm the change, and learn of it later.
func (s *Service) Set(ctx context.Context, version uint64, tenants []string, values map[Limit]Value) (late []quorum.NodeID, _ error) {
	switch before, err := s.Load(ctx); {
	case err != nil:
		return nil, err
	case version == 0 || version > before.version:
		return nil, ErrUnprepared
	}
	if err := s.save(ctx, version, tenants, values); err != nil {
		return nil, fmt.Errorf("the change may not be saved, and is safe to repeat: %w", err)
	}
	rt := s.cfg.Runtime
	saved := rt.Uptime()
	late = s.announce(ctx)
	sched.Sleep(ctx, rt, max(0, saved+confirmedFor-rt.Uptime())) // after which no node, even one that is unknown here, refuses a series by the old limits
	return late, nil
}

func (s *Service) save(ctx context.Context, version uint64, tenants []string, values map[Limit]Value) error {
	now, _ := s.cfg.View.Clock.Now() // one that is in doubt will do
	batch := rows.NewBatch(0)
	for _, limit := range slices.Sorted(maps.Keys(values)) {
		set := labels.NewBuilder(labels.FromStrings(rows.MetricName, settingMetric, "limit", string(limit)))
		set.Set("value", string(values[limit]))
		for _, tenant := range tenants {
			series := rows.ClusterSeries(set.Set("tenant", tenant).Labels())
			batch.Add(series, extent.LastingTime(now.UnixMilli()), version, "")
		}
	}
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, 2*loadTimeout)
	defer cancel()
	return s.cfg.Write(ctx, batch)
}

// announce has every node read the settings, and returns those that did not.
func (s *Service) announce(ctx context.Context) []quorum.NodeID {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, loadTimeout)
	defer cancel()
	nodes := s.cfg.View.Roster()
	late := make([]quorum.NodeID, len(nodes))
	_ = sched.Each(s.cfg.Runtime, len(nodes), len(nodes), func(i int) error {
		if n := nodes[i]; !n.Forgotten {
			if _, err := reloadMethod.Call(ctx, s.cfg.Endpoint, s.cfg.View.Addr(n.ID), &struct{}{}); err != nil {
				late[i] = n.ID
			}
		}
		return nil
	})
	return slices.DeleteFunc(late, func(n quorum.NodeID) bool { return n == "" })
}
