package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// rebuildTrace follows who fetches how much to replace a node's disk. It shows whether the time goes in
// noticing, in copying, or in waiting for the last receiver.
type rebuildTrace struct {
	lost adminapi.NodeStatus
	// earlier has each node's count of fetched bytes before the loss, and fetched what it has added since.
	earlier, fetched map[quorum.NodeID]int64
	totals           []fetchedAt
	// neighbours are the other nodes of the lost one's zone.
	neighbours []quorum.NodeID
	// awaited has the first reasons of each status that had any.
	awaited []string
}

type fetchedAt struct {
	at    time.Time
	bytes int64
	eta   float64 // seconds that the status said were left, or 0 if it did not say
}

func newRebuildTrace(lost adminapi.NodeStatus, before adminapi.Status) *rebuildTrace {
	t := &rebuildTrace{lost: lost, earlier: map[quorum.NodeID]int64{}, fetched: map[quorum.NodeID]int64{}}
	for _, n := range before.Nodes {
		t.earlier[n.ID] = n.RepairBytesIn
		if n.Zone == lost.Zone && n.ID != lost.ID {
			t.neighbours = append(t.neighbours, n.ID)
		}
	}
	delete(t.earlier, lost.ID) // its count begins again
	return t
}

// hasBegun reports whether a status shows other nodes copying the lost one's rows.
func (t *rebuildTrace) hasBegun(status adminapi.Status) bool {
	return status.Progress.BytesLeft > t.lost.Bytes/10
}

// note takes in a status from after the loss.
func (t *rebuildTrace) note(status adminapi.Status, at time.Time) {
	var total int64
	for _, n := range status.Nodes {
		t.fetched[n.ID] = max(t.fetched[n.ID], n.RepairBytesIn-t.earlier[n.ID])
		total += t.fetched[n.ID]
	}
	if len(status.Reasons) > 0 {
		t.awaited = append(t.awaited, strings.Join(status.Reasons[:min(len(status.Reasons), 2)], "; "))
	}
	t.totals = append(t.totals, fetchedAt{at, total, cmp.Or(status.Progress.ThreeCopiesETASeconds, status.Progress.ETASeconds)})
}

// lostBytes returns the size of the lost node's parts, or what was fetched if that is clearly less.
// Parts still have the rows that a node has handed over until they are trimmed, and nobody rebuilds those.
func (t *rebuildTrace) lostBytes() int64 {
	if n := len(t.totals); n > 0 && t.totals[n-1].bytes < t.lost.Bytes*95/100 {
		return t.totals[n-1].bytes
	}
	return t.lost.Bytes
}

// course says, for about twenty moments, how much had been fetched and how long the status expected the rest to take.
func (t *rebuildTrace) course(began time.Time) string {
	const moments = 20
	var text strings.Builder
	for seen := range slices.Chunk(t.totals, len(t.totals)/moments+1) {
		fmt.Fprintf(&text, " %.0f:%.0f:%.0f", seen[0].at.Sub(began).Seconds(), 100*float64(seen[0].bytes)/float64(t.lost.Bytes), seen[0].eta)
	}
	return fmt.Sprintf("second:percent fetched:ETA%s; the last statuses awaited %q; %s", &text, t.awaited[max(0, len(t.awaited)-4):], t.shares())
}

// addRebuild records a trace of a rebuild that began at some time and took some seconds.
func (r *Report) addRebuild(t *rebuildTrace, began time.Time, seconds float64) {
	// A node that fetched under a tenth of an even share was only mending live writes.
	least := t.lost.Bytes / int64(10*len(t.fetched))
	var total, most, receivers int64
	for _, bytes := range t.fetched {
		if total, most = total+bytes, max(most, bytes); bytes > least {
			receivers++
		}
	}
	r.add("lost_mb", float64(t.lostBytes())/megabyte)
	r.add("fetched_mb", float64(total)/megabyte)
	r.add("receivers", float64(receivers))
	r.add("busiest_receiver_mb", float64(most)/megabyte)
	r.addShares(t)
	for _, mark := range []struct {
		name    string
		percent int64
	}{{"seconds_to_5_percent", 5}, {"seconds_to_50_percent", 50}, {"seconds_to_95_percent", 95}} {
		for _, seen := range t.totals {
			if seen.bytes*100 >= total*mark.percent {
				r.add(mark.name, seen.at.Sub(began).Seconds())
				break
			}
		}
	}
	r.add("heal_seconds", seconds)
	r.addETA(t, began, seconds)
}

