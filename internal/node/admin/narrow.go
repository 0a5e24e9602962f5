package admin

import (
	"fmt"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// checkNarrowing refuses to accept a doubt for only some of its times, unless the members are known to
// have heard of the writes at all the others. Queries over those would be answered as whole.
func (c censusView) checkNarrowing(r *quorum.Record, d quorum.Doubt) error {
	if !d.Remembered {
		return adminapi.Refuse(http.StatusConflict, "%s cannot be narrowed: no member is known to have kept its list of the older writes, "+
			"so rows of any age may be missing. Salvage the lost disks, or accept it without a time range", doubtID(d))
	}
	for _, m := range r.Members {
		if why := c.uninformed(m, r); why != "" {
			return adminapi.Refuse(http.StatusConflict, "%s cannot be narrowed yet: %s. Try again once every node that holds its "+
				"shards is up or forgotten, and repair has finished, or accept it without a time range", doubtID(d), why)
		}
	}
	return nil
}

// uninformed says why a member may not know of every write that some holder of the shard has, or returns "".
func (c censusView) uninformed(m quorum.Member, r *quorum.Record) string {
	if why := c.Unfit(m, r); why != "" {
		return why
	}
	return c.Seat(m.Node, r).Uninformed
}

// doubtAdvice lists what an operator can do about a doubt, the best first.
func doubtAdvice(d quorum.Doubt) []adminapi.Step {
	accept := adminapi.Step{
		Why: "Find the times of the rows that only these nodes may have had: the last seconds before they failed, or all the time " +
			"that the third member was away or behind. Accept the doubt for those times; only queries over them are then marked partial",
		Command: fmt.Sprintf("stemma holes accept %s --from TIME --to TIME --reason WHY", doubtID(d)),
	}
	if !d.Remembered {
		accept = adminapi.Step{
			Why:     "Rows of any age may be missing. Accept the doubt; queries over its times are then answered, and marked partial",
			Command: fmt.Sprintf("stemma holes accept %s --reason WHY", doubtID(d)),
		}
	}
	if d.Until == quorum.Endless {
		accept.Why = "Make sure that the machines which these nodes ran on before are off for good. " + accept.Why
		return []adminapi.Step{accept}
	}
	steps := []adminapi.Step{{Why: "If a disk that one of these nodes had before turns up, give the cluster its rows. That may settle the doubt", Command: "stemma salvage DIR"}, accept}
	if d.Dismissible() {
		dismiss := adminapi.Step{
			Why:     "If you know that no disk in use, and none that was salvaged, is a snapshot or another old copy, no row is missing. Say so, and answers are whole again",
			Command: "stemma holes dismiss " + doubtID(d),
		}
		return append([]adminapi.Step{dismiss}, steps...)
	}
	return steps
}
