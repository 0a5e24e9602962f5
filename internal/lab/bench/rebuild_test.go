package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAnETAIsJudgedFromAFifthOfTheWayOn(t *testing.T) {
	const seconds = 100
	began := time.Unix(1000, 0)
	judge := func(eta func(left float64) float64) *Report {
		trace := newRebuildTrace(adminapi.NodeStatus{}, adminapi.Status{})
		for i := range seconds + 1 {
			trace.note(adminapi.Status{Progress: adminapi.Progress{ETASeconds: eta(float64(seconds - i))}}, began.Add(time.Duration(i)*time.Second))
		}
		r := &Report{}
		r.addETA(trace, began, seconds)
		return r
	}
	assert.Empty(t, judge(func(left float64) float64 {
		if left > 80 {
			return 0
		}
		return left + 2
	}).Misses)
	assert.Equal(t, []string{"eta_worst_error is 0.975, above 0.3"}, judge(func(float64) float64 { return 2 }).Misses)
	assert.Equal(t, []string{"eta_worst_error is 1, above 0.3"}, judge(func(float64) float64 { return 0 }).Misses)
}

func TestAnIdleNeighbourCountsAmongTheReceivers(t *testing.T) {
	nodes := []adminapi.NodeStatus{{ID: "lost", Zone: "c"}, {ID: "source", Zone: "a"}, {ID: "idle", Zone: "c"}, {ID: "busy", Zone: "c"}}
	trace := newRebuildTrace(nodes[0], adminapi.Status{Nodes: nodes})
	nodes[2].RepairBytesIn, nodes[3].RepairBytesIn = 10, 90
	trace.note(adminapi.Status{Nodes: nodes}, time.Time{})
	r := &Report{}
	r.addShares(trace)
	assert.Equal(t, []Figure{
		{"idlest_receiver_over_mean", 0.2}, {"busiest_receiver_over_mean", 1.8}, {"share_of_receivers_under_half_the_mean", 0.5},
	}, r.Figures)
}

func TestTwoRebuildsGiveAStartAndASpeed(t *testing.T) {
	rebuild := func(mb, seconds float64) *Report {
		return &Report{Figures: []Figure{{"lost_mb", mb}, {"heal_seconds", seconds}, {"roofline_disk_speeds", 6}}}
	}
	r := rebuild(300, 67)
	r.addFit(rebuild(100, 27), megabyte)
	assert.Empty(t, r.Misses)
	assert.Subset(t, r.Figures, []Figure{{"fit_start_seconds", 7}, {"fit_disk_speeds", 5}, {"smaller_heal_seconds", 27}})

	for seconds, miss := range map[float64]string{70: "no line fits", 66: "faster than the disks"} {
		r := rebuild(300, 67)
		r.addFit(rebuild(100, seconds), megabyte)
		assert.Contains(t, r.Misses[0], miss)
	}
}
