package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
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
	// A write waits for a look if none has succeeded for leaseFor, and asks for one after renewAfter.
	leaseFor, renewAfter = 5 * time.Second, 3 * time.Second
	// firstReadTimeout ends a reading that hangs. Each that runs out gives the next four times as long.
	firstReadTimeout = time.Minute
)

// Standing is how far a node can rely on its Settings.
type Standing uint8

const (
	// Confirmed settings were the cluster's at the last look for changes.
	Confirmed Standing = iota
	// Old ones were so earlier.
	Old
	// Unread ones may lack anything that operators have set, so the node takes no write.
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

// looks is those of one task, which hurry asks for another.
type looks struct {
	last  atomic.Pointer[look]
	hurry sched.Signal
}

func (s *Service) note(l *looks, last look) {
	if last.err == nil {
		s.leased.Store(&last.began)
		s.started.Store(true)
	}
	l.last.Store(&last)
	s.looked.Notify()
}

// serves reports whether the last look confirms the settings for a write that came at some time, or else whether another is worth no wait.
func (l *looks) serves(asked time.Duration) (confirmed, hopeless bool) {
	last := l.last.Load()
	// The nodes may be back since the last look. Another is worth the wait, unless it would hang.
	return last.err == nil && asked-last.began < confirmedFor,
		last.err != nil && asked-last.failingSince > patience && (last.began >= asked || last.took > callTimeout/2)
}

// Standing returns that of the Settings.
func (s *Service) Standing() Standing {
	return min(s.read.last.Load().standing, s.consulted.last.Load().standing)
}

// Confirm reports whether the Settings are the cluster's, as of a moment ago. It waits out a brief failure, and not a lasting one.
func (s *Service) Confirm(ctx context.Context) bool {
	rt := s.cfg.Runtime
	asked, confirmed := rt.Uptime(), false
	ctx, cancel := rt.WithTimeout(ctx, patience)
	defer cancel()
	_ = s.looked.Until(ctx, rt, func() bool { // running out of time confirms nothing
		read, unreadable := s.read.serves(asked)
		vouched, unvouched := s.consulted.serves(asked)
		if confirmed = read || vouched; confirmed {
			return true
		}
		if !unreadable {
			s.read.hurry.Notify()
		}
		if !unvouched && s.read.last.Load().err != nil {
			s.consulted.hurry.Notify()
		}
		return unreadable && unvouched
	})
	return confirmed
}

// AwaitStart holds a write for a moment if the node has just started, and has yet to read the settings, or may have missed a change.
func (s *Service) AwaitStart(ctx context.Context) {
	rt := s.cfg.Runtime
	ready := func() bool { return s.started.Load() && s.Standing() != Unread }
	if ready() {
		s.awaitLease(ctx)
		return
	} else if len(s.Members(rows.ClusterTenant)) == 0 { // the write is about to be refused
		return
	}
	s.read.hurry.Notify() // the members may be back
	ctx, cancel := rt.WithTimeout(ctx, patience)
	defer cancel()
	_ = s.looked.Until(ctx, rt, ready) // the caller goes by the standing
}

// awaitLease has a node that was paused or idle look again. A look that fails or is slow holds writes up for one callTimeout in all.
func (s *Service) awaitLease(ctx context.Context) {
	rt, leased := s.cfg.Runtime, s.leased.Load()
	if leased == nil {
		return
	}
	now := rt.Uptime()
	age := now - *leased
	if age < renewAfter {
		return
	}
	if s.read.last.Load().err == nil { // or it looks every second anyway
		s.read.hurry.Notify()
	}
	if age < leaseFor {
		return
	}
	if time.Duration(s.lapsed.Load()) < *leased+leaseFor {
		s.lapsed.Store(int64(now))
	}
	if left := time.Duration(s.lapsed.Load()) + callTimeout - now; left > 0 {
		ctx, cancel := rt.WithTimeout(ctx, left)
		defer cancel()
		_ = s.looked.Until(ctx, rt, func() bool { return now-*s.leased.Load() < leaseFor })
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
	return restoreMayHideChanges(rec)
}

func restoreMayHideChanges(rec *quorum.Record) error {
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
	last, timeout := look{standing: Unread}, firstReadTimeout
	for ctx.Err() == nil {
		if last.began = rt.Uptime(); last.err == nil {
			last.failingSince = last.began
		}
		r := s.replica.Load()
		known, err := s.changes(ctx)
		if err == nil && (!r.own || !r.covered.Contains(known.either) || !known.either.Contains(r.seen) || len(s.Settings().Warnings) > 0) {
			reading, cancel := rt.WithTimeout(ctx, timeout)
			if err = s.readRows(reading, r, known, true); reading.Err() != nil {
				timeout *= 4
			} else if err == nil {
				timeout = firstReadTimeout
			}
			cancel()
		}
		wait := watchEvery
		if last.err, last.took = err, rt.Uptime()-last.began; err == nil {
			last.standing = Confirmed
		} else {
			last.standing, wait = max(last.standing, Old), watchAgain
		}
		if err != nil && rt.Uptime()-last.failingSince < patience { // the members may be starting
			wait = time.Millisecond
		} else {
			s.started.Store(true)
		}
		if s.note(&s.read, last); err != nil {
			s.consulted.hurry.Notify()
			sched.Sleep(ctx, rt, watchAgain/10) // however many writes ask
		}
		rt.Wait(ctx, s.read.hurry, sched.Jitter(rt, wait))
	}
}

// writes is what either and what both of two members know, in each shard of the settings.
type writes struct{ either, both extent.Extent }

func (s *Service) changes(ctx context.Context) (all writes, _ error) {
	unplaced := extent.Ranges{settingKeys}
	for _, rec := range s.cfg.View.Shards(settingKeys) {
		unplaced = unplaced.Subtract(extent.Ranges{rec.Keys})
		known, err := s.askTwo(ctx, rec)
		if err != nil {
			return writes{}, err
		}
		all = writes{extent.UnionAll(all.either, known[0], known[1]), all.both.Union(known[0].Intersect(known[1]))}
	}
	if len(unplaced) > 0 {
		return writes{}, errors.New("this node has not yet learnt from control which nodes store the limits")
	}
	return all, nil
}

// askTwo returns what the first two members that vouch know. One that has gone is left if the rest could make two.
func (s *Service) askTwo(ctx context.Context, rec *quorum.Record) (known []extent.Extent, err error) {
	members := s.hangingLast(ranked(rec.Voters(), rec.Keys.First))
	for i, n := range members {
		asking, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
		hasSpare := len(known)+len(members[i+1:]) > quorum.Replicas/2
		asking, leave := s.cfg.Endpoint.UnlessGone(asking, n, func() bool { return hasSpare })
		reply, failure := changesMethod.Call(asking, s.cfg.Endpoint, s.cfg.View.Addr(n), &struct{}{})
		leave()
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
	if err := s.read.last.Load().err; err != nil {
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
