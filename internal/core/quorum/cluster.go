package quorum

import "fmt"

// ClusterID is a cluster's identity: a random number that is drawn when it forms. Unlike the cluster's
// name, it is not repeated by a copy of the settings. Zero means that it is not known yet.
type ClusterID uint64

func (c ClusterID) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// Differs reports whether both identities are known, and are those of two clusters.
func (c ClusterID) Differs(other ClusterID) bool { return c != 0 && other != 0 && c != other }
