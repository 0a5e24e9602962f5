package member

import "github.com/corvane-telemetry/stemma/internal/core/compat"

// ClusterVersion returns the cluster's version, as far as this node has heard. It never falls, and nodes hear of a rise
// at different times. The index is barred to earlier releases before anything is committed to it after a rise.
func (v *View) ClusterVersion() compat.Version { return v.endpoint.Version() }

// versionRaised has the new version stored, which acks then wait for.
func (v *View) versionRaised() {
	v.revision.Add(1)
	v.changed.Notify()
}

// noteVersionStored has the next heartbeat say at once that the index records a later version.
func (s *Session) noteVersionStored(v compat.Version) {
	if old := s.versionStored.Swap(uint32(v)); compat.Version(old).OrOldest() < v {
		s.View.changed.Notify()
	}
}
