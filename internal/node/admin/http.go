package admin

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxFormBytes bounds a request's body.
const maxFormBytes = 1 << 20

// Handler serves the API under Prefix, and the status page at "/". The caller
// authenticates requests, and refuses those that another site has a browser make.
func (a *Admin) Handler() http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, serve func(context.Context, *form) (any, error)) {
		mux.Handle(method+" "+adminapi.Prefix+path, serveJSON(serve))
	}
	route("GET", "status", func(ctx context.Context, _ *form) (any, error) { return a.Status(ctx), nil })
	route("GET", "holes", func(ctx context.Context, _ *form) (any, error) { return a.Holes(ctx) })
	route("GET", "parts", func(ctx context.Context, f *form) (any, error) { return a.Parts(ctx, f.node()) })
	route("GET", "lineage/{part}", a.getLineage)
	route("GET", "ok-to-stop", a.getOkToStop)
	routeCommand(mux, "holes/accept", a.prepareAccept, a.postAccept)
	routeCommand(mux, "holes/settle", a.prepareControl, func(ctx context.Context, _ *form) (any, error) { return a.Settle(ctx) })
	routeCommand(mux, "holes/dismiss", func(ctx context.Context, _ *form) (adminapi.Basis, error) { return a.DismissBasis(ctx) }, a.postDismiss)
	routeCommand(mux, "drain", a.prepareControl, a.postDrain)
	routeCommand(mux, "forget", func(ctx context.Context, f *form) (adminapi.Basis, error) { return a.ForgetBasis(ctx, f.node()) }, a.postForget)
	routeCommand(mux, "throttle", a.prepareControl, a.postThrottle)
	route("POST", "upgrade/finish", func(ctx context.Context, _ *form) (any, error) { return a.FinishUpgrade(ctx) })
	route("POST", string(adminapi.Compact), a.postCompact)
	for _, job := range []adminapi.Job{adminapi.Flush, adminapi.Scrub} {
		route("POST", string(job), func(ctx context.Context, f *form) (any, error) { return a.Run(ctx, job, f.node()) })
	}
	mux.HandleFunc("POST "+adminapi.Prefix+"verify", a.postVerify)
	mux.HandleFunc("POST "+adminapi.Prefix+adminapi.JobPath, a.postJob)
	a.routeSalvage(mux)
	a.routeBackup(mux)
	a.routeTenants(mux)
	servePage(mux)
	return mux
}

func (a *Admin) getLineage(ctx context.Context, f *form) (any, error) {
	id, err := lineage.ParsePartID(f.PathValue("part"))
	if err != nil {
		return nil, adminapi.Refuse(http.StatusBadRequest, "%v", err)
	}
	return a.Lineage(ctx, id)
}

func (a *Admin) getOkToStop(ctx context.Context, f *form) (any, error) {
	var nodes []quorum.NodeID
	for _, id := range f.Form["node"] {
		nodes = append(nodes, quorum.NodeID(id))
	}
	if machine := f.Form.Get("machine"); machine != "" {
		on, err := a.nodesOn(machine)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, on...)
	}
	return a.OkToStop(ctx, nodes, f.Form.Get("zone"))
}

func (a *Admin) postAccept(ctx context.Context, f *form) (any, error) {
	req := adminapi.AcceptRequest{
		IDs: f.Form["id"], All: optional(f, "all", strconv.ParseBool), Reason: f.Form.Get("reason"),
		DryRun: optional(f, "dry_run", strconv.ParseBool), From: optional(f, "from", ParseTime), To: optional(f, "to", ParseTime),
	}
	if f.err != nil {
		return nil, f.err
	}
	return a.Accept(ctx, req)
}

