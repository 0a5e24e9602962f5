package control

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
)

// The planners choose by placement.Zones.Allows, so a step that it forbids is a bug in one of them. Such a step is left out.

const forbiddenStep = "refused a planned step that would put rows on fewer machines or zones; please report this bug"

// allowedSeats returns those of the steps for shards that may be taken.
func (u *upkeep) allowedSeats(nodes []placement.Node, steps []placement.Step) []placement.Step {
	if len(steps) == 0 {
		return nil
	}
	rule := placement.RuleFor(nodes, u.Policy)
	return slices.DeleteFunc(slices.Clone(steps), func(step placement.Step) bool {
		forbidden := !rule.AllowsStep(step)
		if forbidden {
			u.Log.Error(forbiddenStep, "why", step.Why, "shard", step.Shard, "from", step.Move.Leaving, "to", step.Move.Joining)
		}
		return forbidden
	})
}

// allowedShelves is the same for shelves.
func (u *upkeep) allowedShelves(nodes []shelving.Node, steps []shelving.Step) []shelving.Step {
	plain := make([]placement.Node, len(nodes))
	for i, n := range nodes {
		plain[i] = n.Node
	}
	rule := placement.RuleFor(plain, u.Policy)
	return slices.DeleteFunc(slices.Clone(steps), func(step shelving.Step) bool {
		forbidden := !rule.AllowsShelves(step.Old, step.New)
		if forbidden {
			u.Log.Error(forbiddenStep, "why", step.Why, "shelf", step.Old[0].Keys, "from", step.Old[0].Keepers, "to", step.New[0].Keepers)
		}
		return forbidden
	})
}
