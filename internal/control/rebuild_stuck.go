package control

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// obstacle says, for an operator, what a rebuild is waiting for.
func (ts testimonies) obstacle(v verdict) string {
	if len(ts) == 0 {
		return "no node has told it what it remembers; start the nodes"
	}
	absent := ts.absent(v)
	switch lone := ts.loneDisk(v); {
	case lone != nil:
		return fmt.Sprintf("only the disk of %s remembers a cluster, and it may be another cluster's; start the other nodes on the disks that they had, "+
			"or if those are lost and this disk is the right one, run `stemma init --identity %v`", lone.Node, lone.Cluster)
	case v.whole():
		return awaiting(ts.needed(v, absent), absent)
	case len(absent) > 0:
		return fmt.Sprintf("none of the nodes heard so far remembers some of the shards; start %s on the disks that they had", wire.NameNodes(absent))
	}
	return "no node remembers some of the shards; start their members, with empty disks under the same ids if all three have lost theirs"
}

// needed returns the absent nodes whose testimony could attest a record that lacks witnesses.
func (ts testimonies) needed(v verdict, absent []quorum.NodeID) []quorum.NodeID {
	unattested := ts.unsettled(v)
	return slices.DeleteFunc(slices.Clone(absent), func(id quorum.NodeID) bool {
		return !slices.ContainsFunc(unattested, func(r *quorum.Record) bool { return r.Involves(id) })
	})
}

func awaiting(needed, absent []quorum.NodeID) string {
	switch {
	case len(needed) > 0:
		return fmt.Sprintf("some shards have fewer than two members that remember them; start %s, or `stemma forget` those that are gone for good", wire.NameNodes(needed))
	case len(absent) > 0:
		return fmt.Sprintf("it has yet to hear %s; start them, or `stemma forget` those that are gone for good", wire.NameNodes(absent))
	}
	return "it has heard every node, and is about to finish"
}
