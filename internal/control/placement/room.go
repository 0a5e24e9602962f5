package placement

import (
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// The disk watermarks, as the share of a node's disk that is free.
const (
	// takesAbove: with less, it is given a seat only in an emergency, and never a shelf. The rest is for writes.
	takesAbove = 0.10
	// shedsBelow: with less, it gives shelves and seats away, until it will have shedsUntil.
	shedsBelow, shedsUntil = 0.05, 0.075
	// standsInAbove: with less, it is not even a stand-in.
	standsInAbove = 0.02
	// maxRaise is the most by which CompareDisks multiplies the first three.
	maxRaise = 2
)

// CompareDisks raises the watermarks of the nodes whose zone has room to spare, up to half of the share that is free there.
// A disk need not come close to full while its neighbour is empty, and no move can undo another: the taker stays above its own mark.
func CompareDisks(nodes []Node) {
	type group struct {
		zone string
		role quorum.Role
	}
	free, total := map[group]float64{}, map[group]float64{}
	for _, n := range nodes {
		if g := (group{n.Zone, n.Role}); n.Works() && n.Serves() && n.PartsOnDisk() {
			free[g], total[g] = free[g]+float64(n.FreeBytes), total[g]+float64(n.TotalBytes)
		}
	}
	for i, n := range nodes {
		if g := (group{n.Zone, n.Role}); total[g] > 0 && n.PartsOnDisk() {
			nodes[i].Raise = min(free[g]/total[g]/2/takesAbove, maxRaise)
		}
	}
}

// mark returns one of the first three watermarks as it applies to the node.
func (n Node) mark(share float64) float64 { return share * max(n.Raise, 1) }

// Why a seat or a shelf that should leave a node has nowhere to go.
const (
	NoRoom = "no node in the right zone would keep a tenth of its disk free; add nodes, or free some space"
	NoNode = "no other node in the right zone is working"
)

// PartsOnDisk reports whether the rows that the node copies take room on a disk of known size.
func (n Node) PartsOnDisk() bool { return n.TotalBytes > 0 && !n.RemoteBucket }

// Room returns how many bytes of parts the node may be given. It is negative if the disk is too full already.
func (n Node) Room() int64 {
	if !n.PartsOnDisk() {
		return math.MaxInt64 / 2
	}
	return n.freeAbove(n.mark(takesAbove))
}

// HasRoom reports whether the node may be given some bytes of parts.
func (n Node) HasRoom(bytes int64) bool { return bytes <= n.Room() }

// Cramped reports whether the node has too little free space to be given a seat by choice.
func (n Node) Cramped() bool { return n.freeAbove(takesAbove) < 0 }

// Sheds reports whether the node must give more away for lack of space than the bytes that are leaving it already.
func (n Node) Sheds(leaving int64) bool {
	return n.freeAbove(n.mark(shedsBelow)) < 0 && n.freeAbove(n.mark(shedsUntil))+leaving < 0
}

func (n Node) freeAbove(share float64) int64 { return n.FreeBytes - int64(share*float64(n.TotalBytes)) }
