package memo

import "github.com/corvane-telemetry/stemma/internal/core/compat"

const waitsForUpgrade = "metadata and exemplars are kept only after `stemma upgrade finish`"

// enabled reports whether every node knows the calls.
func (s *Service) enabled() bool { return s.cfg.View.ClusterVersion() >= compat.V7 }
