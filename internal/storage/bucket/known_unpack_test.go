package bucket_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
)

func TestKnownAMisreadPackOnS3LeavesNoLastingDamage(t *testing.T) {
	known.Fails(t, "unpacking-copies-a-misread", "the wrong bytes have replaced the right", func(t *testing.T) {
		table := pack.Table{ID: 0xc0}
		leaves, stays := pack.Member{Day: 1, ID: 0xc0, Size: 3}, pack.Member{Day: 1, ID: 0xc1, Offset: 3, Size: 3}
		table.Add(leaves)
		table.Add(stays)
		key, right := "prefix/n0/"+table.ID.Name(), append([]byte(content), table.Tail()...)
		wrong := bytes.Clone(right)
		wrong[stays.Offset+1]++
		sound, faulty := inMemory(map[string][]byte{key: right}), inMemory(map[string][]byte{key: wrong})
		var misreading atomic.Bool
		b := scripted(t, "", func(w http.ResponseWriter, r *http.Request) {
			if misreading.Load() && r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, pack.Suffix) {
				faulty(w, r)
			} else {
				sound(w, r)
			}
		})
		list(t, b)

		misreading.Store(true)
		_ = b.Delete(t.Context(), leaves.Name()) // which may well fail
		misreading.Store(false)

		got, err := get(t, b, stays.Name(), 0, 10)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, "345", string(got), "the wrong bytes have replaced the right")
	})
}
