package ingest

import "time"

// If trialRequests or fewer take longer than the window allows, either each is slow or they queue. A dip finds out which.
// For a moment only dipRequests are under way, which shortens a queue and never empties it. What a request then takes
// is on trial, since other routers may have kept the queue full. It stands if it is still the same with many more under way.

const (
	dipRequests, trialRequests = fewRequests / 2, fewRequests * 2
	// A dip ends when a request that began in it is saved, or after dipTimeout. Dips begin dipEvery apart.
	dipTimeout, dipEvery = 2 * replicateTimeout, 15 * time.Second
	// Two times are the same if they differ by less than one part in steadyParts.
	steadyParts = 16
)

func isSame(took, as time.Duration) bool { return (took - as).Abs() < as/steadyParts }

// dip is the last one of a window.
type dip struct {
	// ends and next are uptimes, and wanted is the one until which a refusal calls for a dip.
	ends, next, wanted time.Duration
	// took is the time that is on trial, or 0.
	took time.Duration
}

func (d *dip) isOn(now time.Duration) bool { return now < d.ends }

// noteRefusal takes in a request that found no room.
func (d *dip) noteRefusal(now time.Duration) { d.wanted = now + maxWait }

// begin starts a dip, unless the last was too recent. While no request is refused, one could only make them wait too long.
func (d *dip) begin(now time.Duration) {
	if now >= d.next && now < d.wanted {
		d.ends, d.next = now+dipTimeout, now+dipEvery
	}
}

// observe takes in a saved request and how many are left under way. It reports whether that ends a trial in success.
func (d *dip) observe(t *ticket, took time.Duration, underWay int) (unqueued bool) {
	switch {
	case t.dipped:
		d.ends, d.took = 0, took
	case !isSame(took, d.took):
		d.took = 0
	case underWay >= trialRequests:
		d.took, unqueued = 0, true
	}
	return unqueued
}
