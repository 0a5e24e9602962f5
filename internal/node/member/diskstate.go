package member

import "github.com/corvane-telemetry/stemma/internal/core/extent"

// DiskState is what a start has found out about its disk. The disk is ready once it is Sampled, with NoLoss.
//
//	Check:  Unlisted ──Listed──► Unsampled ──Sampled──► Sampled
//	Loss:   NoLoss ──► MayBeOld ──► LostRows, and from either of those ──Refilled──► NoLoss
//
// A loss may skip MayBeOld. All but the step to Sampled is stored, so that a restart ends no wait.
type DiskState struct {
	Check DiskCheck
	// OwesScrub says that a sample has found damage, and no scrub has looked at the other parts since.
	OwesScrub bool

	Loss DiskLoss
	// Refilling is the keys on which rows may be lost. It is empty with NoLoss.
	Refilling extent.Ranges
	// Unchecked is set with MayBeOld, and only then.
	Unchecked *Unchecked
	// everLost says that this start found its disk empty, old or damaged.
	everLost bool
}

// DiskCheck is how far a start has looked at its parts.
type DiskCheck uint8

const (
	// Unsampled is a start that has yet to read from its parts.
	Unsampled DiskCheck = iota
	// Unlisted is one whose bucket was away, so that it has not even seen which of them are there.
	Unlisted
	// Sampled is one that knows which of its parts are sound.
	Sampled
)

// DiskLoss says whether a node waits for rows that its disk has lost.
type DiskLoss uint8

const (
	// NoLoss is a disk that lost none, or whose rows are restored.
	NoLoss DiskLoss = iota
	// MayBeOld is one that could be an old copy, though nothing shows it.
	MayBeOld
	// LostRows is one that was empty, old or damaged.
	LostRows
)

// Unchecked describes a disk that may be an old copy.
type Unchecked struct {
	// Known is what it knew before it heard from any other.
	Known extent.ByDay
}

// suspect notes that control cannot tell whether the disk is old.
func (d *DiskState) suspect(known extent.ByDay) {
	if d.Loss == NoLoss {
		d.Loss, d.Refilling, d.Unchecked = MayBeOld, extent.Ranges{extent.All}, &Unchecked{Known: known}
	}
}

// refill begins to wait for all rows, unless the node does so already.
func (d *DiskState) refill() {
	if d.Loss == NoLoss {
		d.Loss = LostRows
	}
	d.Refilling = extent.Ranges{extent.All}
}

// lose notes that the disk is known to have lost rows.
func (d *DiskState) lose() {
	d.Loss, d.Refilling, d.Unchecked, d.everLost = LostRows, extent.Ranges{extent.All}, nil, true
}

func (d *DiskState) restore() { d.Loss, d.Refilling, d.Unchecked = NoLoss, nil, nil }

// Disk returns the state of the node's disk. Until the start has registered, that is the last start's.
func (s *Session) Disk() DiskState {
	anew := s.formedAnew()
	s.View.mu.RLock()
	defer s.View.mu.RUnlock()
	d := s.View.disk
	if anew { // a new cluster has lost nothing
		d.restore()
		d.everLost = false
	}
	return d
}

// changeDisk makes a transition, and has the node store its outcome if step says so.
func (s *Session) changeDisk(step func(*DiskState) (store bool)) {
	v := s.View
	v.mu.Lock()
	defer v.mu.Unlock()
	if step(&v.disk) {
		v.revision.Add(1)
		v.changed.Notify()
	}
}