func (a *Admin) postDrain(ctx context.Context, f *form) (any, error) {
	f.require("node")
	undo := optional(f, "undo", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.Drain(ctx, f.node(), undo)
}

func (a *Admin) postForget(ctx context.Context, f *form) (any, error) {
	f.require("node")
	force := optional(f, "force", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.Forget(ctx, f.node(), force)
}

func (a *Admin) postCompact(ctx context.Context, f *form) (any, error) {
	job := adminapi.Compact
	if optional(f, "force", strconv.ParseBool) {
		job = adminapi.ForcedCompact
	}
	if f.err != nil {
		return nil, f.err
	}
	return a.Run(ctx, job, f.node())
}

func (a *Admin) postThrottle(ctx context.Context, f *form) (any, error) {
	f.require("bytes_per_second")
	rate := optional(f, "bytes_per_second", parseInt)
	if f.err != nil {
		return nil, f.err
	}
	return a.Throttle(ctx, rate)
}

// postVerify streams a Verification a line. Only the last is done, so a stream
// that breaks off cannot pass for a result.
func (a *Admin) postVerify(w http.ResponseWriter, r *http.Request) {
	var latest atomic.Pointer[adminapi.Verification]
	latest.Store(&adminapi.Verification{})
	adminapi.Stream(w, latest.Load, func() *adminapi.Verification {
		return new(a.Verify(r.Context(), func(v adminapi.Verification) { latest.Store(&v) }))
	})
}

func serveJSON(serve func(context.Context, *form) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var reply any
		r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
		err := r.ParseForm()
		if err != nil {
			err = adminapi.Refuse(http.StatusBadRequest, "bad parameters: %v", err)
		} else {
			reply, err = serve(r.Context(), &form{Request: r})
		}
		adminapi.WriteJSON(w, reply, err)
	}
}

// form is a request's parameters, from its query or its body, and the first that was bad.
type form struct {
	*http.Request
	err error
}

func (f *form) node() quorum.NodeID { return quorum.NodeID(f.Form.Get("node")) }

func (f *form) require(name string) {
	if f.err == nil && f.Form.Get(name) == "" {
		f.err = adminapi.Refuse(http.StatusBadRequest, "parameter %s is required", name)
	}
}

// optional parses a parameter, which is zero only if it is absent: a bare
// "dry_run" must not be taken for false.
func optional[T any](f *form, name string, parse func(string) (T, error)) (value T) {
	if f.err != nil || !f.Form.Has(name) {
		return value
	}
	value, err := parse(f.Form.Get(name))
	if err != nil {
		f.err = adminapi.Refuse(http.StatusBadRequest, "parameter %s: %v", name, err)
	}
	return value
}

func parseInt(s string) (int64, error) { return strconv.ParseInt(s, 10, 64) }

// ParseTime reads RFC 3339 or Unix seconds, as Prometheus's API does.
func ParseTime(s string) (time.Time, error) {
	const year10000 = 253402300800
	if seconds, err := strconv.ParseFloat(s, 64); err == nil && seconds >= 0 && seconds < year10000 {
		return adminapi.TimeAt(int64(math.Round(seconds * 1000))), nil
	}
	t, err := time.Parse(time.RFC3339Nano, s)
	if err != nil {
		return t, errors.New(strconv.Quote(s) + " is neither Unix seconds nor a time like 2027-01-05T03:00:00Z")
	}
	return t, nil
}

func (a *Admin) postJob(w http.ResponseWriter, r *http.Request) {
	job, node := adminapi.Job(r.URL.Query().Get("job")), quorum.NodeID(r.URL.Query().Get("node"))
	if !slices.Contains([]adminapi.Job{adminapi.Flush, adminapi.Compact, adminapi.ForcedCompact, adminapi.Scrub}, job) {
		adminapi.WriteJSON(w, nil, adminapi.Refuse(http.StatusBadRequest, "%.40q is no job", job))
		return
	}
	adminapi.StreamJob(w, func() (adminapi.Done, error) { return a.Run(r.Context(), job, node) })
}

// Routes returns the Handler of no node, for the tests that walk its routes.
func Routes() http.Handler {
	budget := pace.New(pace.Config{Runtime: sched.Real, Memory: memory.NewPool(sched.Real, 1<<30)})
	return (&Admin{Backups: new(backup.Server), cfg: Config{Budget: budget}}).Handler()
}
