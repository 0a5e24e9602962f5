package shelving

import (
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Share is what one plan has dealt a node of a rebuild. It is for the log, where it explains receivers that stay idle.
type Share struct {
	Node    quorum.NodeID
	Shelves int
	// Bytes is of those shelves. EarlierBytes is what it had to copy of others, and SeatBytes of the seats that it restores.
	Bytes, EarlierBytes, SeatBytes int64
	// Why says why it was dealt no more.
	Why string
}

// noteShares lists the share of each working node in the zones that were dealt any.
func (p *planner) noteShares() {
	var bytes, shelves int64
	receives := map[string]bool{}
	for _, n := range p.nodes {
		bytes, shelves = bytes+n.dealtBytes, shelves+int64(n.dealt)
		receives[n.Zone] = receives[n.Zone] || n.dealt > 0
	}
	for _, n := range p.nodes {
		if !receives[n.Zone] || !n.Serves() || !n.Live && n.dealt == 0 {
			continue
		}
		share := Share{Node: n.ID, Shelves: n.dealt, Bytes: n.dealtBytes, EarlierBytes: max(n.incoming-n.dealtBytes, 0), SeatBytes: n.RestoredSeatBytes}
		share.Why = p.whyNoMore(n, share, bytes/max(shelves, 1))
		p.Shares = append(p.Shares, share)
	}
}

// whyNoMore says what kept a node from being dealt one more shelf of the usual size.
func (p *planner) whyNoMore(n *node, share Share, usual int64) string {
	switch {
	case n.Wiped:
		return "it has its own disk to refill"
	case !n.Well() || !n.Works():
		return "it is unwell"
	case !n.hasRoom(usual):
		return "its disk has no room"
	case 2*share.SeatBytes > usual:
		return "it has seats to restore"
	case 2*share.EarlierBytes > usual:
		return "it has earlier shelves to copy"
	case p.swamped(n):
		return "it is dealt more as it gets on"
	}
	return "it has its share"
}
