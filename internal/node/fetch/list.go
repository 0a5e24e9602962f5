package fetch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// listEvery is how often the wanters are asked while anything is wanted, and so how long a want outlives its reason.
	listEvery = time.Second
	// restPerWant is the least pause after a listing, for each want in it. A long list is dear to make, and lasts long.
	restPerWant = 25 * time.Microsecond
	// minFreePercent is the share of the disk that bulk copying leaves free.
	minFreePercent = 5
)

// cell names a want from one listing to the next.
type cell struct {
	day  extent.Day
	keys extent.Range
}

func (w *Want) keepsFloor() bool { return w.Urgency == Bulk || w.Floored }

func (w *Want) cell() cell { return cell{w.Day, w.Within} }

// keepListing asks the wanters whenever their answer may have changed. Copying goes on meanwhile.
func (f *Fetcher) keepListing(ctx context.Context) {
	surveying, surveyEnds := true, f.rt.Uptime()+firstSurveyTime
	for ctx.Err() == nil {
		surveying = surveying && f.rt.Uptime() < surveyEnds && !f.surveyed()
		// A peer may hold a write that this node has sent and not yet committed.
		if err := f.store.Sync(ctx); err != nil {
			sched.Sleep(ctx, f.rt, maxRetry)
		}
		wants := f.wanted(ctx)
		f.mu.Lock()
		f.queue.setWants(wants)
		f.queue.mayLack = surveying || len(wants) > 0 && wants[0].Urgency != Bulk
		f.mu.Unlock()
		f.changed.Notify()
		if len(wants) == 0 {
			wait := sched.Forever
			if surveying {
				wait = firstSurveyPoll
			}
			f.rt.Wait(ctx, f.work, wait)
			continue
		}
		if slices.ContainsFunc(wants, (*Want).keepsFloor) {
			stats := f.store.Stats()
			f.mu.Lock()
			f.queue.bulkFloor = stats.PartsTotalBytes / 100 * minFreePercent
			f.mu.Unlock()
			f.roomForBulk.Store(stats.FreeBytes >= stats.TotalBytes/100*minFreePercent)
			f.changed.Notify()
		}
		rest := min(time.Duration(len(wants))*restPerWant, listEvery)
		sched.Sleep(ctx, f.rt, rest)
		f.rt.Wait(ctx, f.work, listEvery-rest)
	}
}

// wanted returns all wants, the most urgent first. Those of one day stay together, since they can share its entry in
// an edit of the index. Otherwise the order is random, which spreads the work over many sources and starves no cell.
// But the newest day leads: its rows may have to be flushed or sifted, which should not begin when all else is done.
func (f *Fetcher) wanted(ctx context.Context) (wants []*Want) {
	for _, w := range f.wanters {
		more := w.Wants(ctx)
		for i := range more {
			wants = append(wants, &more[i])
		}
	}
	dayRank := map[extent.Day]uint64{}
	for i, w := range wants {
		if _, ok := dayRank[w.Day]; !ok {
			dayRank[w.Day] = f.rt.Uint64()
		}
		j := f.rt.Uint64() % uint64(i+1)
		wants[i], wants[j] = wants[j], wants[i]
	}
	if len(wants) > 0 {
		dayRank[slices.MaxFunc(wants, func(a, b *Want) int { return cmp.Compare(a.Day, b.Day) }).Day] = 0
	}
	slices.SortFunc(wants, func(a, b *Want) int {
		if order := byUrgency(a, b); order != 0 || a.Day == b.Day {
			return order
		}
		return cmp.Compare(dayRank[a.Day], dayRank[b.Day])
	})
	return wants
}

// byUrgency orders wants as they must be served.
func byUrgency(a, b *Want) int {
	if a.Urgency == Bulk && b.Urgency == Bulk {
		return cmp.Compare(a.Day, b.Day)
	}
	return cmp.Compare(a.Urgency, b.Urgency)
}

// hurry brings the batches of a Bulk cycle to a quick end, because its rows have become urgent and cannot be asked for again until then.
// Beside a repair, either disk would serve them last. A source that no longer holds the rows may be sending the last copy, and goes on.
func (q *queue) hurry(c *cycle, holders []quorum.NodeID) {
	for _, b := range q.batches {
		if slices.ContainsFunc(b.jobs, func(j job) bool { return j.cycle == c }) {
			if b.hurried.Store(true); b.state != committing && slices.Contains(holders, b.node) {
				b.stop()
			}
		}
	}
}

// setWants replaces the waiting wants, and drops the waiting jobs of any that are no longer listed.
// Their batches go on: if the holders have just lost the rows, what is on its way is the last copy.
func (q *queue) setWants(wants []*Want) {
	unlisted := make(map[cell]*cycle, len(q.cycles))
	for _, c := range slices.Backward(q.cycles) { // of a cell's two, the Bulk one is withdrawn already
		unlisted[c.want.cell()] = c
	}
	q.waiting = make([]*Want, 0, len(wants))
	for _, w := range wants {
		switch c := unlisted[w.cell()]; {
		case c == nil:
			q.waiting = append(q.waiting, w)
		case !w.Extent.Overlaps(c.want.Extent):
			if c.want.Urgency == Bulk && w.Urgency != Bulk { // a write that a new member has missed does not wait for its older rows
				q.waiting = append(q.waiting, w)
			}
		case (w.Urgency == Bulk) == (c.want.Urgency == Bulk):
			c.want.Urgency = w.Urgency
			if slices.ContainsFunc(w.Holders, func(h quorum.NodeID) bool { return !slices.Contains(c.want.Holders, h) }) {
				c.outdated, c.jobs = true, nil
			}
			delete(unlisted, w.cell())
		case w.Urgency != Bulk:
			q.hurry(c, w.Holders)
		}
	}
	for _, c := range q.cycles {
		if unlisted[c.want.cell()] == c {
			c.withdrawn, c.jobs = true, nil
		}
	}
	q.sortCycles()
}
