package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// anchorName is an empty file on the data disk. Its stamp ties a seal to the disk that it was written beside (rule 7).
const anchorName = "anchor"

// anchor ties a new seal to the disk. If that fails, the seal will be adrift at the next start.
func (s *Store) anchor(seal *quorum.Seal) {
	stamp, err := s.cfg.Dir.Stamp(anchorName)
	if err == nil && stamp.File == 0 {
		if file, err := s.cfg.Dir.Create(anchorName); err == nil {
			_ = file.Close() // it need not outlast a power cut, since the seal does not
		}
		stamp, err = s.cfg.Dir.Stamp(anchorName)
	}
	if stamp.File == 0 {
		s.cfg.Log.Warn("the seal cannot be tied to the disk, so the next start will need both its peers", "err", err)
	}
	seal.Mount, seal.Anchor = stamp.Mount|1, stamp.File
}

// adrift reports whether the disk may have been used elsewhere since seal was written: it has been
// mounted again, or its files are copies. One that was only emptied where it is has not been away.
// A seal of release 0.6.0 or earlier has no anchor, and so is adrift.
func (s *Store) adrift(seal *quorum.Seal) bool {
	if seal == nil {
		return false
	}
	stamp, err := s.cfg.Dir.Stamp(anchorName)
	switch {
	case err != nil || stamp.Mount|1 != seal.Mount:
		return true
	case stamp.File == 0:
		return s.disk != 0
	}
	return stamp.File != seal.Anchor
}
