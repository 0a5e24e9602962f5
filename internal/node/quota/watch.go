package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A node asks whether the settings have changed every watchEvery, and sooner while it is starting or they are changing.
	watchEvery, watchAgain = 10 * time.Second, time.Second
	// confirmedFor is how long after such a look began it justifies the refusal of a series.
	confirmedFor = 500 * time.Millisecond
)

// Standing is how far a node can rely on its Settings.
type Standing uint8

const (
	// Confirmed settings were the cluster's at the last look for changes.
	Confirmed Standing = iota
	// Old ones were so earlier.
	Old
	// Unread ones are empty, whatever operators have set.
	Unread
)

// look is the outcome of one for changes. Its times are uptimes.
type look struct {
	began, took time.Duration
	// err is why the settings may not be the latest. Looks have failed from failingSince on.
	err          error
	failingSince time.Duration
	standing     Standing
}

// Standing returns that of the Settings.
func (s *Service) Standing() Standing { return s.look.Load().standing }

// Confirm reports whether the Settings are the cluster's, as of a moment ago. It waits out a brief failure, and not a lasting one.
func (s *Service) Confirm(ctx context.Context) bool {
	rt := s.cfg.Runtime
	asked, confirmed := rt.Uptime(), false
	ctx, cancel := rt.WithTimeout(ctx, patience)
	defer cancel()
	_ = s.looked.Until(ctx, rt, func() bool { // running out of time confirms nothing
		last := s.look.Load()
		confirmed = last.err == nil && asked-last.began < confirmedFor
		// The members may be back since the last look. Another is worth the wait, unless it would hang.
		hopeless := last.err != nil && asked-last.failingSince > patience && (last.began >= asked || last.took > callTimeout/2)
		if !confirmed && !hopeless {
			s.hurry.Notify()
		}
		return confirmed || hopeless
	})
	return confirmed
}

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

var settingKeys = rows.MetricRange(rows.ClusterTenant, settingMetric)

// serveChanges returns the writes that may have changed the settings, if this node can vouch for them.
// A reading skips those that were given up for lost, so they are left out until they turn up, and then count as new.
func (s *Service) serveChanges(context.Context, *struct{}) (known *extent.Extent, _ error) {
	view, day := s.cfg.View, extent.LastingDay
	var lost extent.Extent
	for _, rec := range view.Shards(settingKeys) {
		if !rec.Counts(view.Self()) {
			continue
		}
		read := func() { known = new(s.cfg.Store.Known(settingKeys, day, day).On(day)) }
		lost = lost.Union(rec.Accepted(day))
		if err := cmp.Or(mayHideChanges(rec), view.Vouch(rec, read)); err != nil {
			return nil, err
		}
	}
	if known == nil {
		return nil, quorum.ErrUnproven
	}
	return new(known.Subtract(lost.Subtract(s.cfg.Store.Held(settingKeys, day, day).On(day)))), nil
}

// mayHideChanges says why there may be changes of the settings that no member of a shard knows.
func mayHideChanges(rec *quorum.Record) error {
	if len(rec.Doubts) > 0 {
		return errors.New("the shard that stores the limits is in doubt; see `stemma holes`")
	}
	for _, l := range rec.Losses {
		switch {
		case !l.IsMark() || !l.CoversLasting() || !l.Unrestored.Touches(rows.ClusterTenant, extent.Ranges{settingKeys}):
		case l.Unrestored.Pending:
			return errors.New("the limits are being restored; see `stemma holes`")
		case l.Unrestored.Unaccepted && !l.Settled:
			return errors.New("the limits were restored from a backup that may lack changes of them; check them, and run `stemma holes settle`")
		}
	}
	return nil
}

