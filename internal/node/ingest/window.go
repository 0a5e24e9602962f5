package ingest

import (
	"container/list"
	"math"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/latency"
)

const (
	// windowTime is how much work a router keeps under way. It is well below replicateTimeout,
	// at which links stop and repair adds to the load.
	windowTime = time.Second
	// Where even the quickest request takes long, it keeps quickestFactor times that much, up to maxWindowTime.
	quickestFactor = 2
	maxWindowTime  = 2 * time.Second
	// Where a request takes about that long with no other under way, it keeps a quarter more, but at most half of
	// what is left until links stop. While requests take no longer than alone, it grows by unqueuedGrowth with each round trip.
	unqueuedGrowth = 1.5
	// slowWrite is the usual time for a request above which the cluster counts as overloaded.
	slowWrite = 500 * time.Millisecond
	// burstRows more may be under way while it is not, so that a burst after a calm need not wait.
	burstRows = 32 << 10
	// requestRows is what a request costs apart from its rows, in rows.
	requestRows = 32
	// fewRequests under way are no queue, however slow they are, as while many shards move.
	fewRequests = 24
	// narrowRequests are under way while the window is narrowed.
	narrowRequests = 4
	// stuckAfter is the age at which a request that a later one has overtaken no longer takes room.
	stuckAfter = 2 * windowTime
)

// window bounds the work that a router has under way to what it saved in the last windowTime. By Little's law
// requests then take about that long, whatever the cluster's capacity. It grows with each success, so after a
// start or an outage the load doubles with each round trip, and never arrives all at once.
type window struct {
	// toSave counts only successes. Slow failures speak of faults, not of load.
	toSave latency.Estimate
	// quickest is what a request takes without a queue. Any success may lower it, but only one that began among few raises it.
	quickest time.Duration
	// alone is what a request takes that begins with none under way, or that a dip has shown not to queue. It is less if any since has.
	alone time.Duration
	dip   dip
	saved float64       // cost, fading with a time constant of windowTime
	faded time.Duration // the uptime for which saved holds
	// tickets are the counted ones, oldest first, and pending is their cost.
	tickets list.List
	pending int
	// byTenant counts the requests under way, stuck ones too. No entry is 0.
	byTenant map[string]int
	// newestSaved is the uptime at which the latest request to be saved began.
	newestSaved time.Duration
	// ceiling is the cost under way with which that request would have taken the longest. Requests that share
	// a call end together, and saved then overstates the rate: alone, it would grow the window until links stop.
	ceiling float64
	// carried is the most cost under way with which a request has lately taken no longer than alone, and carriedAt when that was saved.
	carried   int
	carriedAt time.Duration
	// narrowed says that reads, which no other node can serve, wait for a start to replay its log. Each step of that would queue behind a whole window.
	narrowed atomic.Bool
	// contended says that several tenants share a fleet that is short of CPU.
	contended atomic.Bool
	curbs     curbs
}

func (t *ticket) cost() int { return t.rows + requestRows }

func (w *window) isSlow() bool { return w.toSave.Usual() > slowWrite }

// unqueued is what a request is thought to take with no other under way.
func (w *window) unqueued() time.Duration { return max(w.alone, w.dip.took) }

// longest is the most time that the window lets a request take.
func (w *window) longest() time.Duration {
	unqueued := min(w.unqueued(), replicateTimeout)
	return max(unqueued+min(unqueued/4, (replicateTimeout-unqueued)/2), maxWindowTime)
}

// stretch is how many windowTimes of work may be under way. With just one, requests
// that take longer than that for a slow disk or peer would shrink the window without end.
func (w *window) stretch() float64 {
	if w.toSave.Usual() > w.longest() {
		return 1 // whatever the cause, any more would stop links
	}
	return float64(min(max(quickestFactor*w.quickest, windowTime), w.longest())) / float64(windowTime)
}

// proven is the size that requests which did not queue have earned. Such a request says nothing of the cluster's
// capacity but that it has not been reached, however long the request took.
func (w *window) proven(now time.Duration) float64 {
	if now-w.carriedAt > 2*w.unqueued() { // one that waits for a link's last call takes twice as long
		return 0
	}
	return unqueuedGrowth * float64(w.carried)
}

