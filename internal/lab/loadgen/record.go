package loadgen

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Request is what a client saw of one write or query.
type Request struct {
	Due  time.Time     // when it should have left
	Took time.Duration // from then to the last reply, waiting and retries included
	Late time.Duration // the part of that before it left
	// First is the time from its leaving to the end of the first attempt.
	First time.Duration
	URL   string // of the first attempt
	// WaitedFor is a URL that was passed over before that, once a connection to it had timed out.
	WaitedFor string
	Rows      int // saved by a write
	// Largest says that it was the largest tenant's.
	Largest bool
	Err     error // of the first attempt; nil means served whole
}

// Refused reports whether the store answered the first attempt by asking for it to be repeated later.
func (r Request) Refused() bool {
	status, ok := errors.AsType[*StatusError](r.Err)
	return ok && (status.Code == http.StatusTooManyRequests || status.Code == http.StatusServiceUnavailable)
}

// Record collects requests. It is safe for concurrent use.
type Record struct {
	mu sync.Mutex
	// pages have pageRequests each, but for the last. To grow one long slice would stop the load, and that would be in the tails.
	pages [][]Request
}

const pageRequests = 1024

// Add records a request that has finished.
func (r *Record) Add(req Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.pages); n == 0 || len(r.pages[n-1]) == pageRequests {
		r.pages = append(r.pages, nil)
	}
	last := &r.pages[len(r.pages)-1]
	*last = append(*last, req)
}

// All returns the requests finished so far.
func (r *Record) All() []Request { return slices.Concat(r.finished()...) }

// Last returns the request that finished last, or the zero Request.
func (r *Record) Last() (last Request) {
	if pages := r.finished(); len(pages) > 0 {
		page := pages[len(pages)-1]
		last = page[len(page)-1]
	}
	return last
}

func (r *Record) finished() [][]Request {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.pages)
}

// Summary describes a set of requests.
type Summary struct {
	Requests   int     `json:"requests"`
	Failed     int     `json:"failed"`            // at the first attempt
	Refused    int     `json:"refused,omitempty"` // among those
	Rows       int64   `json:"rows,omitempty"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`
	FirstError string  `json:"first_error,omitempty"`
}

// Served returns the share of requests that were served whole at the first attempt.
func (s Summary) Served() float64 {
	if s.Requests == 0 {
		return 0
	}
	return 1 - float64(s.Failed)/float64(s.Requests)
}

// Summarize describes the finished requests that keep accepts, or all if it is nil.
func (r *Record) Summarize(keep func(Request) bool) Summary { return summarize(r.finished(), keep) }

// Summarize describes the requests that keep accepts, or all if it is nil.
func Summarize(requests []Request, keep func(Request) bool) Summary {
	return summarize([][]Request{requests}, keep)
}

func summarize(pages [][]Request, keep func(Request) bool) Summary {
	var s Summary
	var took []time.Duration
	for _, page := range pages {
		for _, req := range page {
			if keep != nil && !keep(req) {
				continue
			}
			took = append(took, req.Took)
			s.Rows += int64(req.Rows)
			if req.Refused() {
				s.Refused++
			}
			if req.Err != nil {
				if s.Failed++; s.Failed == 1 {
					s.FirstError = req.Err.Error()
				}
			}
		}
	}
	s.Requests = len(took)
	s.P50, s.P99, s.Max = Quantile(took, 0.5), Quantile(took, 0.99), Quantile(took, 1)
	return s
}

// Between describes the finished requests that were due from from until to.
func (r *Record) Between(from, to time.Time) Summary {
	return r.Summarize(func(req Request) bool { return !req.Due.Before(from) && req.Due.Before(to) })
}

// Quantile sorts durations and returns their q-quantile in milliseconds, or 0 if there are none.
func Quantile(durations []time.Duration, q float64) float64 {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return float64(durations[min(int(q*float64(len(durations))), len(durations)-1)]) / float64(time.Millisecond)
}
