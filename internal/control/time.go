package control

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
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

// TimeNews is what an Update says of the time.
type TimeNews struct {
	Calendar calendar.Calendar
	// Now is the cluster's time in Unix milliseconds, or 0 if control does not know it yet.
	Now int64
	// Disputed says that most machines' clocks have jumped, and control does not believe them yet.
	Disputed bool
	// Trails is how far Now may be behind most machines' clocks.
	Trails time.Duration `cbor:",omitempty"`
	// Held is how long control had had the call, at least, when it read Now.
	Held time.Duration `cbor:",omitempty"`
	// Asked is the node's uptime when it made the call, or 0. It is not sent.
	Asked time.Duration `cbor:"-"`
}

// TimeGist is the part of TimeNews whose change ends a heartbeat's wait.
type TimeGist struct {
	_                  struct{} `cbor:",toarray"`
	Horizon, PurgeLine extent.Day
	Notice             calendar.Notice
	Known, Disputed    bool
}

// Gist returns the news without what changes all the time.
func (n TimeNews) Gist() TimeGist {
	c := n.Calendar
	return TimeGist{Horizon: c.Horizon, PurgeLine: c.PurgeLine, Notice: c.Notice, Known: n.Now != 0, Disputed: n.Disputed}
}

// TimeReport is what a Heartbeat says of the time.
type TimeReport struct {
	// Carried is the cluster's time as the node's monotonic clock has kept it, or 0.
	Carried int64
	// Told is the gist of the last news that the node took.
	Told TimeGist
	// Stored is the notice that the node would remember after a restart.
	Stored calendar.Notice
	// Purged is the first day that its store has not purged.
	Purged extent.Day
	// Oldest is the first day, from the purge line on, of which it has anything.
	Oldest *extent.Day
}

// reading is a node's two clocks in Unix milliseconds, as of the controller's uptime at.
type reading struct {
	wall, carried int64
	at            time.Duration
}

// voter returns the node's word on the time at the uptime now.
func (r reading) voter(node quorum.Node, now time.Duration) calendar.Voter {
	v := calendar.Voter{Machine: node.Addr}
	if host, _, err := net.SplitHostPort(node.Addr); err == nil {
		v.Machine = host
	}
	if age := now - r.at; r.wall != 0 && age < clockLifetime {
		v.Wall = r.wall + age.Milliseconds()
		if r.carried != 0 {
			v.Carried = r.carried + age.Milliseconds()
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
func (t *term) timeNews(s *state) TimeNews {
	return TimeNews{
		Calendar: s.Calendar, Now: t.clock.Now(t.Runtime.Uptime()), Disputed: t.clock.Status() == calendar.Disputed,
		Trails: t.clock.Trails(),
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
