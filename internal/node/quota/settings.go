package quota

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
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
	// A node asks whether the settings have changed every watchEvery, and sooner while it is starting or they are changing.
	watchEvery, watchAgain = 10 * time.Second, time.Second
	loadTimeout            = 5 * time.Second
)

// Limit names one that can be set for the whole cluster.
type Limit string

// The limits have the names of their keys in a limits file.
const (
	ActiveSeries  Limit = "active_series"
	RowsPerSecond Limit = "rows_per_second"
	BurstRows     Limit = "burst_rows"
)

// Limits lists them all.
var Limits = []Limit{ActiveSeries, RowsPerSecond, BurstRows}

// Defaults stands in place of a tenant, for the limits of all that have none of their own.
const Defaults = ""

// Setting names one limit of one tenant.
type Setting struct {
	Tenant string
	Limit  Limit
}

// Settings is the limits that operators have set. It never changes.
type Settings struct {
	// Values lacks those that are not set. Zero means no limit.
	Values map[Setting]uint32
	// Warnings name the accepted losses that may have undone changes.
	Warnings []string
	// version is the highest of any change.
	version uint64
}

// Settings returns the latest that this node has read.
func (s *Service) Settings() map[Setting]uint32 { return s.settings.Load().Values }

// LimitsChanged tells this node's counter that some limit has changed.
func (s *Service) LimitsChanged() { s.counter.LimitsChanged() }

// AwaitStart holds a write for a moment if the node has just started, and has yet to read the settings.
func (s *Service) AwaitStart(ctx context.Context) {
	select {
	case <-s.started:
	default:
		if len(s.Members(rows.ClusterTenant)) > 0 { // or the write is about to be refused
			s.cfg.Runtime.Wait(ctx, s.started, patience)
		}
	}
}

func settingsRequest() query.Request {
	return query.Request{
		Tenant: rows.AnnexOf(rows.ClusterTenant), MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(),
		Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, settingMetric)},
	}
}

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
	latest := map[Setting]change{}
	gaps, err := s.cfg.Reader.Stream(ctx, settingsRequest(), func(found query.Series) error {
		label := func(name string) string { return strings.Clone(rows.LabelValue(found.Labels, name)) }
		setting, c := Setting{label("tenant"), Limit(label("limit"))}, change{slices.Max(found.Values), label("value")}
		if old := latest[setting]; c.version > old.version || c.version == old.version && c.value > old.value {
			latest[setting] = c
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("the limits cannot be read: %w", err)
	}
	settings := &Settings{Values: map[Setting]uint32{}, Warnings: describe(lostChanges, gaps)}
	for setting, c := range latest {
		settings.version = max(settings.version, c.version)
		if value, err := strconv.ParseUint(c.value, 10, 32); err == nil {
			settings.Values[setting] = uint32(value)
		}
	}
	if s.settings.Swap(settings).version != settings.version {
		s.LimitsChanged()
	}
	return settings, nil
}

// Set changes limits of some tenants. A nil value unsets one. It returns the nodes that did not confirm the change, and learn of it later.
func (s *Service) Set(ctx context.Context, tenants []string, values map[Limit]*uint32) (late []quorum.NodeID, _ error) {
	before, err := s.Load(ctx)
	if err != nil {
		return nil, err
	}
	now, _ := s.cfg.View.Clock.Now() // one that is in doubt will do
	version, batch := max(before.version+1, uint64(max(0, now.UnixMilli()))), rows.NewBatch(0)
	for _, limit := range slices.Sorted(maps.Keys(values)) {
		set := labels.NewBuilder(labels.FromStrings(rows.MetricName, settingMetric, "limit", string(limit)))
		if value := values[limit]; value != nil {
			set.Set("value", fmt.Sprint(*value))
		}
		for _, tenant := range tenants {
			series := rows.NewSeries(rows.AnnexOf(rows.ClusterTenant), rows.EncodeLabels(set.Set("tenant", tenant).Labels()))
			batch.Add(series, extent.LastingTime(now.UnixMilli()), version, "")
		}
	}
	saving, cancel := s.cfg.Runtime.WithTimeout(ctx, 2*loadTimeout)
	defer cancel()
	if err := s.cfg.Write(saving, batch); err != nil {
		return nil, fmt.Errorf("the change may not be saved, and is safe to repeat: %w", err)
	}
	return s.announce(ctx), nil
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

// serveChanges returns the writes that may have changed the settings, as far as this node knows of them.
func (s *Service) serveChanges(context.Context, *struct{}) (*extent.Extent, error) {
	keys, day := rows.MetricRange(rows.ClusterTenant, settingMetric), extent.LastingDay
	return new(s.cfg.Store.Known(keys, day, day).On(day)), nil
}

// watch reads the settings at the start, and whenever a member of their shard knows of other writes than before.
func (s *Service) watch(ctx context.Context) {
	rt := s.cfg.Runtime
	for len(s.Members(rows.ClusterTenant)) == 0 {
		if rt.Wait(ctx, s.cfg.View.Changed(), watchAgain/10); ctx.Err() != nil {
			return
		}
	}
	// A write may be known before it is saved, so each change is read twice.
	var readOnce, readTwice extent.Extent
	start, began := sync.OnceFunc(func() { close(s.started) }), rt.Uptime()
	for ctx.Err() == nil {
		known, err := s.changes(ctx)
		wait := watchEvery
		if err == nil && !known.Equal(readTwice) {
			if _, err = s.Load(ctx); err == nil {
				readOnce, readTwice = known, readOnce
			}
		}
		if s.unread.Store(&err); err != nil || !known.Equal(readTwice) {
			wait = watchAgain
		}
		if err != nil && rt.Uptime()-began < patience { // the members may be starting too
			wait = watchAgain / 10
		} else {
			start()
		}
		sched.Sleep(ctx, rt, sched.Jitter(rt, wait))
	}
}

// changes returns what the members that answer know between them.
func (s *Service) changes(ctx context.Context) (known extent.Extent, err error) {
	if s.Enabled() != nil {
		return known, nil
	}
	answers := 0
	for _, n := range s.Members(rows.ClusterTenant) {
		asking, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
		reply, failure := changesMethod.Call(asking, s.cfg.Endpoint, s.cfg.View.Addr(n), &struct{}{})
		cancel()
		if failure != nil {
			err = failure
			continue
		}
		known = known.Union(*reply)
		if answers++; answers > quorum.Replicas/2 {
			return known, nil
		}
	}
	return known, err
}
