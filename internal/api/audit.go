package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"mime"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// Every call that is let in passes through serveAudited. It gets an entry unless this file says why not, so a new route cannot be forgotten.

// stepsEvery is how long one entry stands for the like steps of a restore or a salvage.
const stepsEvery = 10 * time.Minute

// maxPeekedBytes is the largest form that any call takes.
const maxPeekedBytes = 1 << 20

// These list paths under adminapi.Prefix.
var (
	// unchanging calls are POSTs that only read, or do at once the upkeep that a node does by itself.
	unchanging = []string{
		"backup/outline", "backup/survey", "backup/read", "salvage/compare", "verify", adminapi.JobPath,
		string(adminapi.Flush), string(adminapi.Compact), string(adminapi.Scrub),
	}
	// steps come by the thousand.
	steps = []string{"salvage/give", "backup/announce", adminapi.MarkCommand}
	// rehearsed calls obey dry_run. Others ignore it.
	rehearsed = []string{"holes/accept", "tenants/delete", "tenants/repeat-purge", "series/repeat", "tenants/confirm", "tenants/retention"}
)

var secretName = regexp.MustCompile(`(?i)token|password|secret|key`)

func adminPath(r *http.Request) string {
	if path, ok := strings.CutPrefix(r.URL.Path, adminapi.Prefix); ok {
		return path
	}
	return ""
}

// mayChange reports whether a call may change more than the rows of a write.
func mayChange(r *http.Request, need creds.Access) bool {
	switch path := adminPath(r); {
	case r.Method == http.MethodGet || r.Method == http.MethodHead || need == creds.Read || need == creds.Write:
		return false
	case need == creds.Rules:
		return r.URL.Query().Get("ticket") != "new" // the first of two calls
	default:
		return !slices.Contains(unchanging, path) && !strings.HasSuffix(path, adminapi.PrepareSuffix)
	}
}

// serveAudited serves a call. If that may change something, the reply waits for its entry.
func (s *server) serveAudited(w http.ResponseWriter, r *http.Request, need creds.Access, grant creds.Grant, next http.Handler) {
	if s.Audit == nil || !mayChange(r, need) {
		next.ServeHTTP(w, r)
		return
	}
	ctx, isStep := r.Context(), slices.Contains(steps, adminPath(r))
	call := s.Audit.Open(audit.Entry{
		Token: grant.ID, TokenName: grant.Name, Access: grant.Access, Tenant: tenant.From(ctx), Call: r.Method + " " + r.URL.EscapedPath(),
		Address: r.RemoteAddr, ForwardedFor: prom.ForwardedFor(r),
	})
	remarks, reply := &audit.Remarks{Arguments: url.Values{}}, &heldReply{ResponseWriter: w}
	if !isStep {
		params, err := peekParams(r, need)
		if err != nil {
			deny(w, r, fail(http.StatusBadRequest, "the request's body cannot be read: %v", err))
			return
		}
		call.Arguments, _ = arguments(adminPath(r), params)
		if err := call.Announce(ctx); err != nil {
			deny(w, r, unavailable("%v", err))
			return
		}
		if call.Tenant == "" { // a load of rules notes each of its groups, which would cost a sync each
			remarks.Noted = func() {
				maps.Copy(call.Arguments, remarks.Arguments)
				_ = call.Announce(ctx) // refuses only a tenant
			}
		}
	}

	r = r.WithContext(audit.WithRemarks(ctx, remarks))
	next.ServeHTTP(reply, r)
	call.Status = cmp.Or(reply.status, http.StatusOK)
	if r.Form == nil {
		r.Form = r.URL.Query()
	}
	// Only the form that the handler has parsed says for sure what it did.
	dryRun, _ := strconv.ParseBool(r.Form.Get("dry_run"))
	refused := call.Status/100 == 4
	switch {
	case remarks.Unchanged, call.Tenant != "" && refused, dryRun && (need == creds.Delete || slices.Contains(rehearsed, adminPath(r))),
		isStep && len(remarks.Arguments) == 0 && !s.steps.isFirst(call.Entry):
		call.Drop(ctx)
	default:
		var hid bool
		if call.Arguments, hid = arguments(adminPath(r), r.Form); !hid || !refused { // a refusal may quote what is hidden
			call.Result = reply.result()
		}
		maps.Copy(call.Arguments, remarks.Arguments)
		if err := call.End(ctx); err != nil && call.Status/100 == 2 && !isStep { // restores go on without control
			deny(w, r, unavailable("%v", err))
			return
		}
	}
	w.WriteHeader(call.Status)
	_, _ = reply.body.WriteTo(w) // fails only if the client has gone
}