// addShares records how evenly the lost node's neighbours shared the work.
func (r *Report) addShares(t *rebuildTrace) {
	if len(t.neighbours) == 0 {
		return
	}
	var fetched []float64
	for _, id := range t.neighbours {
		fetched = append(fetched, float64(t.fetched[id]))
	}
	slices.Sort(fetched)
	mean := sum(fetched) / float64(len(fetched))
	underHalf, _ := slices.BinarySearch(fetched, mean/2)
	r.add("idlest_receiver_over_mean", fetched[0]/mean)
	r.add("busiest_receiver_over_mean", fetched[len(fetched)-1]/mean)
	r.add("share_of_receivers_under_half_the_mean", float64(underHalf)/float64(len(fetched)))
}

// shares gives each neighbour's bytes, as a multiple of an even share of the lost ones.
func (t *rebuildTrace) shares() string {
	var text strings.Builder
	for _, id := range t.neighbours {
		fmt.Fprintf(&text, " %s:%.2f", id, float64(t.fetched[id])*float64(len(t.neighbours))/float64(t.lostBytes()))
	}
	return "each receiver's bytes over an even share:" + text.String()
}

// addETA records how far the statuses' estimates were from the time that was really left, from a fifth of the way on.
// An error is a share of that time, or near the end of a tenth of the whole. A status without an estimate has said 0.
func (r *Report) addETA(t *rebuildTrace, began time.Time, seconds float64) {
	const maxError = 0.3
	var errs []float64
	var absent float64
	for _, seen := range t.totals[:max(0, len(t.totals)-1)] { // the last has three copies
		if left := seconds - seen.at.Sub(began).Seconds(); left <= seconds*4/5 {
			if errs = append(errs, math.Abs(seen.eta-left)/max(left, seconds/10)); seen.eta == 0 {
				absent++
			}
		}
	}
	if len(errs) > 0 {
		slices.Sort(errs)
		r.add("eta_median_error", errs[len(errs)/2])
		r.atMost("eta_worst_error", errs[len(errs)-1], maxError)
		r.add("eta_absent_share", absent/float64(len(errs)))
	}
}

// addFit fits time = start + bytes ÷ speed through the report's own rebuild and a smaller one, whose raw figures it adds.
func (r *Report) addFit(smaller *Report, diskRate int64) {
	point := func(of *Report) (bytes, seconds float64) {
		mb, _ := of.Get("lost_mb")
		seconds, _ = of.Get("heal_seconds")
		return mb * megabyte, seconds
	}
	bytes, seconds := point(r)
	fewerBytes, fewerSeconds := point(smaller)
	r.add("smaller_lost_mb", fewerBytes/megabyte)
	r.add("smaller_heal_seconds", fewerSeconds)
	if bytes <= fewerBytes || seconds <= fewerSeconds {
		r.Misses = append(r.Misses, "no line fits, since the larger disk took no longer: use a larger size")
		return
	}
	rate := (bytes - fewerBytes) / (seconds - fewerSeconds)
	start, speeds := seconds-bytes/rate, rate/float64(diskRate)
	r.add("fit_start_seconds", start)
	r.add("fit_disk_speeds", speeds)
	r.add("fit_minutes_for_5_tb", (max(0, start)+fullDiskBytes/(speeds*fullDiskRate))/time.Minute.Seconds())
	if roofline, _ := r.Get("roofline_disk_speeds"); speeds > roofline/rebuildShare { // which is all that the disks can write
		r.Misses = append(r.Misses, "the fit is faster than the disks, so the two runs differ in more than size")
	}
}
