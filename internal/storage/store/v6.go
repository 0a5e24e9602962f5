package store

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// isV6Seal reports whether 0.6.0 wrote seal, which then has no anchor. It counts, so that a node stays proven through its upgrade.
func isV6Seal(seal *quorum.Seal) bool { return seal.Mount == 0 }
