// Package compat names the releases and the cluster versions, which let two releases run side by side.
//
// A cluster has one version, which says what its processes may send and store. A build supports its own and the one
// before, and behaves as the cluster's says. Only `stemma upgrade finish` raises it, and it never falls.
// docs/upgrading.md has the operator's side, and CONTRIBUTING.md says which changes need a new version.
package compat

import (
	"errors"
	"fmt"
)

// Release is this build's number. The minor number is the newest cluster version that it supports.
const Release = "0.9.0"

// Version is a cluster version.
type Version uint32

// The versions that a disk can record. This build supports those from Oldest on.
const (
	V7 Version = 7
	V8 Version = 8
	V9 Version = 9

	Oldest = V8
	Newest = V9
)

// Unheard is what a process says until it has heard its cluster's version, from its disk or from another process.
// Data that was stored before V7 counts as that too. Saying more would raise a cluster that is not ready for it.
const Unheard Version = 6

// ErrUnfinished refuses a feature that needs a later cluster version. A method whose callers act on it lists it as a sentinel.
var ErrUnfinished = errors.New("the upgrade is not finished")

// ErrFarBehind refuses a start beside a running cluster that this release cannot be part of.
var ErrFarBehind = errors.New("release " + Release + " cannot join this cluster while it runs, and has changed no data: " +
	"go back to the previous binary, upgrade every process to 0.8.0, and run `stemma upgrade finish`; " +
	"or stop every node and control process before you start this release on any")

// OrOldest returns v, or Oldest if that is later.
func (v Version) OrOldest() Version { return max(v, Oldest) }

// Require returns nil if a cluster at v has a feature that came with version since, and otherwise tells the operator what to do.
func (v Version) Require(since Version, feature string) error {
	if v >= since {
		return nil
	}
	return fmt.Errorf("%w: %s needs cluster version %d, and the cluster is at %d; upgrade every process, then run `stemma upgrade finish`",
		ErrUnfinished, feature, since, v)
}

// Build describes the program that a process runs. The zero Build is one that has not said.
type Build struct {
	Release string `cbor:"1,keyasint,omitempty"`
	// Supports is the newest cluster version that it can work at.
	Supports Version `cbor:"2,keyasint,omitempty"`
}

// This returns the running build.
func This() Build { return Build{Release, Newest} }

// Previous returns the build of the last release, which can run beside this one.
func Previous() Build { return Build{"0.8.0", V8} }

// OrThis returns b, or the running build if b is zero.
func (b Build) OrThis() Build {
	if b == (Build{}) {
		return This()
	}
	return b
}

// WorksAt reports whether the build may be part of a cluster at version v.
func (b Build) WorksAt(v Version) bool { return b.Supports >= v }
