package control

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// StoredStart returns a node's start count in a copy of a KV, or 0 if it has none.
func StoredStart(entries []Entry, id quorum.NodeID) (uint64, error) {
	s, err := decodeState(entries)
	if err != nil || s.nodes[id] == nil {
		return 0, err
	}
	return s.nodes[id].Start, nil
}
