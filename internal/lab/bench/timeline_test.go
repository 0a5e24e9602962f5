package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func second(n float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(n * float64(time.Second)))
}

// steady returns 100 requests a second for 300 seconds. Each takes a millisecond, unless edit changes it.
func steady(edit func(i int, r *loadgen.Request)) (rs requests) {
	for i := range 30_000 {
		r := loadgen.Request{Due: second(0).Add(time.Duration(i) * 10 * time.Millisecond), Took: time.Millisecond}
		edit(i, &r)
		rs = append(rs, r)
	}
	return rs
}

func TestAShortStallShowsInTheWorstTenSeconds(t *testing.T) {
	rs := steady(func(i int, r *loadgen.Request) {
		if i/100 == 200 {
			r.Took, r.Err = time.Second, errors.New("refused")
		}
	})
	whole := window{second(0), second(300)}
	require.InDelta(t, 1, rs.in(whole).P99, 0, "the whole run's p99 hides it")
	for name, w := range map[string]window{"in the middle": whole, "at the very end": {second(0.5), second(201)}} {
		p99, served := rs.worst(w)
		require.InDelta(t, 1000, p99, 0, name)
		require.InDelta(t, 0.9, served, 1e-9, name)
	}
	_, served := rs.worst(window{second(199), second(201)})
	require.InDelta(t, 0.5, served, 1e-9, "a short heal is not diluted by the calm around it")
}

func TestTheLargestTenantIsJudgedApart(t *testing.T) {
	writes := steady(func(i int, r *loadgen.Request) {
		if r.Largest = i%200 == 0; r.Largest && i >= 10_000 {
			r.Took = 50 * time.Millisecond
		}
	})
	var r Report
	r.addTimeline(traffic{writes: writes}, window{second(0), second(300)}, 100*time.Second)
	require.Equal(t, []string{"event_largest_write_worst_p99_over_calm is 50, above 1.5"}, r.Misses)
	require.Contains(t, r.Timeline, "1098,calm,largest_write,1,0,0,1.00,1.00,1.00")
	require.Contains(t, r.Timeline, "1100,event,largest_write,1,0,0,50.00,50.00,50.00")
	require.Contains(t, r.Timeline, "1100,event,other_write,99,0,0,1.00,1.00,1.00")
}

func TestAZoneCutIsJudgedByItsWorstTenSeconds(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	var sound, hurt requests
	for due := at(0); due.Before(at(200)); due = due.Add(100 * time.Millisecond) {
		req := loadgen.Request{Due: due, Took: time.Millisecond}
		sound = append(sound, req)
		if req.Largest = true; due.Equal(at(150)) { // too few for the p99 of the whole event
			req.Took, req.Err = 4*time.Millisecond, errors.New("refused")
		}
		hurt = append(hurt, req)
	}
	r := &Report{}
	r.addZoneCut(traffic{hurt, sound}, window{at(0), at(20)}, []phase{{"cut", window{at(20), at(140)}}, {"return", window{at(140), at(200)}}})
	require.Equal(t, []string{
		"event_largest_write_worst_p99_over_calm is 4, above 2.5",
		"event_largest_write_worst_served_share is 0.99, below 0.999; first failure: refused",
	}, r.Misses)
	duringCut, _ := r.Get("cut_largest_write_worst_p99_ms")
	require.InDelta(t, 1, duringCut, 0)
}
