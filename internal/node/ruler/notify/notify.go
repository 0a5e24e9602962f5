// Package notify sends alerts to the Alertmanagers that an operator has named.
package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/rules"
	"golang.org/x/time/rate"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

const (
	// batchAlerts is the most in one request.
	batchAlerts = 256
	// An alert that fires is due about every minute. One that has waited for staleAfter with no repeat is dropped.
	staleAfter = 5 * time.Minute
	// maxConnections is the most to one Alertmanager.
	maxConnections = 32
	// attempts is how often a request is made, with retryPause between two. Each may take sendTimeout.
	attempts, retryPause, sendTimeout = 3, time.Second, 10 * time.Second
	// drainTimeout is how long a node that stops goes on sending.
	drainTimeout = 2 * time.Second
)

// Config says where alerts go.
type Config struct {
	// Alertmanagers each get every alert. A URL may have a user, a password and a path.
	Alertmanagers []*url.URL
	// TenantLabel, unless it is empty, is set to the tenant on each alert.
	TenantLabel string
	// ExternalURL begins an alert's link to its query.
	ExternalURL string
	Log         *slog.Logger
	Metrics     prometheus.Registerer
}

// Notifier has queues for each tenant with alerts, so that one tenant's flood drops none of another's.
type Notifier struct {
	Config
	client                    *http.Client
	requests, failed, dropped *prometheus.CounterVec
	queued, unsent            prometheus.Counter
	logLines                  *rate.Limiter

	// turns has a place for each connection to each Alertmanager, so that no request's time runs while it waits for one.
	turns map[*url.URL]chan struct{}

	mu sync.Mutex
	// queues are those that have a task that sends them.
	queues map[route]*queue
}

type route struct {
	tenant string
	to     *url.URL
}

// New returns a Notifier.
func New(cfg Config) *Notifier {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "stemma_ruler_" + name + "_total", Help: help}
	}
	factory := promauto.With(cfg.Metrics)
	n := &Notifier{
		Config: cfg, queues: map[route]*queue{}, turns: map[*url.URL]chan struct{}{}, logLines: rate.NewLimiter(rate.Every(10*time.Second), 1),
		client: &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: 2 * time.Minute,
		}},
		requests: factory.NewCounterVec(counter("notifications", "Requests with alerts, by Alertmanager."), []string{"alertmanager"}),
		failed:   factory.NewCounterVec(counter("notifications_failed", "Those that it has not taken."), []string{"alertmanager"}),
		dropped:  factory.NewCounterVec(counter("alerts_dropped", "Alerts that did not reach an Alertmanager. Those that fire are sent again."), []string{"alertmanager"}),
		queued:   factory.NewCounter(counter("alerts_queued", "Alerts that were queued for the Alertmanagers, each time that they were due.")),
		unsent:   factory.NewCounter(counter("alerts_unsent", "Alerts that were due on a node with no --alertmanager-url.")),
	}
	for _, u := range cfg.Alertmanagers {
		n.failed.WithLabelValues(u.Host) // so that an alert sees the first one
		n.dropped.WithLabelValues(u.Host)
		n.turns[u] = make(chan struct{}, maxConnections)
	}
	if len(cfg.Alertmanagers) == 0 { // every node exports every metric
		n.requests.WithLabelValues("")
		n.failed.WithLabelValues("")
		n.dropped.WithLabelValues("")
	}
	return n
}

// Notify queues a tenant's alerts, which are those of one query.
func (n *Notifier) Notify(name, expr string, alerts []*rules.Alert) {
	if len(n.Alertmanagers) == 0 {
		n.unsent.Add(float64(len(alerts)))
		return
	}
	for _, a := range alerts {
		a.Labels = n.withTenant(a.Labels, name)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.queued.Add(float64(len(alerts)))
	for _, u := range n.Alertmanagers {
		r := route{name, u}
		if n.queues[r] == nil {
			n.queues[r] = &queue{byName: map[string]*waiting{}}
			go n.drain(r)
		}
		rules.SendAlerts(n.queues[r], n.ExternalURL)(context.Background(), expr, alerts...)
	}
}

// withTenant keeps two tenants' alerts apart in an Alertmanager that ignores the header. An alert cannot pass for another's.
func (n *Notifier) withTenant(set labels.Labels, name string) labels.Labels {
	if n.TenantLabel == "" {
		return set
	}
	built := labels.NewBuilder(set).Set(n.TenantLabel, name)
	if own := set.Get(n.TenantLabel); own != "" {
		free := "exported_" + n.TenantLabel
		for set.Has(free) {
			free = "exported_" + free
		}
		built.Set(free, own)
	}
	return built.Labels()
}

// drain sends a queue until it is empty.
func (n *Notifier) drain(r route) {
	for swept := time.Now(); ; {
		var stale int
		n.mu.Lock()
		if time.Since(swept) > retryPause {
			stale, swept = n.queues[r].expire(staleAfter), time.Now()
		}
		batch := n.queues[r].take(batchAlerts)
		if len(batch) == 0 {
			delete(n.queues, r)
		}
		n.mu.Unlock()
		if stale > 0 {
			n.drop(r, stale, fmt.Errorf("they have waited for %v", staleAfter))
		}
		if len(batch) == 0 {
			return
		}
		n.requests.WithLabelValues(r.to.Host).Inc()
		if err := n.send(r, batch); err != nil {
			n.failed.WithLabelValues(r.to.Host).Inc()
			n.drop(r, len(batch), err)
		}
	}
}

func (n *Notifier) drop(r route, alerts int, why error) {
	if n.dropped.WithLabelValues(r.to.Host).Add(float64(alerts)); n.logLines.Allow() {
		n.Log.Warn("could not send alerts; those that fire are sent again within about a minute",
			"alertmanager", r.to.Host, "tenant", r.tenant, "alerts", alerts, "error", why)
	}
}

func (n *Notifier) send(r route, batch []*notifier.Alert) error {
	body, err := json.Marshal(batch)
	if err != nil {
		return err
	}
	for left := attempts - 1; ; left-- {
		if again, err := n.post(r, body); !again || left == 0 {
			return err
		}
		time.Sleep(retryPause)
	}
}

// post makes one request, on connections that all tenants share. It reports whether a failure may pass.
func (n *Notifier) post(r route, body []byte) (again bool, _ error) {
	n.turns[r.to] <- struct{}{}
	defer func() { <-n.turns[r.to] }()
	ctx, cancel := context.WithTimeout(context.Background(), sendTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.to.JoinPath("/api/v2/alerts").String(), bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set(tenant.Header, r.tenant)
	resp, err := n.client.Do(req)
	if err != nil {
		return true, err
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 500)) // what arrived is still worth showing
	if resp.StatusCode/100 == 2 {
		return false, nil
	}
	return resp.StatusCode/100 == 5 || resp.StatusCode == http.StatusTooManyRequests, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(text))
}

// Run waits until ctx ends, and then gives the queues a moment to empty.
func (n *Notifier) Run(ctx context.Context) {
	<-ctx.Done()
	for end := time.Now().Add(drainTimeout); n.busy() && time.Now().Before(end); {
		time.Sleep(drainTimeout / 100)
	}
}

func (n *Notifier) busy() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.queues) > 0
}
