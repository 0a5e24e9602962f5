package api

import (
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// checkDeleted refuses the rows of a tenant that is deleted. Senders do not retry a 403.
func (s *server) checkDeleted(name string) error {
	if s.Tenant(name).Deletion != nil {
		return fail(http.StatusForbidden, "tenant %q is deleted, and takes no rows", name)
	}
	return nil
}

// checkBatch is checkDeleted for rows that are about to be saved. By an old rule, they could outlast the tenant's purge.
func (s *server) checkBatch(q *request, batch *rows.Batch) error {
	if s.RenewRule != nil {
		if err := s.RenewRule(q.writeContext(), batch); err != nil {
			return unavailable("%v", err)
		}
	}
	return s.checkDeleted(q.lease.tenant)
}
