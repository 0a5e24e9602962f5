package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/notify"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// noLabel is the value of --alert-tenant-label that sets none.
const noLabel = "none"

// rulerFlags say where a node's alerts go.
type rulerFlags struct {
	AlertmanagerURL  []webURL    `group:"Alerts" placeholder:"URL" help:"The Alertmanagers that get every tenant's alerts, each all of them. Give every node the same."`
	AlertTenantLabel tenantLabel `group:"Alerts" default:"tenant" help:"The label that names an alert's tenant, or none for an Alertmanager that reads X-Scope-OrgID."`
	ExternalURL      webURL      `one:"address" group:"Alerts" placeholder:"URL" help:"What alerts link to, and templates see as their external URL."`

	rulerBytes int64
}

// webURL is an HTTP or HTTPS address.
type webURL struct{ url url.URL }

// UnmarshalText does not repeat a bad URL, which may have a password.
func (w *webURL) UnmarshalText(text []byte) error {
	parsed, err := url.Parse(strings.TrimSpace(string(text)))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || parsed.RawQuery != "" {
		return errors.New("give a URL such as http://alertmanager:9093, with no query")
	}
	parsed.Path = strings.TrimSuffix(strings.TrimRight(parsed.Path, "/"), "/api/v2/alerts")
	w.url = *parsed
	return nil
}

type tenantLabel string

// UnmarshalText takes only names that every Alertmanager does.
func (l *tenantLabel) UnmarshalText(text []byte) error {
	if *l = tenantLabel(text); *l == noLabel {
		*l = ""
	} else if !model.LegacyValidation.IsValidLabelName(string(text)) || *l == model.AlertNameLabel {
		return fmt.Errorf("%q cannot be the label of the tenant", text)
	}
	return nil
}

// newRuler joins a node's ruler to its queries and writes. It adds the ruler to the front's configuration, and returns a function that runs it.
func (c *rulerFlags) newRuler(f front, reads *engine.Engine, cfg *api.Config) func(context.Context) {
	alerts := notify.Config{TenantLabel: string(c.AlertTenantLabel), ExternalURL: c.ExternalURL.url.String(), MemoryBytes: c.rulerBytes, Log: f.log, Metrics: f.metrics}
	for _, address := range c.AlertmanagerURL {
		alerts.Alertmanagers = append(alerts.Alertmanagers, &address.url)
	}
	writes := *cfg
	writes.WriteMemoryBytes = c.rulerBytes
	n, notifier, recorder := f.node, notify.New(alerts), api.NewRecorder(writes)
	r := ruler.New(ruler.Config{
		Runtime: sched.Reusing, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Reader: n.Reader, Writer: n.Router, Shares: n.Budget.Shares, Dir: n.Dir,
		Query: func(ctx context.Context, tenant, text string, at time.Time) (promql.Vector, []string, error) {
			began := time.Now()
			samples, warnings, err := reads.Instant(ctx, tenant, text, at)
			n.Admin.Billing.NoteQuery(tenant, time.Since(began))
			if engine.TooLarge(err) {
				return nil, warnings, &ruler.RefusedError{Err: err, Limit: true}
			}
			return samples, warnings, refusedIf(err, engine.MayPass, engine.OverLimit)
		},
		Record: func(ctx context.Context, tenant string, samples promql.Vector) error {
			err := recorder.Record(ctx, tenant, samples)
			if api.OverSeries(err) {
				return &ruler.ShortError{Err: err}
			}
			return refusedIf(err, api.MayPass, api.OverLimit)
		},
		RecordState: func(ctx context.Context, tenant string, samples promql.Vector) error {
			return refusedIf(recorder.RecordState(ctx, tenant, samples), api.MayPass, api.OverLimit)
		},
		RefusesSenders: func(ctx context.Context, tenant string) error {
			if limits := writes.Limits.Of(tenant); limits.Relabels() && !writes.Limits.Confirm(ctx) {
				return errors.New("the tenant's relabelling cannot be confirmed, so its senders may be refused; see /api/v1/status/limits")
			}
			return nil
		},
		OutageWait: func(tenant string) time.Duration { return time.Duration(writes.Limits.Of(tenant).RuleOutageWait) },
		Notify:     notifier.Notify, ExternalURL: &c.ExternalURL.url, Memory: n.Memory, MemoryBytes: c.rulerBytes, Log: f.log, Metrics: f.metrics,
	})
	cfg.Rules, cfg.Writer = rulesapi.New(r, writes.Limits, n.Budget.Shares), r.Watching(writes.Writer)
	cfg.NoteWrite = func(tenant string, status, rejectedRows int) {
		writes.NoteWrite(tenant, status, rejectedRows)
		r.NoteWrite(tenant, status)
	}
	return func(ctx context.Context) {
		var sending sync.WaitGroup
		sending.Go(func() { notifier.Run(ctx) })
		r.Run(ctx)
		sending.Wait()
	}
}

func refusedIf(err error, mayPass, overLimit func(error) bool) error {
	if err != nil && mayPass(err) {
		return &ruler.RefusedError{Err: err, Limit: overLimit(err)}
	}
	return err
}
