// Package rulesapi serves a tenant's rule groups as Mimir's ruler does, and their state as Prometheus does.
package rulesapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// Prefix is the path of a tenant's groups.
const Prefix = "/prometheus/config/v1/rules"

// The limits that hold unless others are configured.
const (
	DefaultGroups        = 500
	DefaultRulesPerGroup = 200
)

const (
	// maxCalls is how many calls a node serves at once, and callWait how long another waits for its place.
	maxCalls, callWait = 32, 10 * time.Second
	// largeBytes is the size from which a node takes one file at a time: parsing takes a hundred times its bytes.
	largeBytes = 64 << 10
	// transferTimeout is how long a client has to send its file, and then to take the reply.
	transferTimeout = 30 * time.Second
)

type server struct {
	ruler        *ruler.Ruler
	limits       *limits.Registry
	shares       *pace.Shares
	calls, large *pace.Places
}

// New returns the handler of the paths under Prefix, and of /api/v1/rules and /api/v1/alerts. It takes the tenant from the context.
func New(r *ruler.Ruler, tenants *limits.Registry, shares *pace.Shares) http.Handler {
	s := &server{ruler: r, limits: tenants, shares: shares, large: shares.NewSingle()}
	s.calls = shares.NewPlaces(maxCalls, pace.Most{pace.Alone: maxCalls / 8, pace.Light: maxCalls / 8, pace.Heavy: 1})
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET " + Prefix:                             s.get,
		"GET " + Prefix + "/{$}":                    s.get,
		"GET " + Prefix + "/{namespace}":            s.get,
		"GET " + Prefix + "/{namespace}/{group}":    s.get,
		"POST " + Prefix + "/{namespace}":           s.post,
		"DELETE " + Prefix + "/{namespace}":         s.delete,
		"DELETE " + Prefix + "/{namespace}/{group}": s.delete,
		"GET /api/v1/rules":                         s.rules,
		"GET /api/v1/alerts":                        s.alerts,
		"GET /prometheus/api/v1/rules":              s.rules,
		"GET /prometheus/api/v1/alerts":             s.alerts,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := s.within(s.calls, r, func() error { return serve(w, r) }); err != nil {
				respondError(w, err)
			}
		})
	}
	return mux
}

func (*server) within(places *pace.Places, r *http.Request, f func() error) error {
	place, err := places.TakeWithin(r.Context(), tenant.From(r.Context()), callWait)
	if err != nil || !place.Held() {
		return &failure{http.StatusTooManyRequests, errors.New("too many calls about rules are waiting on this node")}
	}
	defer place.Leave()
	return f()
}

// failure is an error with its status.
type failure struct {
	status int
	error
}

func badRequest(err error) error { return &failure{http.StatusBadRequest, err} }

func respondError(w http.ResponseWriter, err error) {
	status, kind := http.StatusServiceUnavailable, "unavailable"
	switch known, isKnown := errors.AsType[*failure](err); {
	case isKnown && known.status != http.StatusTooManyRequests:
		status, kind = known.status, "bad_data"
	case isKnown || errors.Is(err, groups.ErrTooManyChanges):
		status = http.StatusTooManyRequests
	case errors.Is(err, groups.ErrTooManyGroups):
		status, kind = http.StatusBadRequest, "bad_data"
	case errors.Is(err, groups.ErrNotFound):
		status, kind = http.StatusNotFound, "not_found"
	case errors.Is(err, groups.ErrTenantDeleted):
		status, kind = http.StatusForbidden, "forbidden"
	default:
		w.Header().Set("Retry-After", "1")
	}
	respondJSON(w, status, map[string]string{"status": "error", "errorType": kind, "error": err.Error()})
}

func respondJSON(w http.ResponseWriter, status int, body any) {
	begin(w, status, "application/json")
	out := json.NewEncoder(w)
	out.SetEscapeHTML(false)
	_ = out.Encode(body) // fails only if the client has gone
}

func begin(w http.ResponseWriter, status int, contentType string) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout)) // only test recorders lack deadlines
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
}

func idOf(r *http.Request) groups.ID {
	return groups.ID{Tenant: tenant.From(r.Context()), Namespace: r.PathValue("namespace"), Name: r.PathValue("group")}
}

// warningCode begins a Warning header, whose quoted text follows.
const warningCode = "199 - "

func notFound(id groups.ID) error {
	if id.Name != "" {
		return fmt.Errorf("%v is %w", id, groups.ErrNotFound)
	}
	return fmt.Errorf("namespace %q is %w: it has no rule groups", id.Namespace, groups.ErrNotFound)
}

