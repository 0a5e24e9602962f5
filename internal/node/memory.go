package node

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// countMemory tells the pool of the holders that do not charge it, and registers its metrics.
func (n *Node) countMemory(cfg Config) {
	n.Store.CountIn(n.Memory)
	n.Memory.Count("series", n.Table.MaxBytes(), n.Table.Bytes)
	if cfg.Metrics != nil {
		cfg.Metrics.MustRegister(n.Memory)
	}
}

// Relieve flushes the heads. Forgetting series would free nothing: heads keep them, and they would come back as copies.
func (n *Node) Relieve() { n.Store.Cut(extent.All) }

// Ration has the node coordinate no writes of new series, or do so again.
func (n *Node) Ration(on bool) { n.Table.Ration(on) }
