package rulesapi

import (
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// hasNoGroups reports whether a report failed only because the cluster is at version 6. It has no groups then, and says so as 0.6 did.
func hasNoGroups(err error) bool { return errors.Is(err, compat.ErrUnfinished) }
