package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// SealShards records in the seal which records the node has stored.
func (s *Store) SealShards(shards []quorum.Ref) error {
	defer hold(s.sealing)()
	return s.sealFile.SetShards(shards)
}

// SealStart records in the seal the generation and the count that a rebuild of control has given this start.
func (s *Store) SealStart(generation, start uint64) error {
	defer hold(s.sealing)()
	return s.sealFile.SetStart(generation, start)
}

// SealPolicies records in the seal which version of the tenants' policies the node has stored.
func (s *Store) SealPolicies(version quorum.Epoch) error {
	defer hold(s.sealing)()
	return s.sealFile.SetPolicies(version)
}

// An empty disk beside an empty control may be of a new cluster, which must not learn the old one's writes.
// But the old one's disks may yet be put back, and then only its seal shows them to be old.

func asideName(cluster quorum.ClusterID) string { return fmt.Sprint(sealfile.FileName, ".", cluster) }

// SetSealAside keeps the seal for a later start in the cluster that it is of. It may only be called before Begin.
func (s *Store) SetSealAside(cluster quorum.ClusterID) error {
	if len(s.found.sealDays) == 0 && !s.found.sealUnread {
		return nil
	}
	if err := s.cfg.Seal.Rename(sealfile.FileName, asideName(cluster)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// mayYetBeRead reports whether the failure to read a seal says nothing of its bytes.
func mayYetBeRead(err error) bool {
	_, ofKernel := errors.AsType[syscall.Errno](err)
	return ofKernel && !errors.Is(err, fs.ErrNotExist)
}

// keepUnreadSeal sets a seal that this start could not read aside for a later one.
func (s *Store) keepUnreadSeal(cluster quorum.ClusterID) {
	if !s.found.sealUnread {
		return
	}
	s.found.sealUnread = false
	if err := s.cfg.Seal.Rename(sealfile.FileName, fmt.Sprintf("%s.%x", asideName(cluster), s.rt.Uint64())); mayYetBeRead(err) {
		s.cfg.Log.Warn("the seal can be neither read nor kept", "err", err)
	}
}

// mergeAside durably adds to known what the seals that were set aside have, and names those that have no more to give.
func (s *Store) mergeAside(start Start) (merged []string, err error) {
	if s.cfg.Seal == nil || !start.Formed {
		return nil, nil
	}
	entries, _ := s.cfg.Seal.List() // the next start looks again
	edit := new(index.Edit)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name+".", asideName(start.Cluster)+".") {
			continue
		}
		aside, err := sealfile.ReadFile(s.cfg.Seal, e.Name, s.rt)
		if !mayYetBeRead(err) {
			merged = append(merged, e.Name)
		}
		if aside == nil || aside.Seal.Reuses < start.Seal.Reuses {
			continue
		}
		for _, m := range aside.Days {
			edit.Days = append(edit.Days, index.Day{Day: m.Day, Known: &m.Known})
		}
	}
	if len(edit.Days) == 0 {
		return merged, nil
	}
	return merged, s.edit(&pendingEdit{Edit: edit})
}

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
