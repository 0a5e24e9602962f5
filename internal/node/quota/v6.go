package quota

import (
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Enabled returns why limits cannot be set yet, or nil. They are rows of an annex, which version 6 lacks.
func (s *Service) Enabled() error {
	return s.cfg.View.ClusterVersion().Require(compat.V7, "setting limits for the whole cluster")
}

// counters is Members, but each node counts for itself while others may not know the call.
func (s *Service) counters(tenant string) []quorum.NodeID {
	if s.cfg.View.ClusterVersion() < compat.V7 {
		s.countedAlone.Store(true)
		return []quorum.NodeID{s.cfg.View.Self()}
	}
	if s.countedAlone.Load() { // the others have admitted series too
		s.counter.LimitsChanged()
		s.countedAlone.Store(false)
	}
	return s.Members(tenant)
}
