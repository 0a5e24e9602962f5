package store

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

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
