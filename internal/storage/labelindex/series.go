package labelindex

import (
	"context"
	"io"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A deletion of series may leave some rows of a series that it selects, so a file may rightly list that. The rule
// is that it may do so only while some part of its day has such a row. That too asks nothing about the file's past.

// selected returns the keys of up to most series in each section of a file that a deletion of series selects on its day.
func selected(file *labelfile.File, from io.ReaderAt, p tenant.Purge, most int) (keys []extent.Key, _ error) {
	for _, section := range file.Sections {
		if !p.MayLieIn(section.Keys, file.Day.Start(), file.Day.End()) {
			continue
		}
		entries, err := file.Selected(from, section, p, most)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			keys = append(keys, e.Key)
		}
	}
	return keys, nil
}

// listsSelected reports whether a file lists any series that a deletion among some purges selects on its day.
func listsSelected(file *labelfile.File, from io.ReaderAt, purges tenant.Purges) (bool, error) {
	for _, p := range purges.In(file.Extent.Hull()) {
		if p.Series == nil {
			continue
		}
		if keys, err := selected(file, from, p, 1); len(keys) > 0 || err != nil {
			return true, err
		}
	}
	return false, nil
}

// listsDeleted reports whether an opened file lists a series that one of a tenant's deletions selects, and of which all the purges leave no row here.
// It adds to rests the writes of the parts that have the rows which are left.
func (s *Stored) listsDeleted(ctx context.Context, st *store.Store, deletions, all tenant.Purges, rests *extent.Extent) (bool, error) {
	var keys []extent.Key
	for _, p := range deletions {
		from := s.Reader()
		more, err := selected(s.File(), from, p, math.MaxInt)
		if from.Close(err); err != nil {
			return false, err
		}
		keys = slices.Compact(slices.SortedFunc(slices.Values(append(keys, more...)), extent.Key.Compare))
	}
	if len(keys) == 0 {
		return false, nil
	}
	p := deletions[0]
	snapshot := st.SnapshotParts(extent.Range{First: keys[0], Last: keys[len(keys)-1]}, s.day, s.day)
	defer snapshot.Close()
	for _, day := range snapshot.Days {
		for _, part := range day.Parts {
			if len(keys) == 0 || !part.MayHave(p.Tenant) {
				continue
			}
			reader, err := part.Reader(ctx)
			if err != nil {
				return false, err
			}
			left, err := reader.Surviving(p.Tenant, all.In(p.Keys()), keys, part.Extent.Keys())
			if err != nil {
				return false, err
			}
			if len(left) > 0 {
				*rests = rests.Union(part.Extent)
			}
			keys = slices.DeleteFunc(keys, func(key extent.Key) bool {
				_, survives := slices.BinarySearchFunc(left, key, extent.Key.Compare)
				return survives
			})
		}
	}
	return len(keys) > 0, nil
}
