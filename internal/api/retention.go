package api

import (
	"fmt"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// oldest returns the first time for which a tenant takes rows.
func (s *server) oldest(name string) int64 { return max(s.Horizon().Start(), s.Tenant(name).From()) }

// retentionStatus tells one who brings history how far back it may go, and which cluster it would go to.
// The tenure changes whenever that cluster may have been rolled back.
func (s *server) retentionStatus(w http.ResponseWriter, r *http.Request) {
	s.AwaitStart(r.Context())
	name := tenant.From(r.Context())
	err := s.checkDeleted(r.Context(), name)
	if cause := s.Serving(); cause != nil {
		err = unavailable("%v", cause)
	}
	if err != nil {
		denying(asFailure(err)).ServeHTTP(w, r)
		return
	}
	data := map[string]any{"cluster": fmt.Sprint(s.Cluster()), "tenure": fmt.Sprintf("%x", s.Tenure()), "tenant": name, "oldest_timestamp": s.oldest(name)}
	writeJSON(w, http.StatusOK, map[string]any{"status": "success", "data": data})
}
