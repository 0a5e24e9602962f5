package adminapi

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Retention is which days the cluster keeps, as the node last heard from control. Until it has, all are absent.
type Retention struct {
	// Period is how long rows are kept, as --retention takes it.
	Period string `json:"retention,omitempty"`
	// Horizon is the first day that clients can read and write.
	Horizon *extent.Day `json:"horizon,omitempty"`
	// PurgeLine is the first day that has not been deleted. It is absent if none has.
	PurgeLine *extent.Day `json:"purge_line,omitempty"`
	// AppliesFrom is when a retention that was lengthened will be met, if days that it asks for had been deleted.
	AppliesFrom *extent.Day `json:"retention_applies_from,omitempty"`
	// CommittedTime is the time by which days expire.
	CommittedTime time.Time `json:"committed_time,omitzero"`
}

// FormatPeriod prefers days, which is how retentions are usually given.
func FormatPeriod(d time.Duration) string {
	const day = 24 * time.Hour
	if d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return model.Duration(d).String()
}

// retentionLine describes the retention for people.
func (r Retention) retentionLine() string {
	if r.Horizon == nil {
		return "not heard from control yet"
	}
	text := fmt.Sprintf("%s; rows from %v on", r.Period, r.Horizon)
	if r.AppliesFrom != nil {
		text += fmt.Sprintf("; earlier ones were deleted, so it applies in full from %v", r.AppliesFrom)
	}
	return text
}
