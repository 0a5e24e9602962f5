package quorum

import (
	"cmp"
	"slices"
)

// MaxWitnesses is how many witnesses a node has, if the cluster has that many other nodes.
const MaxWitnesses = 8

// Witnesses returns the nodes that speak for one which control does not hear: they keep its count of commits, and tell whether it runs.
// Roles and seats do not matter. They are on other machines, if there are any. The first few are in as many zones, and then on as many
// machines, as they can be. Among equals, the ids that follow the node's come first, so that all nodes share the work.
func Witnesses(self Node, roster []Node) (chosen []Node) {
	others := slices.DeleteFunc(slices.Clone(roster), func(n Node) bool { return n.ID == self.ID || !n.mayWitness() })
	beside := func(n Node) bool { return n.Site() == self.Site() }
	if slices.ContainsFunc(others, func(n Node) bool { return !beside(n) }) {
		others = slices.DeleteFunc(others, beside)
	}
	slices.SortFunc(others, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	at := max(slices.IndexFunc(others, func(n Node) bool { return n.ID > self.ID }), 0)
	others = slices.Concat(others[at:], others[:at])

	inZone, onMachine := map[string]int{}, map[Site]int{}
	for len(others) > 0 && len(chosen) < MaxWitnesses {
		next := slices.MinFunc(others, func(a, b Node) int {
			return cmp.Or(cmp.Compare(inZone[a.Zone], inZone[b.Zone]), cmp.Compare(onMachine[a.Site()], onMachine[b.Site()]))
		})
		inZone[next.Zone]++
		onMachine[next.Site()]++
		chosen, others = append(chosen, next), slices.DeleteFunc(others, func(n Node) bool { return n.ID == next.ID })
	}
	return chosen
}

func (n Node) mayWitness() bool { return !n.Forgotten && n.Relieved == 0 }

// OneFaultSilences reports whether some of a roster's nodes are all in one zone or, if no other has a witness, on one machine.
// A count is lodged in several, so such nodes do not have its only copies unless the other witnesses were away too.
func OneFaultSilences(silent, roster []Node) bool {
	if len(silent) == 0 {
		return true
	}
	elsewhere := func(n Node) bool { return !n.Forgotten && n.Zone != silent[0].Zone }
	if slices.ContainsFunc(roster, func(n Node) bool { return elsewhere(n) && n.mayWitness() }) {
		return !slices.ContainsFunc(silent, elsewhere)
	}
	return !slices.ContainsFunc(silent, func(n Node) bool { return n.Site() != silent[0].Site() })
}
