package sim

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// checkExact requires that each row of a part that says it is exact is of a write that the part claims. Queries rely on that.
func (l *ledger) checkExact(claimed extent.Extent, found rowSet) error {
	if l.renamed { // a restore has given rows under ids that the ledger has not seen
		return nil
	}
	keys, beyond := claimed.Keys(), 0
	for r := range found {
		if keys.Contains(r.series.Key) && !r.isIn(claimed) {
			beyond++
		}
	}
	if beyond > 0 {
		return fmt.Errorf("says that it is exact, but has %d rows beyond its extent", beyond)
	}
	return nil
}
