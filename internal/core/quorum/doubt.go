package quorum

import (
	"math"
	"slices"
)

// Doubt says that writes with rows up to a time may be saved and yet known to no member.
type Doubt struct {
	// ID is the epoch that recorded it.
	ID    Epoch    `cbor:"1,keyasint"`
	Until int64    `cbor:"2,keyasint"` // Unix milliseconds, inclusive
	Nodes []NodeID `cbor:"3,keyasint"`
	Cause string   `cbor:"4,keyasint"`
	// Incident is the same on all the shards that one decision put in doubt, and differs for any other.
	Incident uint64 `cbor:"5,keyasint,omitempty"`
	// Remembered says that some member, other than a stand-in, was not seen to lose its
	// knowledge. Without one, writes of any age may be missing, and the doubt cannot be narrowed.
	Remembered bool `cbor:"6,keyasint,omitempty"`
	// Lost lists the disks that knew of the writes in doubt, and have not been salvaged.
	Lost []LostDisk `cbor:"7,keyasint,omitempty"`
}

// Endless is the Until of a doubt that halts its shard: the old machines of two displaced members, or those of a
// record that a rebuild missed, could be a quorum that no fence reaches. They must then be the only one (rule 13).
const Endless = math.MaxInt64

// Disk names a node's disk as of one start. One that control could not name has no ID, and perhaps no Node.
type Disk struct {
	Node  NodeID `cbor:"1,keyasint"`
	ID    uint64 `cbor:"2,keyasint"`
	Start uint64 `cbor:"3,keyasint"`
	// Commits is how many it is known to have made.
	Commits uint64 `cbor:"4,keyasint"`
	// Stopped says that the start stopped cleanly, so that it made no more commits than those.
	Stopped bool `cbor:"5,keyasint,omitempty"`
}

// Restores reports whether d is the disk that was lost, as far as control can tell: it has all the commits that were witnessed.
func (d Disk) Restores(lost Disk) bool {
	return lost.ID != 0 && d.Node == lost.Node && d.ID == lost.ID && d.Start == lost.Start && d.Commits >= lost.Commits
}

// LostDisk is a disk that held one of a shard's seats.
type LostDisk struct {
	Seat int  `cbor:"1,keyasint"` // an index of Record.Members
	Disk Disk `cbor:"2,keyasint"`
	// Unchecked says that the seat has lost nothing, unless the disk that it has, or that was salvaged, is an old copy.
	Unchecked bool `cbor:"3,keyasint,omitempty"`
	// Alibi is that of the seat's mark.
	Alibi *Alibi `cbor:"4,keyasint,omitempty"`
}

// Alibi is what would show a mark to be needless: the node still runs a start that one of some tenures of control admitted.
type Alibi struct {
	Node    NodeID   `cbor:"1,keyasint"`
	Tenures []uint64 `cbor:"2,keyasint"`
}

// Within returns the alibi, which may be nil, with only those of its tenures that are among some others.
func (a *Alibi) Within(tenures []uint64) *Alibi {
	if a == nil {
		return nil
	}
	return &Alibi{a.Node, slices.DeleteFunc(slices.Clone(a.Tenures), func(id uint64) bool { return !slices.Contains(tenures, id) })}
}

// Cleared reports whether alibis leave at most one seat's disk in doubt, and none that is known to have lost anything.
// admitted returns the tenure that admitted a node's present start, or 0.
func (d Doubt) Cleared(admitted func(NodeID) uint64) bool {
	rest := slices.DeleteFunc(slices.Clone(d.Lost), func(lost LostDisk) bool {
		return lost.Alibi != nil && slices.Contains(lost.Alibi.Tenures, admitted(lost.Alibi.Node))
	})
	return len(rest) < len(d.Lost) && d.Until != Endless && !severalSeats(rest) &&
		!slices.ContainsFunc(rest, func(lost LostDisk) bool { return !lost.Unchecked })
}

// Dismissible reports whether the doubt is settled if no disk was put back to an old copy.
func (d Doubt) Dismissible() bool {
	lost := slices.DeleteFunc(slices.Clone(d.Lost), func(lost LostDisk) bool { return lost.Unchecked })
	lost = firstOfOneNode(lost)
	return d.Until != Endless && len(d.Lost) > 0 && !severalSeats(lost)
}

// firstOfOneNode returns only the first of the disks if all were one node's. It may have held several
// seats in turn, as when it stood in for a while, but never two at once, so another node had each saved write too.
func firstOfOneNode(disks []LostDisk) []LostDisk {
	another := func(lost LostDisk) bool { return lost.Disk.Node == "" || lost.Disk.Node != disks[0].Disk.Node }
	if len(disks) == 0 || slices.ContainsFunc(disks, another) {
		return disks
	}
	return disks[:1]
}

// severalSeats reports whether a saved write, which was known in two seats, may have been on those disks alone.
func severalSeats(disks []LostDisk) bool {
	return slices.ContainsFunc(disks, func(lost LostDisk) bool { return lost.Seat != disks[0].Seat })
}

// Awaits reports whether found is one of the disks that the doubt names. A doubt that halts
// its shard awaits none: found may be a copy, and the machine that it came from still at work.
func (d Doubt) Awaits(found Disk) bool {
	return d.Until != Endless && slices.ContainsFunc(d.Lost, func(lost LostDisk) bool { return found.Restores(lost.Disk) })
}

// Salvaged returns the doubt as it stands once all three members know what found does.
// It is settled when at most one seat's disks are still missing.
func (d Doubt) Salvaged(found Disk) (rest Doubt, settled bool) {
	if !d.Awaits(found) {
		return d, false
	}
	d.Lost = slices.DeleteFunc(slices.Clone(d.Lost), func(lost LostDisk) bool { return found.Restores(lost.Disk) && lost.Disk.Stopped })
	for i := range d.Lost {
		// After a crash, found may be a copy from before commits that control never heard of. A later one is still wanted.
		if lost := &d.Lost[i]; found.Restores(lost.Disk) {
			lost.Unchecked, lost.Disk.Commits = true, found.Commits+1
		}
	}
	return d, !severalSeats(d.Lost)
}
