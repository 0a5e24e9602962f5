package place

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A Salt names the writes that a restore makes of a backup's, when it gives or marks only some of their rows.
// Clusters, marks and later backups keep those names, so the way in which they are derived never changes.
type Salt uint64

// Rename returns the new names of some writes.
func (s Salt) Rename(writes extent.Extent) extent.Extent { return withStreams(writes, s.stream) }

// SourceOf returns those among some writes whose new names are in renamed.
func (s Salt) SourceOf(renamed, among extent.Extent) extent.Extent {
	was := map[extent.StreamID]extent.StreamID{}
	for _, run := range among.IDs().Runs() {
		was[s.stream(run.Stream)] = run.Stream
	}
	return withStreams(renamed.Intersect(s.Rename(among)), func(stream extent.StreamID) extent.StreamID { return was[stream] })
}

// Apart returns the salt under which a backup's own site takes rows from files that a purge may have erased, once it lacks that purge.
// The restore is of one tenant, or with no name of all, and of some times within a day.
func Apart(tenant string, minTime, maxTime int64, of ID) Salt {
	return Salt(max(xxh3.Hash(fmt.Appendf(nil, "%q %d %d apart %s", tenant, minTime, maxTime, of)), 1))
}

// Unchecked returns what stands for the backup in the salt of its unchecked files.
func (id ID) Unchecked() ID { return id + " unchecked" }

func (s Salt) stream(old extent.StreamID) extent.StreamID {
	return extent.StreamID(xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(old)), uint64(s)))
}

func withStreams(writes extent.Extent, rename func(extent.StreamID) extent.StreamID) extent.Extent {
	var spans []extent.Extent
	for _, span := range writes.Spans() {
		runs := slices.Clone(span.IDs.Runs())
		for i, run := range runs {
			runs[i].Stream = rename(run.Stream)
		}
		spans = append(spans, extent.Of(span.Keys, extent.IDsOf(runs...)))
	}
	return extent.UnionAll(spans...)
}
