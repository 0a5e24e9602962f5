package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAPartThatWasMissingForAWhileIsFoundAgain(t *testing.T) {
	for name, notice := range map[string]func(*node){"by a scrub": func(n *node) { n.scrub() }, "by a start": func(n *node) { n.start() }} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(store.Config{})
				n.flushed(1)
				file := n.files("bucket", ".part")[0]
				data := n.disk.Bytes("bucket", file)
				n.disk.Delete("bucket", file)
				notice(n)
				w.sleep(10 * time.Second)
				require.True(t, n.cell(today).Held.IsEmpty())
				requireExtent(t, ids(1, 1), n.Custody(extent.All, today, today).On(today))

				n.disk.Put("bucket", file, data)
				w.sleep(time.Minute)
				requireExtent(t, ids(1, 1), n.cell(today).Held)
			})
		})
	}
}
