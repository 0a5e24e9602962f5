package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/lru"
)

func TestAPartThatFailedToOpenGetsNoBookmark(t *testing.T) {
	resumed := new(source)
	resumed.opened.Store(&openedBlock{contents: &part.Contents{Block: part.Block{Keys: extent.All, Size: 1}}})
	sc := &scan{Scanner: &Scanner{bookmarks: lru.New[bookmarkID, bookmark](1 << 20)}, sources: []*source{resumed}}
	sc.leaveBookmarks(extent.All.First)
	require.Zero(t, sc.bookmarks.Bytes())
}
