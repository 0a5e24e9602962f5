// Package verify compares the rows of every shard's members while writes go on.
// Repair trusts each replica's index, so only reading the rows finds one that is wrong.
//
// The node that the operator calls walks the shards (walk.go). For each, one member
// compares (compare.go) what every member reads (scan.go). Closed days are compared among their keepers (past.go).
package verify

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Verifier is one node's end of verification. It is safe for concurrent use.
type Verifier struct {
	ask.Peers
	store    *store.Store
	scanRows int64
}

// New returns a Verifier, and registers the calls that it serves for other nodes.
func New(peers ask.Peers, store *store.Store) *Verifier {
	v := &Verifier{Peers: peers, store: store, scanRows: scanRows}
	daysMethod.Handle(peers.Endpoint, v.serveDays)
	heldMethod.Handle(peers.Endpoint, v.serveHeld)
	sumsMethod.Handle(peers.Endpoint, v.serveSums)
	rowsMethod.Handle(peers.Endpoint, v.serveRows)
	unclaimedMethod.Handle(peers.Endpoint, v.serveUnclaimed)
	compareMethod.Handle(peers.Endpoint, v.serveCompare)
	return v
}

// Result is the progress of a comparison of replicas, and at last its result.
type Result struct {
	Done bool `json:"done"`
	// OK says that it is done, and that every row is intact on the three nodes that should have it, or are handing it over.
	OK bool `json:"ok"`
	// Fraction runs from 0 to 1.
	Fraction float64 `json:"fraction"`
	Shards   int     `json:"shards"`
	Rows     int64   `json:"rows"` // counting each once, not once a replica
	// Problems is set once done. Long lists are cut short.
	Problems []Problem `json:"problems"`
}

// ProblemKind classifies a Problem.
type ProblemKind string

// The kinds of problem.
const (
	// Mismatch: the node's index claims writes whose rows it lacks. Repair will not notice.
	Mismatch ProblemKind = "mismatch"
	// Behind: the node lacks rows and knows it. Repair should bring them.
	Behind ProblemKind = "behind"
	// Damaged: a part failed its checksum, or its file is gone. The node has been told, and repairs it.
	Damaged ProblemKind = "damaged"
	// Missing: no replica has the rows. It is a hole, or there is a doubt.
	Missing ProblemKind = "missing"
	// Unchecked: the comparison could not be made.
	Unchecked ProblemKind = "unchecked"
)

// Problem is one node's shortfall in one shard on one day.
type Problem struct {
	Kind  ProblemKind   `json:"kind"`
	Node  quorum.NodeID `json:"node,omitempty"`
	Shard extent.Range  `json:"shard"`
	Day   extent.Day    `json:"day,omitzero"`
	Rows  int64         `json:"rows"`
	// Detail is one of the missing rows, or the error.
	Detail string `json:"detail"`
}
