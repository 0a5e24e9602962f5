package admin

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// awaitedWitnesses names the nodes whose absence keeps others unproven (rule 9).
func (c censusView) awaitedWitnesses() []string {
	if c.Overview == nil {
		return nil
	}
	var waiting, awaited []quorum.NodeID
	for _, n := range c.Overview.Nodes {
		if n.Live && n.Proven < n.Seats && len(n.Awaits) > 0 {
			waiting, awaited = append(waiting, n.Node.ID), append(awaited, n.Awaits...)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the disks of %s cannot be told from old copies without their witnesses; start %s, or `stemma forget` those that are gone for good",
		phrase.Inline(waiting, phrase.MaxInline), phrase.Inline(phrase.SortedSet(awaited), phrase.MaxInline))}
}
