package member

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// ClusterVersion returns the cluster's version, as far as this node has heard. It never falls, and nodes hear of a rise
// at different times. The index is barred to earlier releases before anything is committed to it after a rise.
func (v *View) ClusterVersion() compat.Version { return v.endpoint.Version() }

// checkVersion fails if control's news shows a cluster whose version is older than any that this release supports.
func (v *View) checkVersion(u *wire.Update) error {
	if len(u.Records) == 0 || max(u.Version, v.ClusterVersion()) >= compat.Oldest {
		return nil
	}
	return fmt.Errorf("%w: the cluster has not reached version %d: %w", wire.ErrRefused, compat.Oldest, compat.ErrFarBehind)
}

// versionRaised has the new version stored, which acks then wait for.
func (v *View) versionRaised() {
	v.revision.Add(1)
	v.changed.Notify()
}

// noteVersionStored has the next heartbeat say at once that the index records a later version.
func (s *Session) noteVersionStored(v compat.Version) {
	if old := s.versionStored.Swap(uint32(v)); compat.Version(old) < v {
		s.View.changed.Notify()
	}
}
