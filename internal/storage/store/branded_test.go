package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAStartDoesNotBelieveADamagedFileThatAMergeLeftBehind(t *testing.T) {
	for name, healed := range map[string]bool{"its bad block was fetched again": true, "it was handed over": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, peer := w.started(store.Config{}), w.started(store.Config{})
				require.NoError(t, n.append(n.newWrite(today, extent.All, 400)))
				n.flushed(0)
				peer.heal(n)
				file := n.files("bucket", ".part")[0]
				blocks := n.blocksOf(file)
				handOver := func(keys extent.Range) {
					require.NoError(t, n.Drop(ctx, extent.ByDay{{Day: today, Extent: ids(1, 1).Clip(keys)}}))
				}
				if !healed {
					handOver(blocks[1].Keys)
				}
				n.disk.Flip("bucket", file, blocks[1].Offset)
				n.scrub()
				if healed {
					n.heal(peer)
					require.NoError(t, n.Sweep(ctx, always))
					handOver(blocks[0].Keys) // so the merge's output will not cover the file
				}
				require.Zero(t, n.Stats().Quarantined)
				require.Contains(t, n.files("bucket", ".part"), file)

				damaged := n.disk.Bytes("bucket", file)
				require.NoError(t, n.compact(1))
				n.kill()
				n.disk.Put("bucket", file, damaged) // it was not deleted in time
				n.start()
				w.sleep(time.Second)
				n.checkHonest()
			})
		})
	}
}
