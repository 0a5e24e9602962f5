package api

import "net/http"

// checkDeleted refuses the rows of a tenant that is deleted. Senders do not retry a 403.
func (s *server) checkDeleted(name string) error {
	if s.Tenant(name).Deletion != nil {
		return fail(http.StatusForbidden, "tenant %q is deleted, and takes no rows", name)
	}
	return nil
}