// peekParams returns a call's parameters, those of a form included, and leaves the body to be read again.
// The body of a change of rules is no form, whatever curl calls it.
func peekParams(r *http.Request, need creds.Access) (url.Values, error) {
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if kind != "application/x-www-form-urlencoded" || need == creds.Rules {
		return r.URL.Query(), nil
	}
	start, err := io.ReadAll(io.LimitReader(r.Body, maxPeekedBytes))
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), r.Body), r.Body}
	params, _ := url.ParseQuery(string(start) + "&" + r.URL.RawQuery) // the handler refuses what is malformed
	return params, err
}

// arguments returns the parameters as the audit keeps them, and whether it hid any. Entries never expire, and a selector may be what has leaked.
func arguments(path string, params url.Values) (kept url.Values, hid bool) {
	kept = url.Values{}
	for name, values := range params {
		switch {
		case name == "basis" || name == "ticket":
		case name == "match", name == "match[]", secretName.MatchString(name), name == "series", path == "tenants/limits" && mayBeList(name, values):
			kept[name], hid = []string{"(hidden)"}, true
		default:
			kept[name] = values
		}
	}
	return kept, hid
}

// mayBeList reports whether a parameter of a change of limits is a list, even under a misspelt name. It may name what a tenant has leaked.
func mayBeList(name string, values []string) bool {
	text := strings.Join(values, "")
	return (quota.Limit(name).IsList() || strings.ContainsAny(text, "{[:")) && text != "[]" && text != adminapi.UnsetLimit
}

// heldReply keeps a reply from its client. Headers and deadlines reach the connection, and send nothing.
type heldReply struct {
	http.ResponseWriter
	status int
	body   bytes.Buffer
}

func (h *heldReply) WriteHeader(status int)      { h.status = cmp.Or(h.status, status) }
func (h *heldReply) Write(b []byte) (int, error) { return h.body.Write(b) }
func (h *heldReply) Flush()                      {}
func (h *heldReply) Unwrap() http.ResponseWriter { return h.ResponseWriter }

// result returns what the reply says to a person.
func (h *heldReply) result() string {
	var said struct{ Message, Error string }
	_ = json.Unmarshal(h.body.Bytes(), &said) // other replies say nothing
	if id := h.Header().Get(prom.DeletionHeader); id != "" {
		said.Message = "deletion " + id
	}
	return cmp.Or(said.Error, said.Message)
}

// recentSteps has the time of the last entry for each kind of step.
type recentSteps struct {
	mu   sync.Mutex
	last map[stepKind]time.Time
}

type stepKind struct {
	call, token, host string
	status            int
}

// isFirst reports whether no recent entry stands for a step.
func (s *recentSteps) isFirst(e audit.Entry) bool {
	host, _, _ := net.SplitHostPort(e.Address)
	kind, now := stepKind{e.Call, e.Token, host, e.Status}, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.last, func(_ stepKind, at time.Time) bool { return now.Sub(at) >= stepsEvery })
	_, seen := s.last[kind]
	if !seen {
		s.last[kind] = now
	}
	return !seen
}

func (s *server) listAudit(w http.ResponseWriter, r *http.Request) {
	filter, err := adminapi.ParseAuditFilter(r.URL.Query())
	if err != nil {
		adminapi.WriteJSON(w, nil, err)
		return
	}
	listing, err := s.ListAudit(r.Context(), filter)
	adminapi.WriteJSON(w, listing, err)
}
