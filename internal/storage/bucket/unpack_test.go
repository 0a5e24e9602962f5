package bucket_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func TestAMisreadPackOnS3LeavesNoLastingDamage(t *testing.T) {
	file := parttest.Write(t, parttest.Workload(5, 0, 2), 1000)
	footer := parttest.Open(t, file).Footer()
	table := pack.Table{ID: pack.Of(footer.ID)}
	leaves := pack.Member{Day: footer.Day, ID: footer.ID ^ 1, Size: 3}
	stays := pack.Member{Day: footer.Day, ID: footer.ID, Offset: 3, Size: int64(len(file))}
	table.Add(leaves)
	table.Add(stays)
	key, right := "prefix/n0/"+table.ID.Name(), slices.Concat([]byte("abc"), file, table.Tail())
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
	require.ErrorIs(t, b.Delete(t.Context(), leaves.Name()), pack.ErrDamaged)
	misreading.Store(false)
	require.NoError(t, b.Delete(t.Context(), leaves.Name()))

	require.Len(t, list(t, b), 1)
	got, err := get(t, b, stays.Name(), 0, len(file)+1)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, file, got)
}

// anyBytes lets the parts of a pack be any text.
func anyBytes(t *testing.T) context.Context {
	return bucket.WithExcuse(t.Context(), func(string, extent.Ranges) bool { return true })
}
