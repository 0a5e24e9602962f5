package admin

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

const (
	// usualHiddenDays is the most days that time alone hides at once. More is worth a warning.
	usualHiddenDays = 2
	// usualLag is the furthest that the committed time trails the cluster's without a warning.
	usualLag = 24 * time.Hour
)

func describeRetention(c calendar.Calendar) adminapi.Retention {
	if c.Time == 0 {
		return adminapi.Retention{}
	}
	r := adminapi.Retention{Period: adminapi.FormatPeriod(c.Retention), Horizon: &c.Horizon, CommittedTime: adminapi.TimeAt(c.Time)}
	if c.PurgeLine > extent.MinDay {
		r.PurgeLine = &c.PurgeLine
	}
	if c.HorizonFor(c.Time) < c.Floor() {
		r.AppliesFrom = new(extent.DayOf(c.Floor().Start() + c.Retention.Milliseconds()))
	}
	return r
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
	if lag := now.Sub(adminapi.TimeAt(c.Time)); lag > usualLag {
		warnings = append(warnings, fmt.Sprintf(
			"the clocks are %v ahead of the committed time, so rows expire late: check them, unless control has been stopped for that long",
			model.Duration(lag.Round(time.Hour))))
	}
	return warnings
}
