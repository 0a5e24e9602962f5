package prom

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/inflight"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// maxProxiedBytes is room for any one address.
const maxProxiedBytes = 60

// ForwardedFor returns the addresses that a request says it has come by. Only the last is a proxy's own word.
func ForwardedFor(r *http.Request) string {
	return strings.Join(r.Header.Values("X-Forwarded-For"), ", ")
}

// enlist shows operators a call, which stop cancels, until end is called.
func (a *API) enlist(path string, c *call, stop context.CancelCauseFunc) (end func()) {
	if a.Queries == nil {
		return func() {}
	}
	r := c.r
	millis := func(name string) int64 {
		if text := cmp.Or(r.Form.Get(name), r.Form.Get("time")); text != "" {
			if t, err := parseEvalTime(text); err == nil { // the call reports a bad one
				return t.UnixMilli()
			}
		}
		return 0
	}
	q := inflight.Query{
		Tenant: tenant.From(r.Context()), Call: path, Text: strings.Join(c.Texts, " "), Start: millis("start"), End: millis("end"),
		Token: a.TokenID(r), Dashboard: r.Header.Get("X-Dashboard-Uid"), Panel: r.Header.Get("X-Panel-Id"), Address: r.RemoteAddr,
	}
	if proxied := ForwardedFor(r); proxied != "" {
		q.Address += " for " + phrase.End(proxied, maxProxiedBytes)
	}
	if step, err := param(r, "step", time.Duration(0), parseDuration); err == nil {
		q.Step = step.Milliseconds()
	}
	return a.Queries.Begin(q, c.SamplesRead, stop).End
}

// checkBlocked refuses PromQL that an operator has blocked for one of the call's tenants.
func (a *API) checkBlocked(c *call) error {
	text := c.r.Form.Get("query")
	if a.Blocked == nil || text == "" {
		return nil
	}
	for _, view := range c.Views() {
		if err := a.Blocked(view.Tenant, text); err != nil {
			return &engine.Error{Status: http.StatusBadRequest, Kind: "bad_data", Err: err}
		}
	}
	return nil
}
