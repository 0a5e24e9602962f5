package control

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// clockLifetime is how long a node's clock has a vote after the node was heard.
	clockLifetime = 10 * time.Minute
	// undatedEnd, the last millisecond of the year 9999, ends a doubt that is recorded while the time is
	// unknown. A guess could end it too early, and the rows after that would be silently left out.
	undatedEnd = 253402300799999
	// undated is the draft's latest time that gives that end.
	undated = undatedEnd - int64(acceptedAhead/time.Millisecond)
)

// reading is a node's two clocks in Unix milliseconds, as of the controller's uptime at.
type reading struct {
	wall, carried int64
	unsure, at    time.Duration
}

// voter returns the node's word on the time at the uptime now.
func (r reading) voter(node quorum.Node, now time.Duration) calendar.Voter {
	v := calendar.Voter{Machine: node.Addr}
	if host, _, err := net.SplitHostPort(node.Addr); err == nil {
		v.Machine = host
	}
	if node.Machine != "" { // its nodes may each have an address, as containers do
		v.Machine = node.Zone + "/" + node.Machine
	}
	if age := now - r.at; r.wall != 0 && age < clockLifetime {
		v.Wall = r.wall + age.Milliseconds()
		if r.carried != 0 {
			v.Carried, v.Unsure = r.carried+age.Milliseconds(), r.unsure
		}
	}
	return v
}

// vote sets the cluster's time by the nodes' clocks. Control's own has no vote, since it often shares a
// machine with a node. A silent node counts against a majority while it has a seat. The caller holds t.mu.
func (t *term) vote(s *state) {
	if len(s.table) == 0 || s.Rebuilding {
		return // it is not known how many machines there are
	}
	now := t.Runtime.Uptime()
	var voters []calendar.Voter
	for _, id := range s.ids {
		v := t.presence(id).clocks.voter(s.nodes[id].Node, now)
		seated := slices.ContainsFunc(s.involving[id], func(r *quorum.Record) bool { return r.Member(id) != nil })
		if !s.nodes[id].Node.Forgotten && (seated || v.Wall != 0) {
			voters = append(voters, v)
		}
	}
	before := t.timeNews(s).Gist()
	t.clock.Vote(now, voters, s.Time)
	after := t.timeNews(s).Gist()
	if after.Disputed && !before.Disputed {
		t.Log.Warn("most machines' clocks have jumped; the time is in doubt until they return or hold steady")
	}
	if after != before {
		t.wakeBeats()
	}
}

// wakeBeats has every waiting heartbeat look for news. The caller holds t.mu.
func (t *term) wakeBeats() {
	for _, id := range slices.Sorted(maps.Keys(t.nodes)) {
		t.nodes[id].news.Notify()
	}
}

// timeNews returns what to tell a node. The caller holds t.mu.
func (t *term) timeNews(s *state) wire.TimeNews {
	return wire.TimeNews{
		Calendar: s.Calendar, Now: t.clock.Now(t.Runtime.Uptime()), Disputed: t.clock.Status() == calendar.Disputed,
		Trails: t.clock.Trails(), Unsure: t.clock.Unsure(),
	}
}

// latest returns a time that no node's has been ahead of, or undated. The caller holds t.mu.
func (t *term) latest(s *state) int64 {
	now := t.clock.Latest(t.Runtime.Uptime())
	if now == 0 || s.Rebuilding {
		return undated
	}
	return max(now, s.Latest)
}

// date puts a true end to the doubts and losses that were recorded while the time was unknown.
func (d *draft) date() {
	if d.latest == undated {
		return
	}
	for _, r := range d.table { // an edit swaps one record in place
		if !hasUndated(r) || !d.confirmed(r) {
			continue
		}
		d.edit(r, func(r *quorum.Record) {
			for i := range r.Doubts {
				if doubt := &r.Doubts[i]; doubt.Until == undatedEnd {
					doubt.Until = d.lastRowTime()
				}
			}
			for i := range r.Losses {
				loss := &r.Losses[i]
				if loss.At = min(loss.At, d.latest); loss.MaxTime == undatedEnd {
					loss.MaxTime = max(loss.MinTime, d.lastRowTime())
				}
			}
		})
	}
}

func hasUndated(r *quorum.Record) bool {
	return slices.ContainsFunc(r.Doubts, func(d quorum.Doubt) bool { return d.Until == undatedEnd }) ||
		slices.ContainsFunc(r.Losses, func(l quorum.Loss) bool { return l.MaxTime == undatedEnd || l.At == undated })
}
