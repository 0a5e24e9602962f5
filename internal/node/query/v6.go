package query

import "github.com/corvane-telemetry/stemma/internal/core/compat"

// AtV7 reports whether every replica knows of subsets, and of the plans that need version 7.
func (r *Reader) AtV7() bool { return r.cfg.Endpoint.Version() >= compat.V7 }
