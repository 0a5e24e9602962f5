package placement

import (
	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// mass is more trouble at once than chance explains: at least so many machines, and over one in share.
// Such trouble has a common cause and usually passes, so copying on its account would only do harm.
type mass struct{ least, share int }

var (
	massSilence = mass{least: 2, share: 10}
	// Rebuilding hurts the next overloaded disk, so this share is below the tenth that may be evicted.
	massFailure = mass{least: 3, share: 20}
)

func (m mass) reachedBy(some, all int) bool { return some >= m.least && some*m.share > all }

// tally counts the machines. Those with troubled nodes are touched, and each adds the share of its nodes to troubled.
// A node whose trouble is over and done with does not count, or old faults would add up to a mass.
func tally(nodes []Node, isOver, isTroubled func(Node) bool) (troubled float64, touched, all int) {
	type machine struct{ troubled, nodes int }
	machines, index := make([]machine, 0, len(nodes)), make(map[quorum.Site]int, len(nodes))
	for _, n := range nodes {
		if n.Forgotten || n.Drained || isOver(n) {
			continue
		}
		i, known := index[n.Site()]
		if !known {
			i, machines = len(machines), append(machines, machine{})
			index[n.Site()] = i
		}
		if machines[i].nodes++; isTroubled(n) {
			machines[i].troubled++
		}
	}
	for _, m := range machines {
		troubled, touched = troubled+float64(m.troubled)/float64(m.nodes), touched+min(m.troubled, 1)
	}
	return troubled, touched, len(machines)
}

func (m mass) exceededBy(some float64, all int) bool { return some*float64(m.share) > float64(all) }

// Braked reports whether so many machines are quiet that bulk copying should wait. A dead disk or two beside
// one machine are not. Nor does one machine count that was stopped, since that is no sign of trouble.
func Braked(nodes []Node, p Policy) bool {
	writtenOff := func(n Node) bool { return n.WrittenOff }
	silent, _, all := tally(nodes, writtenOff, func(n Node) bool { return n.Quiet >= p.StandInAfter })
	if silent < float64(massSilence.least) {
		return false
	}
	if stopped, machines, _ := tally(nodes, writtenOff, func(n Node) bool { return n.Quiet >= p.StandInAfter && n.Stopped }); machines == 1 {
		silent -= stopped
	}
	return silent >= float64(massSilence.least) && massSilence.exceededBy(silent, all)
}

// ManyFailed reports whether so many disks have failed that they are most likely overloaded, and their rows still readable.
func ManyFailed(nodes []Node) bool {
	failed, touched, all := tally(nodes, func(n Node) bool { return n.Vacated && n.Evicted }, func(n Node) bool { return n.Serves() && n.Health == health.Failed })
	return touched >= massFailure.least && massFailure.exceededBy(failed, all)
}
