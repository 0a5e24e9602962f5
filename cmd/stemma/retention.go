package main

import (
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
)

// retention is a duration of a day or more. A shorter one is most likely 3m or 3M, meant as months.
type retention time.Duration

func (r *retention) UnmarshalText(text []byte) error {
	parsed, err := parseDuration(string(text))
	if err != nil || parsed < calendar.MinRetention {
		return fmt.Errorf("%q is not a retention of a day or more, such as 90d, 8w or 1y; m and M mean minutes, so write months as days", text)
	}
	*r = retention(parsed)
	return nil
}
