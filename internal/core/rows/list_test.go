package rows_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// mixedHandles returns handles that lie in pages, that are too long for one, and that no table has.
func mixedHandles(n int) []*rows.Handle {
	table, handles := rows.NewSeriesTable(0), make([]*rows.Handle, n)
	for i := range handles {
		encoded := func(padding int) string {
			return rows.EncodeLabels(labels.FromStrings("id", fmt.Sprint(i, strings.Repeat("x", padding))))
		}
		switch i % 50 {
		case 7:
			handles[i] = table.Intern("acme", encoded(3000))
		case 8:
			handles[i] = rows.NewSeries("acme", encoded(0)).Handle()
		default:
			handles[i] = table.Intern("acme", encoded(0))
		}
	}
	return handles
}

func TestAListIsLikeASlice(t *testing.T) {
	r, pool := rand.New(rand.NewPCG(1, 2)), mixedHandles(20_000)
	var list rows.List
	var want []*rows.Handle
	for range 2048 {
		require.Zero(t, list.Match(uint32(len(want)), pool))
		h := pool[r.IntN(len(pool))]
		list.Add(h)
		want = append(want, h)
		for range 5 {
			i, other := r.IntN(len(want)), pool[r.IntN(len(pool))]
			list.Set(uint32(i), other)
			want[i] = other
		}
	}
	for i, h := range want {
		require.Same(t, h, list.At(uint32(i)))
		require.Positive(t, list.Match(uint32(i), want[i:]))
	}
	require.Equal(t, 2, list.Match(5, []*rows.Handle{want[5], want[6], nil, want[8]}))
}

func TestAListKeepsAliveOnlyWhatItHas(t *testing.T) {
	const count = 1000
	var list rows.List
	for _, h := range mixedHandles(count) {
		list.Add(h)
	}
	old := weak.Make(list.At(300))
	runtime.GC()
	require.NotNil(t, old.Value())

	for i, h := range mixedHandles(count) {
		list.Set(uint32(i), h)
	}
	runtime.GC()
	require.Nil(t, old.Value())
	runtime.KeepAlive(&list)
}