// hasRoom reports whether a request of a tenant may begin.
func (w *window) hasRoom(tenant string, now time.Duration) bool {
	w.age(now)
	if w.narrowed.Load() {
		return w.tickets.Len() < narrowRequests
	}
	size := w.saved * w.stretch()
	if w.isSlow() {
		size = max(min(size, w.ceiling), w.proven(now))
	} else {
		size += burstRows
	}
	switch usual := w.toSave.Usual(); {
	case w.dip.isOn(now):
		if w.tickets.Len() < dipRequests {
			return true
		}
	case float64(w.pending) < size || w.tickets.Len() < fewRequests:
		return true
	case w.tickets.Len() <= trialRequests && usual > w.longest() && w.quickest < replicateTimeout:
		w.dip.begin(now)
	}
	// A few tenants that fill the window do not hold up the others.
	return w.byTenant[tenant] == 0 && len(w.byTenant) < fewRequests
}

// isCurbed reports whether a tenant must wait for its own requests, whatever room there is.
func (w *window) isCurbed(tenant string, now time.Duration) bool {
	w.age(now)
	return w.curbs.holdBack(tenant, w.byTenant[tenant], now)
}

// age fades what was saved, and stops counting the requests that are stuck, so
// that those for a shard which is down do not keep out the rest.
func (w *window) age(now time.Duration) {
	if now > w.faded {
		w.saved *= math.Exp(-float64(now-w.faded) / float64(windowTime))
		w.faded = now
	}
	for w.tickets.Len() > 0 {
		oldest := w.tickets.Front().Value.(*ticket)
		if oldest.began >= w.newestSaved || now-oldest.began < stuckAfter {
			return
		}
		w.uncount(oldest)
		if oldest.state = stuck; w.contended.Load() {
			w.curbs.noteStuck(oldest.tenant, w.byTenant[oldest.tenant], now)
		}
	}
}

func (w *window) add(t *ticket, now time.Duration) {
	t.alone, t.amongFew = w.tickets.Len() == 0, w.tickets.Len() < fewRequests
	if w.tickets.Len() == 1 {
		first := w.tickets.Front().Value.(*ticket)
		first.alone = first.alone && now-first.began > replicateHold // or the two may share a call
	}
	t.dipped = w.dip.isOn(now) && w.tickets.Len() < dipRequests
	t.state, t.began, t.place = counted, now, w.tickets.PushBack(t)
	w.pending += t.cost()
	t.behind = w.pending
	w.byTenant[t.tenant]++
}

func (w *window) resize(t *ticket, rows int) {
	if t.state == counted {
		w.pending += rows - t.rows
	}
	t.rows = rows
}

func (w *window) uncount(t *ticket) {
	w.tickets.Remove(t.place)
	w.pending -= t.cost()
}

func (w *window) remove(t *ticket, now time.Duration, saved bool) {
	wasStuck := t.state == stuck
	if t.state == counted {
		w.uncount(t)
	}
	t.state = left
	if w.byTenant[t.tenant]--; w.byTenant[t.tenant] == 0 {
		delete(w.byTenant, t.tenant)
	}
	if saved {
		w.age(now)
		w.saved += float64(t.cost())
		took := now - t.began
		if !wasStuck && took < replicateTimeout || !w.contended.Load() {
			w.curbs.loosen(t.tenant)
		}
		if w.dip.observe(t, took, w.tickets.Len()) || t.alone || took < w.alone {
			w.alone = took
		}
		if isSame(took, w.unqueued()) && unqueuedGrowth*float64(t.behind) >= w.proven(now) {
			w.carried, w.carriedAt = t.behind, now
		}
		if t.began >= w.newestSaved {
			w.newestSaved, w.ceiling = t.began, float64(t.behind)*float64(w.longest())/float64(max(took, 1))
		}
		w.toSave.Observe(took, latency.Short)
		if t.amongFew || took < w.quickest {
			w.quickest = min(took, (w.quickest+took)/2)
		}
	}
}
