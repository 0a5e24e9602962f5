package bench

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestOnlyRequestsDueInAHealArePooled(t *testing.T) {
	began := time.Unix(1000, 0)
	second := func(n int) window {
		return window{began.Add(time.Duration(n) * time.Second), began.Add(time.Duration(n+1) * time.Second)}
	}
	// Second 0 is the calm, 2 and 4 are heals, and the seconds between are far worse than either.
	var rs requests
	for n, took := range []int{2, 900, 3, 900, 10, 900} {
		for i := range 100 {
			due := second(n).from.Add(time.Duration(i) * 10 * time.Millisecond)
			rs = append(rs, loadgen.Request{Due: due, Took: time.Duration(took) * time.Millisecond, URL: []string{"stayed", "returned"}[i%2]})
		}
	}
	rs[100].Err, rs[200].Err = errors.New("while away"), errors.New("while healing")

	r := &Report{Name: "heal"}
	r.addPooled(traffic{rs, rs}, second(0), []window{second(2), second(4)}, []string{"returned"}, 150)
	var text strings.Builder
	r.Print(&text)
	for name, want := range map[string]float64{"healing_write_count": 200, "returned_query_count": 100, "query_p99_over_calm": 5} {
		got, _ := r.Get(name)
		assert.InDelta(t, want, got, 0, name)
	}
	for _, miss := range []string{"write_p99_over_calm is 5, above 2", "first of 1 failures: while healing", "rests on only 100 requests"} {
		assert.Contains(t, text.String(), miss)
	}
	assert.Regexp(t, `\nheal: write_p99_over_calm=5 .* failed=2\n$`, text.String())
}

func TestRunsArePooledInAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "runs.json")
	calm, heal := window{time.Unix(0, 0), time.Unix(1, 0)}, window{time.Unix(1, 0), time.Unix(3, 0)}
	run := func(name string, count int, took time.Duration) (*Report, error) {
		rs := requests{{Due: calm.from, Took: time.Millisecond}}
		for range count {
			rs = append(rs, loadgen.Request{Due: heal.from, Took: took})
		}
		r := &Report{Name: name}
		return r, r.addAllRuns(path, traffic{rs, rs}, calm, []window{heal})
	}
	_, err := run("kill", 5, 7*time.Millisecond)
	require.NoError(t, err)
	_, err = run("pause", 100, time.Second)
	require.ErrorContains(t, err, `the runs of "kill"`)
	r, err := run("kill", 195, 2*time.Millisecond)
	require.NoError(t, err)
	assert.Subset(t, r.Figures, []Figure{
		{"all_runs_heals", 2}, {"all_runs_heal_seconds", 2}, {"all_runs_healing_write_count", 200}, {"all_runs_query_p99_over_calm", 7},
	})
}

func TestANodeIsUsefulOnceItsOwnClientsAreServedWell(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	// The node starts at 10 s, has clients from 12 s, and is slow for them until 25 s.
	var rs requests
	for due := at(0); due.Before(at(60)); due = due.Add(10 * time.Millisecond) {
		rs = append(rs, loadgen.Request{Due: due, Took: time.Millisecond, URL: "stayed"})
		if !due.Before(at(12)) {
			rs = append(rs, loadgen.Request{Due: due, Took: time.Millisecond, URL: "returned"})
			if due.Before(at(25)) {
				rs[len(rs)-1].Took = time.Second
			}
		}
	}
	judge := func(after time.Duration) *Report {
		r := &Report{}
		r.addUseful(traffic{rs, rs}, window{at(0), at(10)}, []window{{at(10), at(13)}}, []string{"returned"}, after)
		return r
	}
	assert.Equal(t, []string{"useful_seconds is 15, above 10"}, judge(40*time.Second).Misses)
	assert.Contains(t, judge(10 * time.Second).Misses[0], "still served badly")
}
