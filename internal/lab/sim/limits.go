package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Limits stands for an operator who changes one tenant's limit. Its changes must not overlap.
type Limits struct {
	c       *Cluster
	changes []*groupChange
}

// StartLimits has each start of a node follow the limits, from now on.
func (c *Cluster) StartLimits() *Limits {
	c.ledger.withLimits = true
	following := map[*node.Node]bool{}
	c.main.Go(func() {
		for sched.Sleep(context.Background(), c.main, 100*time.Millisecond) {
			for _, h := range c.Hosts {
				if h.Serving() && !following[h.Node] {
					n := h.Node
					following[n] = true
					h.Process.Go(func() { n.Quota.Run(context.Background()) })
				}
			}
		}
	})
	return &Limits{c: c}
}

// Prepare makes the first call of a change to a new value. The result makes the second.
func (l *Limits) Prepare(via *Host) (finish func() error, _ error) {
	change := &groupChange{len(l.changes) + 1, never}
	l.changes = append(l.changes, change)
	req := adminapi.LimitsChange{Tenants: []string{Ruled}, Values: map[quota.Limit]quota.Value{quota.ActiveSeries: quota.Value(strconv.Itoa(change.revision))}}
	var version adminapi.Basis
	err := via.Do(func(ctx context.Context, n *node.Node) (err error) {
		version, err = n.Admin.PrepareLimits(ctx, req)
		return err
	})
	return func() error {
		return via.Do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.SetLimits(ctx, version, req)
			return err
		})
	}, err
}

// Set makes both calls.
func (l *Limits) Set(via *Host) error {
	finish, err := l.Prepare(via)
	if err == nil {
		err = finish()
	}
	if l.c.World.Tracef("set the limit to %d via %s: %v", len(l.changes), via, err); err == nil {
		l.changes[len(l.changes)-1].ended = l.c.World.Elapsed()
	}
	return err
}

// Check requires that the limit by which a node would refuse a series, and the one that it lists, are
// as the last confirmed change or a later one left them. It returns an error if the list is refused or marked.
func (l *Limits) Check(via *Host) error {
	return via.Do(func(ctx context.Context, n *node.Node) error {
		asked := l.c.World.Elapsed()
		var values []quota.Value
		if n.Quota.Confirm(ctx) {
			values = append(values, n.Quota.Settings().Values[Ruled][quota.ActiveSeries])
		}
		list, err := n.Admin.Limits(ctx, Ruled)
		if err != nil {
			return err
		} else if len(list.Warnings) > 0 {
			return fmt.Errorf("%w: %q", errPartial, list.Warnings)
		}
		for _, value := range append(values, list.Tenants[Ruled][quota.ActiveSeries]) {
			if revision, _ := strconv.Atoi(string(value)); !mayBeAt(l.changes, revision, asked) { // 0 is unset
				l.c.Failf("%s has the limit %q, which a confirmed change has ended or nobody has set; it enforces %v", via, value, values)
			}
		}
		return nil
	})
}

// ExploreLimits is Explore with an operator who changes a limit through the storm. Afterwards every node must be able to enforce it.
func ExploreLimits(seed uint64, opts Options) (Stats, error) {
	settings := randomSettings(rand.New(rand.NewPCG(seed, 0))) //nolint:gosec // a run must be repeatable
	return Play(seed, settings, opts, func(c *Cluster) {
		l := c.StartLimits()
		ctx, cancel := context.WithCancel(context.Background())
		awaitOperator := c.Go(func() {
			for c.rest(ctx, time.Second) {
				c.writeOnce(ctx)
				if via := c.anyServing(); via != nil && c.rand.IntN(3) == 0 {
					_ = l.Set(via) // it may fail
				} else if via != nil {
					_ = l.Check(via) // a refusal breaks no promise
				}
			}
		})
		c.Sleep(15 * time.Second)
		newStorm(c, c.anyMachine()).rage()
		cancel()
		awaitOperator()
		c.Settle()
		c.Await("every node has confirmed the limits", func() bool {
			return !slices.ContainsFunc(c.Hosts, func(h *Host) bool { return h.Serving() && h.Node.Quota.Standing() != quota.Confirmed })
		})
		if err := l.Check(c.anyServing()); err != nil && !errors.Is(err, errPartial) {
			c.Failf("the limits cannot be read: %w", err)
		}
	})
}
