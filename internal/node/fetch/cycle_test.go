package fetch

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

func TestSchedule(t *testing.T) {
	// Each want has a day of its own, and jobs of ten bytes.
	wants := []Want{{Urgency: OneCopy}, {Urgency: TwoCopies}, {Urgency: TwoCopies}, {Urgency: Bulk}}
	order := func(each int, budget, burst int64) (days []extent.Day) {
		plans := make([][]job, len(wants))
		for i := range plans {
			plans[i] = slices.Repeat([]job{{day: extent.Day(i), bytes: 10}}, each)
		}
		jobs, _ := schedule(wants, plans, budget, burst)
		for _, j := range jobs {
			days = append(days, j.day)
		}
		return days
	}
	require.Equal(t, []extent.Day{0, 0, 1, 2, 1, 2, 3, 3}, order(2, 1000, 1000), "by urgency, and then in turns")
	require.Equal(t, []extent.Day{0}, order(2, 1, 1000), "any budget allows one job")
	require.Equal(t, []extent.Day{0, 0, 1, 2, 1, 2, 3}, order(2, 1000, 1), "the throttle holds back only bulk")
	require.Len(t, order(1000, math.MaxInt64, math.MaxInt64), cycleJobs, "shrunken slices do not last a whole budget")
}
