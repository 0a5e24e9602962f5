package adminapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// Basis names the state of things on which a command was given. Only the command's two handlers know what it counts.
type Basis uint64

// PrepareSuffix makes a command's path that of its first call.
const PrepareSuffix = "/prepare"

// Prepared is the reply to a first call.
type Prepared struct {
	Basis Basis `json:"basis,string"`
}

// ErrOvertaken refuses a command whose Basis is out of date.
var ErrOvertaken = Refuse(http.StatusPreconditionFailed,
	"the command was not carried out, because what it is about has changed since it was given; look again, and repeat it if you still want it")

// prepare makes a command's first call. It returns nil if the node is of a release that has none.
func (c *Client) prepare(ctx context.Context, path string, form url.Values) (*Basis, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, LonePatience, ErrSilent)
	defer cancel()
	reply, err := call[Prepared](ctx, c, http.MethodPost, path+PrepareSuffix, form)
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
