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

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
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

// Load brings the settings up to date, and puts them in force on this node.
func (s *Service) Load(ctx context.Context) (*Settings, error) {
	if err := s.recall(ctx); err != nil {
		return nil, err
	}
	before := s.replica.Load()
	known, err := s.changes(ctx)
	if err != nil { // the reading will fail with a better reason, or have a warning
		known = writes{either: before.seen}
	}
	err = s.readRows(ctx, before, known, err == nil)
	return s.Settings(), err
}

// readRows reads those that the replica does not cover. Old values are never removed, so a first reading may take long.
// The members knew of some writes after the node had the replica before. If they have lost any since, it is made anew.
func (s *Service) readRows(ctx context.Context, before *replica, known writes, vouched bool) error {
	if err := s.loading.Acquire(ctx); err != nil {
		return fmt.Errorf("the limits cannot be read yet: %w", err)
	}
	defer s.loading.Release()
	base, req := s.replica.Load(), query.ClusterRequest(settingMetric)
	anew := !known.either.Contains(before.seen) && base == before
	if !anew {
		req.Has = extent.ByDay{}.With(extent.LastingDay, base.covered)
	}
	found, texts := &replica{changes: changes{}, seen: known.either, known: true, own: vouched}, map[string]string{}
	keep := func(text string) string { // each once, since many tenants may have one long list
		if _, ok := texts[text]; !ok {
			text = strings.Clone(text)
			texts[text] = text
		}
		return texts[text]
	}
	gaps, err := s.cfg.Reader.Stream(ctx, req, func(series query.Series) error {
		label := func(name string) string { return rows.LabelValue(series.Labels, name) }
		limit, c, kept := Limit(label("limit")), change{slices.Max(series.Values), Value(label("value"))}, false
		for name := range strings.SplitSeq(label("tenant"), tenant.Separator) {
			if !anew && !c.supersedes(base.changes[name][limit]) || !c.supersedes(found.changes[name][limit]) {
				continue
			}
			if !kept {
				limit, c.value, kept = Limit(keep(string(limit))), Value(keep(string(c.value))), true
			}
			found.changes.add(keep(name), limit, c)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("the limits cannot be read: %w", err)
	}
	warnings := describe(lostChanges, gaps)
	// A write that one member knows may not be saved yet, so a reading is sure to meet only those that two know.
	// It may also have skipped some whose loss was accepted only after the members had answered.
	if len(warnings) == 0 {
		found.covered = known.both
	}
	s.update(func(r *replica, _ []string) (*replica, []string) {
		if anew && r == base {
			r = new(replica)
		}
		return r.with(found), warnings
	})
	return nil
}

func (s *Service) merge(other *replica) {
	s.update(func(r *replica, warnings []string) (*replica, []string) { return r.with(other), warnings })
}

// update changes the replica and the warnings, and puts them in force.
func (s *Service) update(change func(*replica, []string) (*replica, []string)) {
	s.mu.Lock()
	old, settings := s.replica.Load(), s.settings.Load()
	r, warnings := change(old, settings.Warnings)
	changed := false
	if r.digest != old.digest || !slices.Equal(warnings, settings.Warnings) {
		next := r.settings()
		next.Warnings, changed = warnings, !maps.EqualFunc(settings.Values, next.Values, maps.Equal)
		s.settings.Store(next)
	}
	s.replica.Store(r) // whoever sees it relies on the settings
	s.mu.Unlock()
	if s.unfiled.Notify(); changed {
		s.LimitsChanged()
	}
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
func (s *Service) Set(ctx context.Context, version uint64, tenants []string, values map[Limit]Value) (late []quorum.NodeID, err error) {
	switch before, err := s.Load(ctx); {
	case err != nil:
		return nil, err
	case version == 0 || version > before.version:
		return nil, ErrUnprepared
	}
	if err := s.save(ctx, version, tenants, values); err != nil {
		return nil, fmt.Errorf("the change may not be saved, and is safe to repeat: %w", err)
	}
	if late, err = s.Enforce(ctx); err != nil {
		return nil, fmt.Errorf("the change is saved, but may not be in force on every node, and is safe to repeat: %w", err)
	}
	return late, nil
}

// HasSettings reports whether some writes may be changes of the settings.
func HasSettings(writes extent.ByDay) bool {
	return !writes.On(extent.LastingDay).Clip(settingKeys).IsEmpty()
}

// Enforce puts the saved settings in force. It returns the nodes that did not confirm them, which look for changes before their next write.
// After an error all nodes do, but the trustees may lack the settings.
func (s *Service) Enforce(ctx context.Context) (late []quorum.NodeID, _ error) {
	rt := s.cfg.Runtime
	announcing := sched.NewGroup(rt)
	announcing.Go(func() { late = s.announce(ctx) })
	_, err := s.Load(ctx)
	if err == nil {
		err = s.tellTrustees(ctx)
	}
	told, outwait := rt.Uptime(), confirmedFor
	if announcing.Wait(); err != nil || len(late) > 0 {
		outwait = leaseFor
	}
	sched.Sleep(ctx, rt, max(0, told+outwait-rt.Uptime())) // after which no node, even one that is unknown here, goes by an earlier look
	return late, err
}

func (s *Service) save(ctx context.Context, version uint64, tenants []string, values map[Limit]Value) error {
	now, _ := s.cfg.View.Clock.Now() // one that is in doubt will do
	if s.cfg.View.ClusterVersion() >= compat.V9 {
		tenants = joinNames(tenants)
	}
	batch := rows.NewBatch(0)
	for _, limit := range slices.Sorted(maps.Keys(values)) {
		set := labels.NewBuilder(labels.FromStrings(rows.MetricName, settingMetric, "limit", string(limit)))
		set.Set("value", string(values[limit]))
		for _, name := range tenants {
			series := rows.ClusterSeries(set.Set("tenant", name).Labels())
			batch.Add(series, extent.LastingTime(now.UnixMilli()), version, "")
		}
	}
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, 2*loadTimeout)
	defer cancel()
	return s.cfg.Write(ctx, batch)
}

// joinNames lets one series stand for many tenants, since none is ever removed.
func joinNames(names []string) (joined []string) {
	const joinedBytes = 16 << 10
	for len(names) > 0 {
		count := 0
		for size := 0; count < len(names) && size < joinedBytes; count++ {
			size += len(names[count]) + len(tenant.Separator)
		}
		joined, names = append(joined, strings.Join(names[:count], tenant.Separator)), names[count:]
	}
	return joined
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
