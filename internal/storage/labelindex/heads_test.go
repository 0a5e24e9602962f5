package labelindex

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// largeHeads returns the heads that are worth an index, the one with the most rows first.
func (n *fixture) largeHeads() (heads []store.HeadView) {
	for _, h := range n.store.Heads()[0].Heads {
		if h.Index(); h.SeriesCount() >= n.fewSeries() {
			heads = append(heads, h)
		}
	}
	slices.SortFunc(heads, func(a, b store.HeadView) int { return cmp.Compare(b.Rows(), a.Rows()) })
	require.Greater(n.t, len(heads), 2)
	return heads
}

func (n *fixture) isIndexed(h store.HeadView) bool {
	return int64(n.cfg.Index.OfHead(h.Head).Cursor) == h.SeriesCount()
}

func TestAnUnreadHeadIsIndexedOnceQueriesHavePaidAsMuchWithout(t *testing.T) {
	n := newFixture(t)
	n.scrape(40_000, 1)
	heads := n.largeHeads()
	unread := heads[0]
	n.cfg.Unread = func(keys extent.Range) bool { return keys == unread.Keys }
	for range checksPerIndexing {
		n.Follow(t.Context())
		require.Zero(t, n.cfg.Index.OfHead(unread.Head).Cursor)
		require.True(t, n.isIndexed(heads[1]))
		n.cfg.Index.OfHead(unread.Head).NoteMissed(int(unread.SeriesCount()))
	}
	n.Follow(t.Context())
	require.True(t, n.isIndexed(unread))

	n.scrape(80_000, 1)
	n.Follow(t.Context())
	require.True(t, n.isIndexed(unread), "it stays wanted as it grows")
}

func TestUnreadHeadsKeepNoNodeCold(t *testing.T) {
	n := newFixture(t)
	n.scrape(300_000, 1)
	n.largeHeads()
	require.True(t, n.CatchUp(t.Context(), today))
	n.cfg.Unread = func(extent.Range) bool { return true }
	require.False(t, n.CatchUp(t.Context(), today))
}

func TestTheBusiestHeadsAreIndexedFirst(t *testing.T) {
	n := newFixture(t)
	n.scrape(40_000, 1)
	heads := n.largeHeads()
	n.cfg.Unread = func(extent.Range) bool { return true }
	n.Follow(t.Context())
	queried := heads[len(heads)-1]
	n.cfg.Index.OfHead(queried.Head).NoteMissed(1)
	n.cfg.Unread = func(extent.Range) bool { return false }
	n.Follow(t.Context())

	due := slices.Clone(n.heads)
	sortBusiestFirst(due)
	require.Same(t, queried.Head, due[0].Head)
	require.Same(t, heads[0].Head, due[1].Head)
}
