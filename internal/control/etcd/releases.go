package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// barFile has the name that 0.2.0 and 0.3.0 gave to keptDir. They take records of a later version for damage, and
// delete them, but stop without a change if they cannot open that directory.
const barFile = "etcd-kept"

const barText = "A later release than 0.3.0 has used this directory. This file keeps earlier ones from deleting its records.\n"

// barEarlierReleases takes over the copy that an earlier release had kept, if any, and puts barFile in its place.
func barEarlierReleases(dir string) error {
	parent, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, barFile)
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return nil
	} else if err == nil {
		if err := parent.Rename(barFile, keptDir); err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(path, []byte(barText), 0o600), parent.Sync())
}

// checkStart is control.CheckStart for this process. A disk that cannot be read counts as empty here, and keepBest reports it.
func (s *Store) checkStart(ctx context.Context) error {
	held, _, _ := readBest(s.cfg.Dir)
	others := slices.DeleteFunc(slices.Clone(s.cfg.Peers), func(addr string) bool { return addr == s.cfg.Addr })
	return control.CheckStart(ctx, wire.Client{Runtime: sched.Real, Endpoint: s.cfg.Endpoint, Addrs: others}, held.entries)
}
