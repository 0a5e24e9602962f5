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

// Endless is the Until of a doubt that halts its shard: the old machines of two displaced
// members could be a quorum that no fence reaches. They must then be the only one (rule 13).
const Endless = math.MaxInt64

// Disk names a node's disk as of one start. The zero Disk is one that control could not name.
type Disk struct {
	Node  NodeID `cbor:"1,keyasint"`
	ID    uint64 `cbor:"2,keyasint"`
	Start uint64 `cbor:"3,keyasint"`
	// Commits is how many it is known to have made.
	Commits uint64 `cbor:"4,keyasint"`
}

// Restores reports whether d is the disk that was lost, and no older copy of it.
func (d Disk) Restores(lost Disk) bool {
	return lost.ID != 0 && d.Node == lost.Node && d.ID == lost.ID && d.Start == lost.Start && d.Commits >= lost.Commits
}

// LostDisk is a disk that held one of a shard's seats.
type LostDisk struct {
	Seat int  `cbor:"1,keyasint"` // an index of Record.Members
	Disk Disk `cbor:"2,keyasint"`
}

// Awaits reports whether found is one of the disks that the doubt names. A doubt that halts
// its shard awaits none: found may be a copy, and the machine that it came from still at work.
func (d Doubt) Awaits(found Disk) bool {
	return d.Until != Endless && slices.ContainsFunc(d.Lost, func(lost LostDisk) bool { return found.Restores(lost.Disk) })
}

// Salvaged returns the doubt as it stands once all three members know what found does. A saved
// write was known in two seats, so the doubt is settled when at most one seat's disks are still missing.
func (d Doubt) Salvaged(found Disk) (rest Doubt, settled bool) {
	if !d.Awaits(found) {
		return d, false
	}
	d.Lost = slices.DeleteFunc(slices.Clone(d.Lost), func(lost LostDisk) bool { return found.Restores(lost.Disk) })
	severalSeats := slices.ContainsFunc(d.Lost, func(lost LostDisk) bool { return lost.Seat != d.Lost[0].Seat })
	return d, !severalSeats
}
