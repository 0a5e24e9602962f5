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
const Release = "0.7.1"

// Version is a cluster version. Zero is what a build that knows of none reports, and stands for Oldest.
type Version uint32

// The versions that this build supports.
const (
	V6 Version = 6
	V7 Version = 7
	V8 Version = 8

	Oldest = V6
	Newest = V7
)

// ErrUnfinished refuses a feature that needs a later cluster version. A method whose callers act on it lists it as a sentinel.
var ErrUnfinished = errors.New("the upgrade is not finished")

// OrOldest returns v, or Oldest if it is zero.
func (v Version) OrOldest() Version { return max(v, Oldest) }

// Require returns nil if a cluster at v has a feature that came with version since, and otherwise tells the operator what to do.
func (v Version) Require(since Version, feature string) error {
	if v.OrOldest() >= since {
		return nil
	}
	return fmt.Errorf("%w: %s needs cluster version %d, and the cluster is at %d; upgrade every process, then run `stemma upgrade finish`",
		ErrUnfinished, feature, since, v.OrOldest())
}

// Build describes the program that a process runs. The zero Build is one that has not said.
type Build struct {
	Release string `cbor:"1,keyasint,omitempty"`
	// Supports is the newest cluster version that it can work at.
	Supports Version `cbor:"2,keyasint,omitempty"`
}

// This returns the running build.
func This() Build { return Build{Release, Newest} }

// OrThis returns b, or the running build if b is zero.
func (b Build) OrThis() Build {
	if b == (Build{}) {
		return This()
	}
	return b
}

// WorksAt reports whether the build may be part of a cluster at version v.
func (b Build) WorksAt(v Version) bool { return b.Supports.OrOldest() >= v }