func (s *server) get(w http.ResponseWriter, r *http.Request) error {
	id := idOf(r)
	groups, warnings, err := s.ruler.Groups(r.Context(), id)
	if err != nil {
		return err
	}
	for _, warning := range warnings[:min(len(warnings), 3)] { // a proxy takes a node with long headers for broken
		w.Header().Add("Warning", warningCode+strconv.QuoteToASCII(fmt.Sprintf("%.200s", warning)))
	}
	if len(groups) == 0 && id.Namespace != "" {
		if len(warnings) > 0 {
			return fmt.Errorf("%w, and may have been lost: %s", notFound(id), warnings[0])
		}
		return notFound(id)
	}
	namespaces := map[rulefile.Text][]*rulefile.Group{}
	for _, g := range groups {
		namespaces[rulefile.Text(g.Namespace)] = append(namespaces[rulefile.Text(g.Namespace)], g.Group)
	}
	var reply any = namespaces
	if id.Name != "" {
		reply = groups[0].Group
	}
	text, err := rulefile.Marshal(reply)
	if err != nil {
		return err
	}
	begin(w, http.StatusOK, "application/yaml")
	_, _ = w.Write(text) // fails only if the client has gone
	return nil
}

func (s *server) post(w http.ResponseWriter, r *http.Request) error {
	id := idOf(r)
	if err := rulefile.CheckName(id.Namespace); err != nil {
		return badRequest(fmt.Errorf("namespace: %w", err))
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(transferTimeout)) // only test recorders lack deadlines
	text, err := io.ReadAll(io.LimitReader(r.Body, rulefile.MaxTextBytes+1))
	if err != nil {
		return err
	}
	if len(text) > rulefile.MaxTextBytes {
		return &failure{http.StatusRequestEntityTooLarge, fmt.Errorf("the file is over the limit of %d MiB; split it", rulefile.MaxTextBytes>>20)}
	}
	_ = control.SetReadDeadline(time.Time{})
	l := s.limits.Of(id.Tenant)
	var file *rulefile.File
	parse := func() error {
		turn := s.shares.Turn(id.Tenant)
		if err := turn.Begin(r.Context()); err != nil {
			return err
		}
		defer turn.End()
		file, err = rulefile.Parse(text, rulefile.Limits{
			RulesPerGroup: int(cmp.Or(l.RulesPerGroup, DefaultRulesPerGroup)), MinInterval: time.Duration(l.MinRuleInterval),
			CheckExpr: func(expr string) error {
				turn.Yield(r.Context())
				return cmp.Or(r.Context().Err(), engine.CheckQuery(expr))
			},
		})
		if err != nil {
			return badRequest(err)
		}
		return nil
	}
	if len(text) > largeBytes {
		err = s.within(s.large, r, parse)
	} else {
		err = parse()
	}
	switch {
	case err != nil:
		return err
	case file.Namespace != "" && string(file.Namespace) != id.Namespace:
		return badRequest(fmt.Errorf("the file is for the namespace %.256q, and the URL names %q", file.Namespace, id.Namespace))
	}
	ctx, most := r.Context(), int(cmp.Or(l.RuleGroups, DefaultGroups))
	for _, g := range file.Groups {
		audit.Note(ctx, "group", string(g.Name))
	}
	return steps{
		whole: func() error { return s.ruler.Put(hangup.WithOneCall(ctx), id.Tenant, id.Namespace, file.Groups, most) },
		prepare: func() (groups.Ticket, error) {
			return s.ruler.PreparePut(ctx, id.Tenant, id.Namespace, file.Groups, most)
		},
		finish: func(t groups.Ticket) error {
			return s.ruler.FinishPut(ctx, id.Tenant, id.Namespace, file.Groups, most, t)
		},
		warnings: file.Warnings,
	}.serve(w, r)
}

func (s *server) delete(w http.ResponseWriter, r *http.Request) error {
	ctx, id := r.Context(), idOf(r)
	err := steps{
		whole:   func() error { return s.ruler.Delete(hangup.WithOneCall(ctx), id) },
		prepare: func() (groups.Ticket, error) { return s.ruler.PrepareDelete(ctx, id) },
		finish:  func(t groups.Ticket) error { return s.ruler.FinishDelete(ctx, id, t) },
	}.serve(w, r)
	if errors.Is(err, groups.ErrNotFound) {
		return notFound(id)
	}
	return err
}
