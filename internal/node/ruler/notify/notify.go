// Package notify sends alerts to the Alertmanagers that an operator has named.
package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/util/strutil"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/outbound"
	"github.com/corvane-telemetry/stemma/internal/sys/redirect"
)

const (
	// A request ends at batchAlerts, or at about batchBytes.
	batchAlerts, batchBytes = 256, 256 << 10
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
	// MemoryBytes bounds the alerts that wait for one Alertmanager. Those for the others share their texts.
	MemoryBytes int64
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

	mu       sync.Mutex
	outboxes []*outbox
}

// New returns a Notifier.
func New(cfg Config) *Notifier {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "stemma_ruler_" + name + "_total", Help: help}
	}
	factory := promauto.With(cfg.Metrics)
	n := &Notifier{
		Config: cfg, logLines: rate.NewLimiter(rate.Every(10*time.Second), 1),
		client: &http.Client{CheckRedirect: redirect.KeepMethod, Transport: outbound.Watched(&http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: 2 * time.Minute,
		})},
		requests: factory.NewCounterVec(counter("notifications", "Requests with alerts, by Alertmanager."), []string{"alertmanager"}),
		failed:   factory.NewCounterVec(counter("notifications_failed", "Those that it has not taken."), []string{"alertmanager"}),
		dropped:  factory.NewCounterVec(counter("alerts_dropped", "Alerts that did not reach an Alertmanager. Those that fire are sent again."), []string{"alertmanager"}),
		queued:   factory.NewCounter(counter("alerts_queued", "Alerts that were queued for the Alertmanagers, each time that they were due.")),
		unsent:   factory.NewCounter(counter("alerts_unsent", "Alerts that were due on a node with no --alertmanager-url.")),
	}
	for _, u := range cfg.Alertmanagers {
		n.failed.WithLabelValues(u.Host) // so that an alert sees the first one
		n.dropped.WithLabelValues(u.Host)
		n.outboxes = append(n.outboxes, &outbox{to: u, turns: make(chan struct{}, maxConnections), queues: map[string]*queue{}})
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
	built := linked{link: n.ExternalURL + strutil.TableLinkForExpression(expr)}
	rules.SendAlerts(&built, "")(context.Background(), "", alerts...)
	n.queued.Add(float64(len(alerts)))
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, o := range n.outboxes {
		if o.queues[name] == nil {
			o.queues[name] = &queue{outbox: o, tenant: name, byLabels: map[xxh3.Uint128]*waiting{}}
			go n.drain(o.queues[name])
		}
		for o.queues[name].add(built.alerts); o.bytes > n.MemoryBytes; {
			from, count := o.shed()
			n.noteDropped(from, count, errors.New("too many are waiting"))
		}
	}
}

// linked collects alerts, and gives them all one copy of a link.
type linked struct {
	link   string
	alerts []*notifier.Alert
}

func (l *linked) Send(alerts ...*notifier.Alert) {
	for _, a := range alerts {
		a.GeneratorURL = l.link
	}
	l.alerts = alerts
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
func (n *Notifier) drain(q *queue) {
	for swept, more := time.Now(), true; more; <-q.turns {
		q.turns <- struct{}{}
		n.mu.Lock()
		if time.Since(swept) > retryPause {
			swept = time.Now()
			stale := q.drop(func(w *waiting) bool { return swept.Sub(w.renewed) > staleAfter })
			n.noteDropped(q, stale, fmt.Errorf("they have waited for %v", staleAfter))
		}
		batch := q.take()
		if more = len(batch) > 0; !more {
			delete(q.queues, q.tenant)
		}
		n.mu.Unlock()
		if !more {
			continue
		}
		n.requests.WithLabelValues(q.to.Host).Inc()
		if err := n.send(q, batch); err != nil {
			n.failed.WithLabelValues(q.to.Host).Inc()
			n.noteDropped(q, len(batch), err)
		}
	}
}

func (n *Notifier) noteDropped(q *queue, alerts int, why error) {
	if n.dropped.WithLabelValues(q.to.Host).Add(float64(alerts)); alerts > 0 && n.logLines.Allow() {
		go n.Log.Warn("could not send alerts; those that fire are sent again within about a minute", // the caller may hold the mutex
			"alertmanager", q.to.Host, "tenant", q.tenant, "alerts", alerts, "error", why)
	}
}

func (n *Notifier) send(q *queue, batch []*notifier.Alert) error {
	body, err := json.Marshal(batch)
	if err != nil {
		return err
	}
	for left := attempts - 1; ; left-- {
		if again, err := n.post(q, body); !again || left == 0 {
			return err
		}
		time.Sleep(retryPause)
	}
}

// post makes one request, on connections that all tenants share. It reports whether a failure may pass.
func (n *Notifier) post(q *queue, body []byte) (again bool, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), sendTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, q.to.JoinPath("/api/v2/alerts").String(), bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set(tenant.Header, q.tenant)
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
	return slices.ContainsFunc(n.outboxes, func(o *outbox) bool { return len(o.queues) > 0 })
}
