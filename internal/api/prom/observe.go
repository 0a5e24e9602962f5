package prom

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

const (
	// DefaultSlowAfter is the default of Config.SlowAfter.
	DefaultSlowAfter = 5 * time.Second
	// slowLinesPerSecond keeps an overload, in which every query is slow, from filling the log.
	slowLinesPerSecond = 10
	// maxLoggedRunes is how much of a slow query's text is logged.
	maxLoggedRunes = 2000
)

// observer counts and times requests, and logs the slow ones.
type observer struct {
	requests  *prometheus.CounterVec
	duration  *prometheus.HistogramVec
	log       *slog.Logger
	slowAfter time.Duration
	slowLines *rate.Limiter
}

func newObserver(cfg Config) *observer {
	factory := promauto.With(cfg.Metrics)
	o := &observer{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "stemma_http_read_requests_total", Help: "Queries, look-ups and exports, by the status of the reply.",
		}, []string{"call", "code"}),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "stemma_http_read_duration_seconds", Help: "Time from a read's headers to the end of its reply.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2.5, 13),
		}, []string{"call"}),
		log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), slowAfter: cmp.Or(cfg.SlowAfter, DefaultSlowAfter),
		slowLines: rate.NewLimiter(slowLinesPerSecond, slowLinesPerSecond),
	}
	// An alert sees a counter's first step only if it has seen the zero before it.
	for _, call := range []string{"query", "query_range"} {
		o.requests.WithLabelValues(call, strconv.Itoa(http.StatusServiceUnavailable))
		o.duration.WithLabelValues(call)
	}
	return o
}

// observe notes a request that began at the given time, and has just ended with err.
func (o *observer) observe(call string, r *http.Request, began time.Time, err error) {
	took := time.Since(began)
	o.requests.WithLabelValues(call, strconv.Itoa(statusOf(err))).Inc()
	o.duration.WithLabelValues(call).Observe(took.Seconds())
	if call != "export" { // which takes as long as its reader likes
		o.logIfSlow(tenant.From(r.Context()), call, took, err, r.Form)
	}
}

func statusOf(err error) int {
	if err == nil {
		return http.StatusOK
	}
	return classify(err).status
}

func (o *observer) logIfSlow(tenant, call string, took time.Duration, err error, params url.Values) {
	if took < o.slowAfter || !o.slowLines.Allow() {
		return
	}
	fields := []any{"tenant", tenant, "call", call, "took", took.Round(time.Millisecond), "status", statusOf(err)}
	for _, name := range []string{"query", "match[]", "time", "start", "end", "step"} {
		if values := params[name]; len(values) > 0 {
			fields = append(fields, name, fmt.Sprintf("%.*s", maxLoggedRunes, strings.Join(values, " ")))
		}
	}
	o.log.Warn("slow query", fields...)
}
