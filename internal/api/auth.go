package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// anyAccess is met by every valid token. It guards /metrics, which names no
// tenant, so that a scraper needs no admin token.
const anyAccess creds.Access = ""

// seesTenants is met by a token that may know every tenant's name: an admin's, or one that reads them all.
const seesTenants creds.Access = "tenants"

// tenantHeader is tenant.Header as a key of http.Header.
var tenantHeader = http.CanonicalHeaderKey(tenant.Header)

// allow passes on the requests that have the given access, or one of the others. For reads and
// writes it sets the tenant in the context; handlers take it from nowhere else.
func (s *server) allow(need creds.Access, next http.Handler, others ...creds.Access) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		grant, denied := s.authenticate(r)
		var name string
		if denied == nil {
			name, denied = s.authorize(r, grant, need, others)
		}
		if denied != nil {
			s.metrics.denied.WithLabelValues(statusLabel(denied.status), string(need)).Inc()
		} else if denied = acceptHead(r); denied == nil {
			denied = checkFilter(r, next)
		}
		if denied != nil {
			deny(w, r, denied)
			return
		}
		if name != "" {
			r = r.WithContext(tenant.With(r.Context(), name))
		}
		if s.Auth != nil && need != creds.Write { // a write is checked before each save
			var done func()
			r, done = s.untilRevoked(r)
			defer done()
		}
		s.serveAudited(w, r, need, grant, next)
	})
}

// authenticate returns what the request's token allows, which is nothing in a cluster without tokens. No failure quotes the token.
func (s *server) authenticate(r *http.Request) (creds.Grant, *statusError) {
	if s.Auth == nil {
		return creds.Grant{}, nil
	}
	grant, valid := s.Auth.Check(creds.TokenOf(r))
	if !valid {
		return creds.Grant{}, fail(http.StatusUnauthorized, "%s", s.Auth.Refusal(creds.TokenOf(r)))
	}
	return grant, nil
}

// authorize returns the request's tenant, or "" if the access needs none.
func (s *server) authorize(r *http.Request, grant creds.Grant, need creds.Access, others []creds.Access) (string, *statusError) {
	if s.Auth != nil {
		if need == seesTenants {
			if grant.Access != creds.Admin && (!grant.AllTenants || !grant.Access.Includes(creds.Read)) {
				return "", fail(http.StatusForbidden, "this call needs admin access, or read access to all tenants")
			}
		} else if need != anyAccess && !grant.Access.Includes(need) && !slices.Contains(others, grant.Access) {
			return "", lacksAccess(grant.Access, append([]creds.Access{need}, others...))
		}
	}
	if need == anyAccess || need == seesTenants || need.ForOperators() {
		return "", nil
	}

	named := strings.Join(r.Header[tenantHeader], "|")
	if named == "" && grant.AllTenants {
		// A default would merge the rows of every customer whose name the gateway left out.
		return "", fail(http.StatusBadRequest, "the token is for all tenants, so the header %s must name one", tenant.Header)
	}
	name := cmp.Or(named, grant.Tenant, tenant.Default)
	err := tenant.Check(name)
	// Only the routes of Config.Reads serve several. A second header may be a client's own, beside its gateway's.
	if err != nil && strings.HasSuffix(r.Pattern, "/api/v1/") && len(r.Header[tenantHeader]) == 1 {
		var names []string
		names, err = tenant.CheckSeveral(name)
		name = strings.Join(names, tenant.Separator)
	}
	if err != nil {
		return "", fail(http.StatusBadRequest, "%s: %v", tenant.Header, err)
	}
	if s.Auth != nil && name != grant.Tenant && !grant.AllTenants {
		return "", fail(http.StatusForbidden, "the token is not for tenant %q", name)
	}
	return name, nil
}

// lacksAccess refuses a token that has none of the accesses which would do.
func lacksAccess(has creds.Access, enough []creds.Access) *statusError {
	needs := strings.ReplaceAll(strings.Trim(fmt.Sprint(enough), "[]"), " ", " or ")
	f := fail(http.StatusForbidden, "this call needs %s access, and the token has %s access", needs, has)
	if has == creds.Admin && enough[0].ForOperators() {
		f.text += `, which neither reads nor writes rows. Once every process runs this release, make a token with "stemma credentials token DIR --access ACCESS", ` +
			"and copy DIR/node to every machine"
	}
	return f
}

// denying refuses every request.
func denying(f *statusError) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { deny(w, r, f) })
}

// deny answers in Prometheus's error envelope, which its clients can show.
func deny(w http.ResponseWriter, r *http.Request, f *statusError) {
	discardBody(w, r)
	f.setHeaders(w.Header())
	if strings.HasPrefix(strings.TrimPrefix(r.URL.Path, "/api/v1"), "/otlp/") {
		replyOTLP(w, r, outcome{failure: f})
		return
	}
	kind := map[int]string{http.StatusUnauthorized: "unauthorized", http.StatusForbidden: "forbidden"}[f.status]
	writeJSON(w, f.status, map[string]string{"status": "error", "errorType": cmp.Or(kind, "bad_data"), "error": f.text})
}

// An import or an export may stay open for days, so a token is checked again while its request runs.

// checkRevoked returns a failure if a request that was let in would no longer be.
func (s *server) checkRevoked(r *http.Request) error {
	if s.Auth == nil {
		return nil
	}
	if grant, valid := s.Auth.Check(creds.TokenOf(r)); grant.Expired() {
		return fail(http.StatusUnauthorized, "the token has expired")
	} else if !valid {
		return fail(http.StatusUnauthorized, "the token has been revoked")
	}
	return nil
}

// untilRevoked returns r with a context that ends when its token is revoked. The caller must call done.
func (s *server) untilRevoked(r *http.Request) (_ *http.Request, done func()) {
	ctx, cancel := context.WithCancelCause(r.Context())
	// Most requests end before the timer fires, and so cost no goroutine.
	timer := time.AfterFunc(creds.ReloadEvery, func() {
		for ticks := time.Tick(creds.ReloadEvery); ctx.Err() == nil; {
			if err := s.checkRevoked(r); err != nil {
				cancel(err)
			}
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	})
	return r.WithContext(ctx), func() {
		timer.Stop()
		cancel(nil)
	}
}
