package rpc

import (
	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// Version returns the cluster's version, as far as the process has heard. Its messages carry it.
func (e *Endpoint) Version() compat.Version {
	return max(compat.Version(e.version.Load()), compat.Unheard)
}

// RaiseVersion notes that the cluster is at version v or later. It must not be called under a mutex.
func (e *Endpoint) RaiseVersion(v compat.Version) {
	for old := e.version.Load(); v > max(compat.Version(old), compat.Unheard); old = e.version.Load() {
		if e.version.CompareAndSwap(old, uint32(v)) && e.Raised != nil {
			e.Raised()
		}
	}
}

// hearVersion takes the version of a message. Only a process that is known to be of the same cluster is believed.
func (e *Endpoint) hearVersion(env envelope) {
	if own := e.Cluster(); own != 0 && env.cluster == own {
		e.RaiseVersion(env.version)
	}
}
