package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPartThatIsGoneForGoodDelaysTheReturnOfNoOther(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, gone, _ := w.onePart()
		n.flushed(3)
		other := slices.DeleteFunc(n.files("bucket", ".part"), func(name string) bool { return name == gone })[0]
		w.sleep(time.Hour)
		n.disk.Delete("bucket", gone)
		n.scrub()
		lost := n.wants()
		require.False(t, lost.IsEmpty())
		for range 3 {
			w.sleep(time.Hour)
			n.disk.SetHook(failReadsOf(other))
			n.scrub()
			require.False(t, lost.Equal(n.wants()))
			n.disk.SetHook(nil)
			w.sleep(30 * time.Second)
			requireExtent(t, lost, n.wants())
		}
	})
}