// watch reads the settings at the start, and whenever the members of their shard know of other writes than before.
func (s *Service) watch(ctx context.Context) {
	rt := s.cfg.Runtime
	for len(s.cfg.View.Shards(settingKeys)) == 0 {
		if rt.Wait(ctx, s.cfg.View.Changed(), watchAgain/10); ctx.Err() != nil {
			return
		}
	}
	// A write that one member knows may not be saved yet, so a reading is sure to meet only those that two know.
	var read extent.Extent
	sure := true
	start := sync.OnceFunc(func() { close(s.started) })
	last := look{standing: Unread}
	for ctx.Err() == nil {
		if last.began = rt.Uptime(); last.err == nil {
			last.failingSince = last.began
		}
		either, both, err := s.changes(ctx)
		if err == nil && (!sure || !read.Contains(either)) {
			_, err = s.Load(ctx)
		}
		if err == nil {
			// A reading may have skipped some of them, whose loss was accepted only after the members had answered.
			read, sure = either, either.Equal(both) && len(s.settings.Load().Warnings) == 0
		}
		wait := watchEvery
		if last.err, last.took = err, rt.Uptime()-last.began; err == nil {
			last.standing = Confirmed
		} else {
			last.standing, wait = max(last.standing, Old), watchAgain
		}
		s.look.Store(new(last))
		s.looked.Notify()
		if err != nil && rt.Uptime()-last.failingSince < patience { // the members may be starting
			wait = time.Millisecond
		} else {
			start()
		}
		if err != nil {
			sched.Sleep(ctx, rt, watchAgain/10) // however many writes ask
		}
		rt.Wait(ctx, s.hurry, sched.Jitter(rt, wait))
	}
}

// changes returns what either and what both of two members know, in each shard of the settings.
func (s *Service) changes(ctx context.Context) (either, both extent.Extent, _ error) {
	unplaced := extent.Ranges{settingKeys}
	for _, rec := range s.cfg.View.Shards(settingKeys) {
		unplaced = unplaced.Subtract(extent.Ranges{rec.Keys})
		known, err := s.askTwo(ctx, rec)
		if err != nil {
			return either, both, err
		}
		either, both = extent.UnionAll(either, known[0], known[1]), both.Union(known[0].Intersect(known[1]))
	}
	if len(unplaced) > 0 {
		return either, both, errors.New("this node has not yet learnt from control which nodes store the limits")
	}
	return either, both, nil
}

// askTwo returns what the first two members that vouch know.
func (s *Service) askTwo(ctx context.Context, rec *quorum.Record) (known []extent.Extent, err error) {
	for _, n := range s.hangingLast(ranked(rec.Voters(), rec.Keys.First)) {
		asking, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
		reply, failure := changesMethod.Call(asking, s.cfg.Endpoint, s.cfg.View.Addr(n), &struct{}{})
		if cancel(); failure != nil {
			err = failure
		} else if known = append(known, reply.Clip(rec.Keys)); len(known) > quorum.Replicas/2 {
			return known, nil
		}
	}
	return nil, err
}

const lostChanges, lostSeries = "changes of limits may have been lost", "the count may lack series"

// Warnings says why Settings may not be what operators last set, or a count of a tenant's series may be short.
func (s *Service) Warnings(ctx context.Context, tenant string) (warnings []string) {
	if err := s.look.Load().err; err != nil {
		warnings = []string{fmt.Sprintf("these limits are in force on this node, but may not be the cluster's latest: %v", err)}
	} else {
		warnings = s.probe(ctx, lostChanges, query.ClusterRequest(settingMetric))
	}
	return append(warnings, s.probe(ctx, lostSeries, s.seriesRequest(tenant))...)
}

// probe describes the gaps of a request. It asks for next to no series, since gaps do not depend on what matches.
func (s *Service) probe(ctx context.Context, meaning string, req query.Request) []string {
	req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, "__probe__", "1"))
	result, err := s.cfg.Reader.Select(ctx, req)
	if err != nil {
		return []string{fmt.Sprintf("%s: %v", meaning, err)}
	}
	return describe(meaning, result.Gaps)
}

func describe(meaning string, gaps query.Gaps) (warnings []string) {
	for _, gap := range gaps.Strings() {
		warnings = append(warnings, meaning+": "+gap)
	}
	return warnings
}
