package prom

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// observer counts and times requests, and logs the slow ones.
type observer struct {
	requests *prometheus.CounterVec
	duration *prometheus.HistogramVec
	engine   *engine.Engine
}

func newObserver(queries *engine.Engine, metrics prometheus.Registerer) *observer {
	factory := promauto.With(metrics)
	o := &observer{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "stemma_http_read_requests_total", Help: "Queries, look-ups and exports, by the status of the reply.",
		}, []string{"call", "code"}),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "stemma_http_read_duration_seconds", Help: "Time from a read's headers to the end of its reply.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2.5, 13),
		}, []string{"call"}),
		engine: queries,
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
	o.requests.WithLabelValues(call, strconv.Itoa(engine.StatusOf(err))).Inc()
	o.duration.WithLabelValues(call).Observe(took.Seconds())
	if call != "export" { // which takes as long as its reader likes
		o.engine.LogIfSlow(tenant.From(r.Context()), call, took, err, r.Form)
	}
}
