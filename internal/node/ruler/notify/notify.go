// Package notify sends alerts to the Alertmanagers that an operator has named, through Prometheus's notifier.
package notify

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/rules"
	"golang.org/x/time/rate"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// queueAlerts is how many of a tenant's alerts wait for one Alertmanager, at least. Past that, the oldest are dropped.
	queueAlerts = 4096
	// idleFor is how long a tenant's queues outlast its last alert.
	idleFor = 5 * time.Minute
	// maxConnections is the most to one Alertmanager.
	maxConnections = 32
	// attempts is how often a request is made, with retryPause between two. The notifier's timeout bounds them all.
	attempts, retryPause = 3, time.Second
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
	client           *http.Client
	requests, failed *prometheus.CounterVec
	queued, unsent   prometheus.Counter
	logLines         *rate.Limiter

	mu     sync.Mutex
	queues map[string]*queue
}

type queue struct {
	*notifier.Manager
	capacity int
	used     time.Time
	stopped  chan struct{}
}

// New returns a Notifier.
func New(cfg Config) *Notifier {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "stemma_ruler_" + name + "_total", Help: help}
	}
	factory := promauto.With(cfg.Metrics)
	n := &Notifier{
		Config: cfg, queues: map[string]*queue{}, logLines: rate.NewLimiter(rate.Every(10*time.Second), 1),
		client: &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: 2 * time.Minute,
		}},
		requests: factory.NewCounterVec(counter("notifications", "Requests with alerts, by Alertmanager."), []string{"alertmanager"}),
		failed:   factory.NewCounterVec(counter("notifications_failed", "Those that it has not taken."), []string{"alertmanager"}),
		queued:   factory.NewCounter(counter("alerts_queued", "Alerts that were queued for the Alertmanagers, each time that they were due.")),
		unsent:   factory.NewCounter(counter("alerts_unsent", "Alerts that were due on a node with no --alertmanager-url.")),
	}
	for _, u := range cfg.Alertmanagers {
		n.failed.WithLabelValues(u.Host) // so that an alert sees the first one
	}
	if len(cfg.Alertmanagers) == 0 { // every node exports every metric
		n.requests.WithLabelValues("")
		n.failed.WithLabelValues("")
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
	q := n.queues[name]
	if q == nil || q.capacity < 2*len(alerts) {
		if q != nil {
			q.Stop()
		}
		q = n.newQueue(name, max(queueAlerts, 4*len(alerts)))
		n.queues[name] = q
	}
	q.used = time.Now()
	n.queued.Add(float64(len(alerts)))
	rules.SendAlerts(q, n.ExternalURL)(context.Background(), expr, alerts...)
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

func (n *Notifier) newQueue(name string, capacity int) *queue {
	q := &queue{capacity: capacity, stopped: make(chan struct{})}
	q.Manager = notifier.NewManager(&notifier.Options{
		QueueCapacity: capacity, DrainOnShutdown: true,
		Do: func(ctx context.Context, _ *http.Client, req *http.Request) (*http.Response, error) {
			return n.send(ctx, name, req)
		},
	}, model.UTF8Validation, nil)
	var conf config.Config
	targets := map[string][]*targetgroup.Group{}
	for i, u := range n.Alertmanagers {
		am := config.DefaultAlertmanagerConfig
		am.Scheme, am.PathPrefix = u.Scheme, u.Path
		conf.AlertingConfig.AlertmanagerConfigs = append(conf.AlertingConfig.AlertmanagerConfigs, &am)
		targets[fmt.Sprintf("config-%d", i)] = []*targetgroup.Group{{Targets: []model.LabelSet{{model.AddressLabel: model.LabelValue(u.Host)}}}}
	}
	_ = q.ApplyConfig(&conf) // fails only for settings that are not used here
	updates := make(chan map[string][]*targetgroup.Group)
	go func() {
		defer close(q.stopped)
		q.Run(updates)
	}()
	updates <- targets
	updates <- nil // taken once the first has been applied
	return q
}

// send makes one of the notifier's requests, on connections that all tenants share.
func (n *Notifier) send(ctx context.Context, name string, req *http.Request) (resp *http.Response, err error) {
	req = req.WithContext(ctx)
	req.Header.Set(tenant.Header, name)
	for _, u := range n.Alertmanagers {
		if u.Host == req.URL.Host && strings.HasPrefix(req.URL.Path, u.Path) {
			req.URL.User = u.User
		}
	}
	n.requests.WithLabelValues(req.URL.Host).Inc()
	for left := attempts - 1; ; left-- {
		req.Body, _ = req.GetBody() // it is in memory
		if resp, err = n.client.Do(req); err == nil && resp.StatusCode/100 == 2 {
			return resp, nil
		}
		again := err != nil || resp.StatusCode/100 == 5
		if err == nil {
			err = refusal(resp)
		}
		if !again || left == 0 || !sched.Sleep(ctx, sched.Real, retryPause) {
			break
		}
	}
	if n.failed.WithLabelValues(req.URL.Host).Inc(); n.logLines.Allow() {
		n.Log.Warn("could not send alerts; they are sent again within about a minute", "alertmanager", req.URL.Host, "tenant", name, "error", err)
	}
	return nil, err
}

func refusal(resp *http.Response) error {
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 500)) // what arrived is still worth showing
	return fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(text))
}

// Run closes idle queues until ctx ends. It then gives the others a moment to empty.
func (n *Notifier) Run(ctx context.Context) {
	for sched.Sleep(ctx, sched.Real, idleFor) {
		n.stopQueues(idleFor)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	for _, q := range n.stopQueues(0) {
		sched.Real.Wait(ctx, q.stopped, sched.Forever)
	}
}

func (n *Notifier) stopQueues(idle time.Duration) (stopped []*queue) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, q := range n.queues {
		if time.Since(q.used) >= idle {
			q.Stop()
			delete(n.queues, name)
			stopped = append(stopped, q)
		}
	}
	return stopped
}
