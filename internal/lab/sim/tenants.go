package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// Doomed and Namesake are tenants whose names have one hash, so that their series have the same keys.
const (
	Doomed   = "svc-5121"
	Namesake = "svc-20830"
)

// withNamesakes gives the series of the first two tenants to Doomed and Namesake.
func withNamesakes(series []*rows.Series, perTenant int) []*rows.Series {
	for i, s := range series[:2*perTenant] {
		series[i] = rows.NewSeries([]string{Doomed, Namesake}[i/perTenant], s.Labels)
	}
	return series
}

// fate is what an operator has done to one tenant.
type fate struct {
	// orders are the operator's commands so far. The first stands for the time before any.
	orders []order
	// purgeable is the time before which its rows may have left the disks.
	purgeable int64
	// deletions are those of its series.
	deletions []*Deletion
}

// An order hides the rows before a line. Until it has ended, queries may go by any line.
type order struct {
	ended time.Duration
	line  int64
}

func (l *ledger) fateOf(tenant string) *fate {
	if l.fates[tenant] == nil {
		l.fates[tenant] = &fate{orders: []order{{line: math.MinInt64}}, purgeable: math.MinInt64}
	}
	return l.fates[tenant]
}

// lines returns the lowest and the highest line that a query which began at asked may have gone by.
func (f *fate) lines(asked time.Duration) (lowest, highest int64) {
	lowest, highest = math.MaxInt64, math.MinInt64
	for _, o := range slices.Backward(f.orders) {
		if o.ended == never {
			return math.MinInt64, math.MaxInt64
		}
		lowest, highest = min(lowest, o.line), max(highest, o.line)
		if o.ended < asked {
			break
		}
	}
	return lowest, highest
}

// mayBeHidden reports whether a query that began at asked may leave the row out for its tenant's sake.
func (r *Row) mayBeHidden(asked time.Duration) bool {
	_, highest := r.fate.lines(asked)
	return r.time < highest || r.mayBeDeleted(asked)
}

// mayBePurged reports whether an operator has let the row leave the disks.
func (r *Row) mayBePurged() bool { return r.time < r.fate.purgeable || r.mayBeErased() }

// checkHidden fails if a whole answer shows what an operator had hidden before it was asked for.
func (l *ledger) checkHidden(req query.Request, asked time.Duration, answer query.Result) error {
	lowest, _ := l.fateOf(req.Tenant).lines(asked)
	for _, s := range answer.Series {
		if answer.Gaps.IsEmpty() && (lowest == math.MaxInt64 || (s.Len() > 0 && s.Times[0] < lowest)) {
			return fmt.Errorf("the answer has rows of %v that are hidden", s.Series)
		}
	}
	return nil
}

// Order repeats a command about one tenant until control carries it out or refuses it, and tells the ledger the outcome.
func (c *Cluster) Order(tenant string, command func(context.Context, *admin.Admin) (adminapi.Tenants, error)) error {
	f := c.ledger.fateOf(tenant)
	before := f.orders[len(f.orders)-1].line
	f.orders = append(f.orders, order{ended: never})
	wasPurgeable := f.purgeable
	f.purgeable = math.MaxInt64
	var reply adminapi.Tenants
	err := c.Operate(func(ctx context.Context, n *node.Node) (err error) {
		reply, err = command(ctx, n.Admin)
		return err
	})
	c.note("tenant's policy changed", tenant, reply.Message, err)
	done := &f.orders[len(f.orders)-1]
	if done.ended = c.World.Elapsed(); err != nil {
		done.line, f.purgeable = before, wasPurgeable
		return err
	}
	t := reply.Tenants[0]
	done.line, f.purgeable = lineAt(t.RowsFrom), lineAt(t.PurgedBefore)
	if t.State != "active" {
		done.line = math.MaxInt64
	}
	if c.PurgeAfter != 0 { // the default outlasts any run
		f.purgeable = done.line
	}
	return nil
}

func lineAt(t time.Time) int64 {
	if t.IsZero() {
		return math.MinInt64
	}
	return t.UnixMilli()
}

