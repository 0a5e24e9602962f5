package census

import "github.com/corvane-telemetry/stemma/internal/core/compat"

// Build returns what the node runs. Release 0.6 reports its commit in place of a number, and no cluster version.
func (r *Report) Build() compat.Build {
	if r.Supports == 0 {
		return compat.Previous()
	}
	return compat.Build{Release: r.Version, Supports: r.Supports}
}
