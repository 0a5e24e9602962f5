package adminapi

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A backup or a restore can run for hours, and any node can take its steps. So if its node dies or freezes, it goes on
// through another. If it reaches no other it goes on waiting, since the node may only be paused.

const (
	// othersTried is how many nodes are tried each time that the present one does not answer.
	othersTried = 3
	// resendAfter is how long a step waits before it is sent again, if other nodes may be answering the probes. It doubles each time.
	resendAfter = 45 * time.Second
)

var errResend = errors.New("the step is to be sent again")

// detour chooses the node that takes the steps of one command.
type detour struct {
	via atomic.Pointer[Client]
	// first is the first outline. It names the cluster and its nodes.
	first atomic.Pointer[backup.Outline]
}

// stepAround is takeStep, through whichever node answers.
func stepAround[Reply any](ctx context.Context, d *detour, path string, req any) (*Reply, error) {
	for limit := resendAfter; ; {
		via := d.via.Load()
		resend := time.Now().Add(limit)
		watched, end := context.WithCancelCause(ctx)
		go func() { end(d.watch(watched, via, resend)) }()
		reply, err := TakeStep[Reply](watched, via, path, req)
		end(nil)
		if _, refused := errors.AsType[*Error](err); err == nil || refused || ctx.Err() != nil {
			return reply, err
		}
		switch cause := context.Cause(watched); {
		case errors.Is(cause, ErrSilent):
			return nil, fmt.Errorf("%s: %w", via.base, ErrSilent)
		case errors.Is(cause, errResend):
			limit *= 2
		case !d.leaves(ctx, via):
			return nil, err
		}
	}
}

// watch returns once a step should no longer wait for a node.
func (d *detour) watch(ctx context.Context, via *Client, resend time.Time) error {
	for heard := time.Now(); sched.Sleep(ctx, sched.Real, ProbePause); {
		switch {
		case via.answers(ctx):
			if heard = time.Now(); !heard.Before(resend) && !d.isNode(via) {
				return errResend
			}
		case d.leave(ctx, via):
			return nil
		case d.first.Load() == nil && time.Since(heard) >= LonePatience:
			return ErrSilent
		}
	}
	return nil
}

// isNode reports whether a client is known to call one node, and no load balancer.
func (d *detour) isNode(via *Client) bool {
	first := d.first.Load()
	return first != nil && slices.Contains(first.URLs, via.base)
}

// leaves reports whether a step that broke off can be taken through another node.
func (d *detour) leaves(ctx context.Context, via *Client) bool {
	return d.via.Load() != via || (d.first.Load() != nil && !via.answers(ctx) && d.leave(ctx, via))
}

// leave looks for a ready node of the same cluster, and reports whether the steps now go to another than via.
func (d *detour) leave(ctx context.Context, via *Client) bool {
	first := d.first.Load()
	if first == nil {
		return false
	}
	scheme, _, _ := strings.Cut(via.base, "://")
	tried := 0
	for _, i := range rand.Perm(len(first.URLs)) {
		if d.via.Load() != via || tried == othersTried {
			break
		}
		other := via.At(strings.TrimSuffix(first.URLs[i], "/"))
		if other.base == via.base || !strings.HasPrefix(other.base, scheme+"://") { // a token must not lose its TLS
			continue
		}
		tried++
		probe, cancel := context.WithTimeout(ctx, probeLimit)
		outline, err := TakeStep[backup.Outline](probe, other, OutlinePath, &backup.Inquiry{})
		if cancel(); err == nil && outline.Cluster == first.Cluster {
			d.via.CompareAndSwap(via, other)
		}
	}
	return d.via.Load() != via
}
