package admin

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// errEarlierNode is what a Client makes of a node of release 0.6, which knows nothing of upgrades.
var errEarlierNode = fmt.Errorf("that node still runs release %s; upgrade it, or name another with --addr", compat.Previous().Release)

// build returns what the node runs. Release 0.6 reports its commit in place of a number, and no cluster version.
func (r *report) build() compat.Build {
	if r.Supports == 0 {
		return compat.Previous()
	}
	return compat.Build{Release: r.Version, Supports: r.Supports}
}
