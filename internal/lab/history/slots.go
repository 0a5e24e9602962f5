package history

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
)

// Episodes follow each other so closely that they and their waits excuse nearly every slot of a rule. So a run can rest.

// episodesPerRest is how often it does, beside after its last.
const episodesPerRest = 5

// excuse adds the time in which an episode lets rules miss slots. A run that rests holds
// the cluster to a mere takeover after an episode that it promises to serve through.
func (r *Run) excuse(spans *rulegaps.Faults, episode Event) {
	from, to := r.Began.Add(episode.Start), r.Began.Add(episode.End)
	if r.Rests && episode.Fault.Tolerated {
		spans.Add(from, to.Add(rulegaps.Takeover))
	} else {
		spans.AddOutage(from, to)
	}
}

// rest waits until no episode excuses a slot, and then for Load.Rest. It returns how long that took.
func (t *trial) rest(ctx context.Context) time.Duration {
	if t.load.Rest == 0 || len(t.excuses) == 0 {
		return 0
	}
	last := slices.MaxFunc(t.excuses, func(a, b [2]time.Time) int { return a[1].Compare(b[1]) })
	length := time.Until(last[1].Add(t.load.Rest))
	if length <= 0 {
		return 0
	}
	t.log("resting for %v", length.Round(time.Second))
	sleep(ctx, length)
	return length
}

// slots checks that each steady group of an export has one row for each slot that no episode excuses, between its first and its last.
// A row that one export lacks may yet turn up, so this is for the last export only.
func (c *checker) slots(export Event) {
	var excuses rulegaps.Faults
	for _, f := range c.faults {
		if f.Fault.Episode {
			c.run.excuse(&excuses, f)
		}
	}
	for group, times := range recordedTimes(export.Ruled.Series) {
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
