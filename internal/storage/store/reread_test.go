package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// The scrub reads beneath the cache, so only readers meet such rot, and they must get past it by themselves.
func TestRotAboveASoundDiskIsNoDamage(t *testing.T) {
	readers := map[string]func(*node, part.Info, []part.Block) error{
		"a scan": func(n *node, _ part.Info, _ []part.Block) error {
			n.checkWhole()
			return nil
		},
		"a merge": func(n *node, _ part.Info, _ []part.Block) error { return n.compact(2) },
		"a peer, by blocks": func(n *node, p part.Info, blocks []part.Block) error {
			return n.ReadBlocks(ctx, today, p.ID, blocks, make([]byte, p.Size))
		},
		"a peer, whole": func(n *node, p part.Info, _ []part.Block) error {
			_, err := n.ReadWhole(ctx, today, p.ID, make([]byte, p.Size))
			return err
		},
	}
	for reader, read := range readers {
		for _, place := range []string{"a block", "the footer"} {
			t.Run(reader+"/"+place, func(t *testing.T) {
				simulate(t, 1, func(w *world) {
					n, name, blocks := w.onePart()
					n.start() // which forgets the footer
					snapshot := n.Snapshot(extent.All, today, today)
					p := snapshot.Days[0].Parts[0].Info
					snapshot.Close()
					offset := blocks[1].Offset
					if place == "the footer" {
						offset = part.Bytes(blocks)
					}
					n.disk.FlipAbove("bucket", name, offset)
					require.Zero(t, n.scrub().Damaged)
					require.NoError(t, read(n, p, blocks))
					require.Zero(t, n.Stats().Quarantined)
					n.checkWhole()
				})
			})
		}
	}
}
