package quorum

// Site says what a node fails together with. Two nodes have the same one only if they are on one machine.
type Site struct {
	Zone, Machine string
	// lone is the node, if it names no machine and so counts as one.
	lone NodeID
}

// SiteOf returns a node's site. A machine lies in one zone, so the same name in another zone is another machine.
func SiteOf(id NodeID, zone, machine string) Site {
	if machine == "" {
		return Site{Zone: zone, lone: id}
	}
	return Site{Zone: zone, Machine: machine}
}

// Site returns the node's.
func (n Node) Site() Site { return SiteOf(n.ID, n.Zone, n.Machine) }

// SameMachine is the Crowding of two nodes on one machine. It is worse than three copies in one zone.
const SameMachine = Replicas

// Crowding says how bad it is for nodes at two sites to have copies of the same rows: 0 in different zones, and 1 in the same.
func (s Site) Crowding(other Site) int {
	switch {
	case s.Zone != other.Zone:
		return 0
	case s.Machine != "" && s.Machine == other.Machine:
		return SameMachine
	}
	return 1
}
