package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
)

// A request can wait in a frozen node long after the operator has given it up. So a command takes two calls. The first
// changes nothing, and returns a Basis. The second carries that, and cannot overturn anything that was confirmed since.

// Basis names the state of things on which a command was given. Only the command's two handlers know what it counts.
type Basis uint64

// prepareSuffix makes a command's path that of its first call.
const prepareSuffix = "/prepare"

// prepared is the reply to a first call.
type prepared struct {
	Basis Basis `json:"basis,string"`
}

var errOvertaken = refuse(http.StatusPreconditionFailed,
	"the command was not carried out, because what it is about has changed since it was given; look again, and repeat it if you still want it")

type basisKey struct{}

// WithBasis returns the context for a command's second call.
func WithBasis(ctx context.Context, b Basis) context.Context {
	return context.WithValue(ctx, basisKey{}, &b)
}

// basisOf returns the basis of the command that is being served, or nil.
func basisOf(ctx context.Context) *Basis {
	b, _ := ctx.Value(basisKey{}).(*Basis)
	return b
}

// ControlBasis is the first call of every command that control orders by its epochs.
func (a *Admin) ControlBasis(ctx context.Context) (Basis, error) {
	overview, err := tell(ctx, a, wire.GetOverview, &wire.Empty{})
	if err != nil {
		return 0, err
	}
	return Basis(overview.Epoch), nil
}

func (a *Admin) prepareControl(ctx context.Context, _ *form) (Basis, error) {
	return a.ControlBasis(ctx)
}

// epochOf is basisOf for such a command.
func epochOf(ctx context.Context) *quorum.Epoch { return (*quorum.Epoch)(basisOf(ctx)) }

// basisOfAll stands for the holes and doubts that "all" means. There can be more of those than a request could list.
func basisOfAll(ids []string) Basis { return Basis(xxh3.HashString(strings.Join(sortedSet(ids), " "))) }

// checkAll fails if "all" has come to mean other holes or doubts than in the first call.
func checkAll(ctx context.Context, ids []string) error {
	if b := basisOf(ctx); b != nil && *b != basisOfAll(ids) {
		return errOvertaken
	}
	return nil
}

// routeCommand serves both calls of a command. For a client that makes only the second, the node makes the first,
// and then goes on only if the client still waits.
func routeCommand(mux *http.ServeMux, path string, prepare func(context.Context, *form) (Basis, error), serve func(context.Context, *form) (any, error)) {
	routePrepare(mux, path, prepare)
	mux.Handle("POST "+Prefix+path, serveJSON(func(ctx context.Context, f *form) (any, error) {
		basis := Basis(optional(f, "basis", func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }))
		if !f.Form.Has("basis") {
			basis, f.err = prepare(ctx, f)
			f.err = cmp.Or(f.err, hangup.Check(ctx))
		}
		if f.err != nil {
			return nil, f.err
		}
		return serve(WithBasis(ctx, basis), f)
	}))
}

func routePrepare(mux *http.ServeMux, path string, prepare func(context.Context, *form) (Basis, error)) {
	mux.Handle("POST "+Prefix+path+prepareSuffix, serveJSON(func(ctx context.Context, f *form) (any, error) {
		basis, err := prepare(ctx, f)
		return prepared{basis}, err
	}))
}

// prepare makes a command's first call. It returns nil if the node is of a release that has none.
func (c *Client) prepare(ctx context.Context, path string, form url.Values) (*Basis, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, lonePatience, ErrSilent)
	defer cancel()
	reply, err := call[prepared](ctx, c, http.MethodPost, path+prepareSuffix, form)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == http.StatusNotFound {
		return nil, nil
	}
	return &reply.Basis, unanswered(err, "nothing was changed")
}

// command makes both calls of a command.
func command[Reply any](ctx context.Context, c *Client, path string, form url.Values) (reply Reply, err error) {
	basis, err := c.prepare(ctx, path, form)
	if err != nil {
		return reply, err
	} else if basis != nil {
		form.Set("basis", strconv.FormatUint(uint64(*basis), 10))
	}
	reply, err = call[Reply](ctx, c, http.MethodPost, path, form)
	return reply, unanswered(err, mayBeMade)
}

const mayBeMade = "the change may have been made, or may be made later: repeat the command, or give its opposite"

// unanswered adds what has become of a command, unless the error is the node's own word.
func unanswered(err error, outcome string) error {
	if refusal, ok := errors.AsType[*Error](err); err == nil || (ok && !refusal.fromProxy()) {
		return err
	}
	return fmt.Errorf("%w; %s", err, outcome)
}

// fromProxy reports whether a load balancer has answered in place of a node.
func (e *Error) fromProxy() bool {
	return e.Code == http.StatusBadGateway || e.Code == http.StatusGatewayTimeout
}
