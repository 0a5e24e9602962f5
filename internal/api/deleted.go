package api

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// checkDeleted refuses the rows of a tenant that is deleted. Senders do not retry a 403, so it takes recent news.
func (s *server) checkDeleted(ctx context.Context, name string) error {
	if s.Tenant(name).Deletion != nil && s.RenewDeletion != nil {
		if err := s.RenewDeletion(ctx, name); err != nil {
			return unavailable("%v", err)
		}
	}
	if s.Tenant(name).Deletion != nil {
		return fail(http.StatusForbidden, "tenant %q is deleted, and takes no rows", name)
	}
	return nil
}

// checkBlocks fails a write of which rows were rejected for a deletion of series that has been undone. Senders do not retry a 400 either.
func (s *server) checkBlocks(q *request) error {
	blockedBy, name := q.collector.BlockedBy(), q.lease.tenant
	if len(blockedBy) > 0 && s.RenewDeletion != nil {
		if err := s.RenewDeletion(q.writeContext(), name); err != nil {
			return unavailable("%v", err)
		}
	}
	for _, d := range blockedBy {
		if !s.Tenant(name).Confirms(d.ID) {
			return unavailable("the deletion %v has ended during the write; send it again", d.ID)
		}
	}
	return nil
}

// checkTooOld does the same for rows that were rejected for their age, which a longer retention may have brought within it.
func (s *server) checkTooOld(q *request) error {
	name := q.lease.tenant
	newest, found := q.collector.NewestTooOld()
	if !found || newest < s.Tenant(name).Floor || s.RenewDeletion == nil {
		return nil
	}
	if err := s.RenewDeletion(q.writeContext(), name); err != nil {
		return unavailable("%v", err)
	}
	horizon := s.Horizon()
	if s.HeardHorizon != nil {
		horizon = min(horizon, s.HeardHorizon())
	}
	if newest >= max(horizon.Start(), s.Tenant(name).From()) {
		return unavailable("the retention has just been lengthened; send the rows again")
	}
	return nil
}

// checkBatch judges rows that are about to be saved. By an old policy, they could outlast the tenant's purge.
func (s *server) checkBatch(q *request, batch *rows.Batch) error {
	if s.RenewPolicy != nil {
		if err := s.RenewPolicy(q.writeContext(), batch); err != nil {
			return unavailable("%v", err)
		}
	}
	return cmp.Or(s.checkDeleted(q.writeContext(), q.lease.tenant), s.checkTooOld(q), s.checkPolicy(q.lease.tenant, batch))
}

// checkPolicy fails a batch of which the tenant's policy now hides any row. It is also called once the batch is saved, since the members
// that saved it may have brought a later policy. That takes a 503: a 4xx would say that no row is stored, and an undo shows them.
func (s *server) checkPolicy(name string, batch *rows.Batch) error {
	policy := s.Tenant(name)
	if policy.DeletesAny(batch) {
		return unavailable("a deletion of series covers some of the rows, and was made during the write or is unconfirmed; send it again")
	}
	if batch.Len() == 0 || policy.SureFrom() == math.MinInt64 {
		return nil
	}
	switch oldest, _ := batch.Bounds(); {
	case oldest < policy.From():
		return unavailable("the deletion or retention of tenant %q changed during the write, and hides some of its rows; send it again", name)
	case oldest < policy.SureFrom():
		return unavailable("the deletion or retention of tenant %q is unconfirmed; see `stemma tenants confirm`", name)
	}
	return nil
}
