package admin

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
)

// A request can wait in a frozen node long after the operator has given it up. So a command takes two calls. The first
// changes nothing, and returns a Basis. The second carries that, and cannot overturn anything that was confirmed since.

type basisKey struct{}

// WithBasis returns the context for a command's second call.
func WithBasis(ctx context.Context, b adminapi.Basis) context.Context {
	return context.WithValue(ctx, basisKey{}, &b)
}

// basisOf returns the basis of the command that is being served, or nil.
func basisOf(ctx context.Context) *adminapi.Basis {
	b, _ := ctx.Value(basisKey{}).(*adminapi.Basis)
	return b
}

// ControlBasis is the first call of every command that control orders by its epochs.
func (a *Admin) ControlBasis(ctx context.Context) (adminapi.Basis, error) {
	overview, err := tell(ctx, a, wire.GetOverview, &wire.Empty{})
	if err != nil {
		return 0, err
	}
	return adminapi.Basis(overview.Epoch), nil
}

func (a *Admin) prepareControl(ctx context.Context, _ *form) (adminapi.Basis, error) {
	return a.ControlBasis(ctx)
}

// epochOf is basisOf for such a command.
func epochOf(ctx context.Context) *quorum.Epoch { return (*quorum.Epoch)(basisOf(ctx)) }

// basisOfAll stands for the holes and doubts that "all" means. There can be more of those than a request could list.
func basisOfAll(ids []string) adminapi.Basis {
	return adminapi.Basis(xxh3.HashString(strings.Join(phrase.SortedSet(ids), " ")))
}

// checkAll fails if "all" has come to mean other holes or doubts than in the first call.
func checkAll(ctx context.Context, ids []string) error {
	if b := basisOf(ctx); b != nil && *b != basisOfAll(ids) {
		return adminapi.ErrOvertaken
	}
	return nil
}

// routeCommand serves both calls of a command. For a client that makes only the second, the node makes the first,
// and then goes on only if the client still waits.
func routeCommand(mux *http.ServeMux, path string, prepare func(context.Context, *form) (adminapi.Basis, error), serve func(context.Context, *form) (any, error)) {
	routePrepare(mux, path, prepare)
	mux.Handle("POST "+adminapi.Prefix+path, serveJSON(func(ctx context.Context, f *form) (any, error) {
		basis := adminapi.Basis(optional(f, "basis", func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }))
		if !f.Form.Has("basis") {
			awaited := hangup.WithOneCall(ctx)
			basis, f.err = prepare(ctx, f)
			f.err = cmp.Or(f.err, hangup.Check(awaited))
		}
		if f.err != nil {
			return nil, f.err
		}
		return serve(WithBasis(ctx, basis), f)
	}))
}

func routePrepare(mux *http.ServeMux, path string, prepare func(context.Context, *form) (adminapi.Basis, error)) {
	mux.Handle("POST "+adminapi.Prefix+path+adminapi.PrepareSuffix, serveJSON(func(ctx context.Context, f *form) (any, error) {
		basis, err := prepare(ctx, f)
		return adminapi.Prepared{Basis: basis}, err
	}))
}
