package history

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
)

// Episodes follow each other so closely that they and their waits excuse nearly every slot of a rule. So a run rests after its last.

const (
	// episodesPerRest is how often it does besides, with Load.Rest.
	episodesPerRest = 5
	shortestRest    = 2 * ruleInterval
)

// rest follows an episode. It waits until every group has resumed after its takeover, and then for Load.Rest. It returns how long that took.
func (t *trial) rest(ctx context.Context, ruled Tokens) time.Duration {
	began := time.Now()
	t.log("resting")
	sleep(ctx, rulegaps.Takeover)
	t.auditRules(ctx, ruled)
	sleep(ctx, max(t.load.Rest, shortestRest))
	return time.Since(began)
}

// excuses returns the times in which episodes let a group miss slots, given those that it has recorded. A run that rests holds the
// cluster to a mere takeover after an episode that it promises to serve through. After any other, the wait ends with the group's next slot.
func (c *checker) excuses(recorded []int64) (spans rulegaps.Faults) {
	for _, f := range c.faults {
		if !f.Fault.Episode {
			continue
		}
		from, to := c.run.Began.Add(f.Start), c.run.Began.Add(f.End)
		spans.AddOutage(from, to)
		end, takenOver := &spans[len(spans)-1][1], to.Add(rulegaps.Takeover)
		switch next, _ := slices.BinarySearch(recorded, takenOver.UnixMilli()); {
		case !c.run.Rests:
		case f.Fault.Tolerated:
			*end = takenOver
		case next < len(recorded) && recorded[next] < end.UnixMilli():
			*end = time.UnixMilli(recorded[next])
		}
	}
	return spans
}

// slots checks that each steady group of an export has one row for each slot that no episode excuses, between its first and its last.
// A row that one export lacks may yet turn up, so this is for the last export only.
func (c *checker) slots(export Event) {
	for group, times := range recordedTimes(export.Ruled.Series) {
		excuses := c.excuses(times)
		missing, err := excuses.CheckSlots(times, ruleInterval)
		if err != nil {
			c.violate(export, RulesAreRight, "group %s: %v", group, err)
		}
		c.report.SlotsMissed += missing
		for _, slot := range times {
			if !excuses.Touch(time.UnixMilli(slot), ruleInterval) {
				c.report.SlotsChecked++
			}
		}
	}
}

// recordedTimes returns the slots that each steady group has recorded.
func recordedTimes(exported []Series) map[string][]int64 {
	times := map[string][]int64{}
	for _, s := range exported {
		if group := s.Labels["group"]; s.Labels["__name__"] == "seen" {
			times[group] = append(times[group], s.Times...)
		}
	}
	return times
}
