package admin

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

const (
	// usualHiddenDays is the most days that time alone hides at once. More is worth a warning.
	usualHiddenDays = 2
	// usualLag is the furthest that the committed time trails the cluster's without a warning.
	usualLag = 24 * time.Hour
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

func describeRetention(c calendar.Calendar) Retention {
	if c.Time == 0 {
		return Retention{}
	}
	r := Retention{Period: formatPeriod(c.Retention), Horizon: &c.Horizon, CommittedTime: timeAt(c.Time)}
	if c.PurgeLine > extent.MinDay {
		r.PurgeLine = &c.PurgeLine
	}
	if c.HorizonFor(c.Time) < c.Floor() {
		r.AppliesFrom = new(extent.DayOf(c.Floor().Start() + c.Retention.Milliseconds()))
	}
	return r
}

// formatPeriod prefers days, which is how retentions are usually given.
func formatPeriod(d time.Duration) string {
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

// timeWarnings names the rows that are about to be deleted in bulk, and what is wrong with the time.
func timeWarnings(c calendar.Calendar, now time.Time, doubt error) (warnings []string) {
	for _, run := range c.Hidden {
		if run.To-run.From > usualHiddenDays {
			warnings = append(warnings, fmt.Sprintf(
				"rows from %v to %v are hidden, and will be deleted for good in %v: a longer --retention brings them back",
				run.From, run.To-1, model.Duration(run.Left.Round(time.Minute))))
		}
	}
	if c.Time == 0 {
		return warnings
	}
	if doubt != nil {
		return append(warnings, fmt.Sprintf("%v; check the machines' clocks", doubt))
	}
	if lag := now.Sub(timeAt(c.Time)); lag > usualLag {
		warnings = append(warnings, fmt.Sprintf(
			"the clocks are %v ahead of the committed time, so rows expire late: check them, unless control has been stopped for that long",
			model.Duration(lag.Round(time.Hour))))
	}
	return warnings
}
