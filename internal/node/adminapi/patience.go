package adminapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// No call waits for ever. Work can take long, so while a call waits its node is probed. A load balancer
// may send the probes to other nodes, so the calls whose work the node bounds have a limit too.

const (
	// ProbePause is the time between the probes of a node while a call waits. It has probeLimit to answer.
	ProbePause, probeLimit = 5 * time.Second, 10 * time.Second
	// LonePatience is how long a silent node is waited for if no other can take its place.
	LonePatience = time.Minute
	// callLimit is longer than all of a node's own waits for its peers.
	callLimit = 10 * time.Minute
)

// ErrSilent ends a call whose node has frozen, or is cut off.
var ErrSilent = errors.New("it does not answer; name another node with --addr")

func (c *Client) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	body, err := c.sendBody(ctx, http.MethodGet, "/-/healthy", nil)
	if err == nil {
		defer body.Close()
		_, err = io.Copy(io.Discard, body)
	}
	_, refused := errors.AsType[*Error](err)
	return err == nil || refused
}

// doWatched is do, but gives up once the node has been silent for lonePatience, even within the reply.
func (c *Client) doWatched(req *http.Request) (*http.Response, error) {
	ctx, end := context.WithCancelCause(req.Context())
	go func() {
		for heard := time.Now(); sched.Sleep(ctx, sched.Real, ProbePause); {
			if c.answers(ctx) {
				heard = time.Now()
			} else if time.Since(heard) >= LonePatience {
				end(ErrSilent)
			}
		}
	}()
	resp, err := c.do(req.WithContext(ctx))
	if err != nil {
		if end(nil); errors.Is(context.Cause(ctx), ErrSilent) {
			err = fmt.Errorf("%s: %w", c.base, ErrSilent)
		}
		return nil, err
	}
	resp.Body = watchedBody{resp.Body, end}
	return resp, nil
}

// watchedBody ends the probes when it is closed.
type watchedBody struct {
	io.ReadCloser
	end context.CancelCauseFunc
}

func (b watchedBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}
