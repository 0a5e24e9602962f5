package bench

import (
	"bytes"
	"fmt"
	"iter"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	// worstSpan is the length of the stretches among which the worst is reported.
	worstSpan = 10 * time.Second
	// maxFeltRatio is how far a recovery may raise a p99.
	maxFeltRatio = 1.5
)

// requests are sorted by when they were due.
type requests []loadgen.Request

func requestsOf(records ...*loadgen.Record) requests {
	var all requests
	for _, r := range records {
		all = append(all, r.All()...)
	}
	slices.SortFunc(all, func(a, b loadgen.Request) int { return a.Due.Compare(b.Due) })
	return all
}

// in describes those that were due in a window.
func (rs requests) in(w window) loadgen.Summary { return loadgen.Summarize(rs.during(w), nil) }

// during returns those that were due in some windows.
func (rs requests) during(windows ...window) (due requests) {
	at := func(t time.Time) int { return sort.Search(len(rs), func(i int) bool { return !rs[i].Due.Before(t) }) }
	for _, w := range windows {
		due = append(due, rs[at(w.from):at(w.to)]...)
	}
	return due
}

// via returns those whose first attempt went to one of some URLs.
func (rs requests) via(urls []string) requests {
	return slices.DeleteFunc(slices.Clone(rs), func(r loadgen.Request) bool { return !slices.Contains(urls, r.URL) })
}

// stretches returns those of worstSpan that begin on one of a window's seconds, or end with it.
// A shorter window is the only stretch, so that nothing dilutes it.
func (w window) stretches() iter.Seq[window] {
	span := min(worstSpan, w.to.Sub(w.from))
	return func(yield func(window) bool) {
		last := w.to.Add(-span)
		for from := w.from; from.Before(last); from = from.Add(time.Second) {
			if !yield(window{from, from.Add(span)}) {
				return
			}
		}
		yield(window{last, w.to})
	}
}

// worst returns the highest p99 and the lowest share served, over the stretches of a window.
func (rs requests) worst(w window) (p99, served float64) {
	served = 1
	for stretch := range w.stretches() {
		if s := rs.in(stretch); s.Requests > 0 {
			p99, served = max(p99, s.P99), min(served, s.Served())
		}
	}
	return p99, served
}

// traffic is what clients sent during a benchmark.
type traffic struct{ writes, queries requests }

// writesAndQueries returns both, by name.
func (t traffic) writesAndQueries() iter.Seq2[string, requests] {
	return func(yield func(string, requests) bool) { _ = yield("write", t.writes) && yield("query", t.queries) }
}

// kinds returns the requests that are judged apart, by name. The largest tenant's writes are few among
// all, so a p99 of all could hide them. Its queries are many, and could hide the others'.
func (t traffic) kinds() iter.Seq2[string, requests] {
	ofLargest := func(all requests, largest bool) requests {
		return slices.DeleteFunc(slices.Clone(all), func(r loadgen.Request) bool { return r.Largest != largest })
	}
	return func(yield func(string, requests) bool) {
		for kind, all := range t.writesAndQueries() {
			if !yield("largest_"+kind, ofLargest(all, true)) || !yield("other_"+kind, ofLargest(all, false)) {
				return
			}
		}
	}
}

// addCalm records the p99s that addFelt compares with.
func (r *Report) addCalm(t traffic, calm window) {
	for kind, rs := range t.kinds() {
		if s := rs.in(calm); s.Requests > 0 {
			r.add("calm_"+kind+"_count", float64(s.Requests))
			r.add("calm_"+kind+"_p99_ms", s.P99)
		}
	}
}

// addFelt records what clients felt in the worst ten seconds of a window.
func (r *Report) addFelt(name string, t traffic, w, calm window) {
	r.addFeltWithin(maxFeltRatio, name, t, w, calm)
}

// addFeltWithin is addFelt with another guard on the p99s.
func (r *Report) addFeltWithin(maxRatio float64, name string, t traffic, w, calm window) {
	for kind, rs := range t.kinds() {
		whole, calmP99 := rs.in(w), rs.in(calm).P99
		if whole.Requests == 0 || calmP99 == 0 {
			continue
		}
		prefix := name + "_" + kind
		p99, served := rs.worst(w)
		r.add(prefix+"_p99_ms", whole.P99)
		r.add(prefix+"_worst_p99_ms", p99)
		r.atMost(prefix+"_worst_p99_over_calm", p99/calmP99, maxRatio)
		r.atLeast(prefix+"_worst_served_share", served, minServedShare)
		if served < minServedShare {
			r.Misses[len(r.Misses)-1] += "; first failure: " + whole.FirstError
		}
	}
}

// Timeline is what clients saw in each second, as lines of CSV without a heading.
type Timeline []string

const timelineHeading = "unix_second,phase,kind,requests,failed,rows,p50_ms,p99_ms,max_ms"

// phase is a named window.
type phase struct {
	name string
	window
}

// timeline describes each second of the clock from the first phase to the last. A second has the name of the last
// phase that it touches. Seconds are the clock's own, so that the timelines of several machines line up.
func (t traffic) timeline(phases ...phase) (lines Timeline) {
	whole := window{phases[0].from.Truncate(time.Second), phases[len(phases)-1].to}
	for kind, rs := range t.kinds() {
		for from := whole.from; from.Before(whole.to); from = from.Add(time.Second) {
			second, name := window{from, from.Add(time.Second)}, ""
			for _, p := range phases {
				if p.from.Before(second.to) && p.to.After(second.from) {
					name = p.name
				}
			}
			if s := rs.in(second); s.Requests > 0 {
				lines = append(lines, fmt.Sprintf("%d,%s,%s,%d,%d,%d,%.2f,%.2f,%.2f",
					from.Unix(), name, kind, s.Requests, s.Failed, s.Rows, s.P50, s.P99, s.Max))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

// Save writes the timeline to a file.
func (t Timeline) Save(path string) error {
	text := bytes.NewBufferString(timelineHeading + "\n")
	for _, line := range t {
		fmt.Fprintln(text, line)
	}
	return os.WriteFile(path, text.Bytes(), 0o640)
}
