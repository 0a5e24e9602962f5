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
