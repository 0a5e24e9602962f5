package ruler

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// RefusedError is the failure of a query or a write that may work later, and that says nothing of the tenant's rows.
type RefusedError struct {
	Err error
	// Limit says that its cause is one of the tenant's limits, and no trouble of the cluster.
	Limit bool
	// away says that senders are refused too, so that it is an outage.
	away bool
	// waits says that the rule only waits, for senders or for another rule.
	waits bool
	// holds says that the wait is one after an outage, and lasts that no retry for the same slot can end it.
	holds, lasts bool
}

func (e *RefusedError) Error() string { return e.Err.Error() }
func (e *RefusedError) Unwrap() error { return e.Err }

// refused makes a refusal of any error but nil.
func refused(err error) error {
	if err == nil {
		return nil
	}
	return &RefusedError{Err: err}
}

func refusalOf(err error) *RefusedError {
	refusal, _ := errors.AsType[*RefusedError](err)
	return refusal
}

func isRefusal(err error) bool { return refusalOf(err) != nil }

var (
	errHidden        = &RefusedError{Err: groups.ErrTenantDeleted, Limit: true}
	errTenantChanged = &RefusedError{Err: errors.New("the tenant's retention or deletion has just changed"), Limit: true}
)

// whileVisible refuses a reading or a write if the tenant may have been deleted at any time during it, which hides its rows.
func (g *group) whileVisible(f func() error) error {
	before := g.r.View.Tenant(g.Tenant)
	if before.Deletion != nil {
		return errHidden
	}
	err := f()
	if after := g.r.View.Tenant(g.Tenant); after.Deletion != nil || after.Commanded() != before.Commanded() {
		return errTenantChanged
	}
	return err
}

func (g *group) query(ctx context.Context, text string, at time.Time) (samples promql.Vector, warnings []string, err error) {
	ask := func() (err error) {
		samples, warnings, err = g.r.Query(ctx, g.Tenant, text, at)
		return err
	}
	if err = g.whileVisible(ask); errors.Is(err, errTenantChanged) {
		err = g.whileVisible(ask)
	}
	return samples, warnings, err
}
