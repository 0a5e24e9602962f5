package part_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

func TestASectionIsDamagedOnlyIfTheDiskHasItSo(t *testing.T) {
	name, onDisk, footer := partOfBlocks(t, 1000)
	pages := slices.Clone(onDisk)
	file := part.CachedFile{ReaderAt: bytes.NewReader(pages), Evict: func() { copy(pages, onDisk) }}
	o, err := part.NewCache(1).Outline(name, file, footer.Size)
	require.NoError(t, err)
	sections := o.SectionsIn(extent.All)
	last, inLast := sections[len(sections)-1], len(pages)-100

	pages[inLast] ^= 1
	_, err = o.Blocks(last, extent.All)
	require.NoError(t, err)

	pages[inLast] ^= 1
	onDisk[inLast] ^= 1
	_, err = o.Blocks(last, extent.All)
	require.ErrorAs(t, err, new(*part.CorruptError))
}
