package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/mirror"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// An empty disk beside an empty control may be of a new cluster, which must not learn the old one's writes.
// But the old one's disks may yet be put back, and then only its mirror shows them to be old.

func asideName(cluster quorum.ClusterID) string { return fmt.Sprint(mirror.FileName, ".", cluster) }

// SetMirrorAside keeps the mirror for a later start in the cluster that it is of. It may only be called before Begin.
func (s *Store) SetMirrorAside(cluster quorum.ClusterID) error {
	if len(s.found.mirror) == 0 {
		return nil
	}
	if err := s.cfg.Seal.Rename(mirror.FileName, asideName(cluster)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// mergeAside durably adds to known what a mirror that was set aside has, and reports whether it has read all of one.
func (s *Store) mergeAside(start Start) (read bool, err error) {
	if s.cfg.Seal == nil || !start.Formed {
		return false, nil
	}
	aside, damage := mirror.ReadFile(s.cfg.Seal, asideName(start.Cluster), s.rt)
	if aside == nil {
		return false, nil
	}
	if aside.Seal.Reuses >= start.Seal.Reuses {
		edit := new(index.Edit)
		for _, m := range aside.Days {
			edit.Days = append(edit.Days, index.Day{Day: m.Day, Known: &m.Known})
		}
		err = s.edit(&pendingEdit{Edit: edit})
	}
	return damage == nil, err
}