// DeleteTenant is an Order to delete a tenant, or to undo that.
func (c *Cluster) DeleteTenant(req adminapi.DeleteRequest) error {
	req.Reason = "simulated"
	return c.Order(req.Name, func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) { return a.DeleteTenant(ctx, req) })
}

// SetRetention is an Order to give a tenant a retention. The ledger does not follow its horizon past midnight.
func (c *Cluster) SetRetention(tenant string, retention time.Duration) error {
	return c.Order(tenant, func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
		return a.SetRetention(ctx, []string{tenant}, retention, false)
	})
}

// Holders returns the addresses of the hosts whose disks have a row of a tenant from before a time.
func (c *Cluster) Holders(tenant string, before int64) []string {
	return c.holdersBy(auditor{}, tenant, before)
}

func (c *Cluster) holdersBy(a auditor, tenant string, before int64) (addrs []string) {
	var holders hostSet
	for r, hosts := range c.auditWith(a) {
		if r.series.Tenant == tenant && r.time < before {
			holders |= hosts
		}
	}
	for _, h := range c.hostsIn(holders) {
		addrs = append(addrs, h.Addr)
	}
	return addrs
}

// meddle deletes Doomed and brings it back, again and again while a storm lasts, and may end by deleting it for good.
func (s *storm) meddle() {
	if err := s.SetRetention(Doomed, 0); err != nil { // so that it exists, rows or not
		s.Failf("set a retention: %w", err)
	}
	for s.rest(s.ctx, 2*s.gap) {
		req := adminapi.DeleteRequest{Name: Doomed, Undo: s.World.Chance(0.5)}
		req.Now = !req.Undo && s.World.Chance(0.2)
		if err := s.DeleteTenant(req); err != nil && !req.Undo { // only an undo can come too late
			s.Failf("delete a tenant: %w", err)
		}
	}
}

// decidePolicies does what an operator would about an unconfirmed policy, which only the loss of control's data explains.
func (c *Cluster) decidePolicies() {
	for _, name := range c.Hosts[0].Node.View.Tenants().Unconfirmed() {
		if !c.harm.controlLost {
			c.Failf("the policy of %s is unconfirmed, though control has lost nothing", name)
		}
		command := func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
			return a.ConfirmPolicies(ctx, []string{name}, false)
		}
		if len(c.ledger.fateOf(name).deletions) > 0 {
			c.decideSeries(name)
		} else if line, _ := c.ledger.fateOf(name).lines(c.World.Elapsed() + 1); line == math.MinInt64 {
			command = func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
				return a.DeleteTenant(ctx, adminapi.DeleteRequest{Name: name, Undo: true})
			}
		}
		if err := c.Order(name, command); err != nil {
			c.Failf("decide the policy of %s: %w", name, err)
		}
	}
}

// awaitErased waits, in a cluster that has settled, until no disk has a row that control has purged.
func (c *Cluster) awaitErased() {
	floor := c.Hosts[0].Node.View.Tenant(Doomed).KeptFrom()
	for began := c.World.Elapsed(); ; c.Sleep(10 * time.Second) {
		holders := c.Holders(Doomed, floor)
		if len(holders) == 0 {
			return
		}
		if c.giveUpKeptLogs(); c.World.Elapsed()-began > 2*Deadline { // a head may wait that long for its flush
			if holders = c.holdersBy(auditor{without: c.keptForLosses()}, Doomed, floor); len(holders) > 0 {
				c.Failf("%v still have purged rows", holders)
			}
			return
		}
	}
}

// keptForLosses finds the files that erasing waits for, as the manual says: those that a node cannot read,
// and keeps since they may have the rows of an accepted loss. They count only if status warns of them.
func (c *Cluster) keptForLosses() func(*Host) []string {
	lost := slices.ContainsFunc(c.Table(), func(r *quorum.Record) bool { return len(r.Losses) > 0 })
	warnings := strings.Join(c.Status(c.Hosts[0]).Warnings, " ")
	return func(h *Host) []string {
		if !lost || !h.Serving() {
			return nil
		}
		return slices.DeleteFunc(h.Node.Store.Unread(), func(name string) bool { return !strings.Contains(warnings, name) })
	}
}
