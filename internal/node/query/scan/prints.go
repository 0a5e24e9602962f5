package scan

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A print spares a scan the labels of a block, which are most of the cost of reading a few series from each of many.
// It counts only if no other series of the part has its key. One flush's files say so themselves, but a part
// that was merged from several has files that know nothing of each other. So those are asked for the keys that were found.
//
// A part may also have rows beyond its extent, which its files need not list. One of those could lie alone
// at the key of a listed series. So prints count only in a part whose footer says that it is exact.

// lookupsPerBlock is how many keys can be looked up in a label file for much less than it costs to expand a block's labels.
const lookupsPerBlock = 32

// confirmedFinders returns the source's finders. All are sure if none of their files has another series at a key that one has found.
func (src *source) confirmedFinders(ctx context.Context) []finder {
	if src.part == nil || slices.ContainsFunc(src.finders, func(f finder) bool { return f.File().Delta == nil }) {
		return src.finders
	}
	var unsure []finder
	for _, f := range src.finders {
		if !f.sure {
			unsure = append(unsure, f)
		}
	}
	found, _ := candidatesOf(allSure(unsure), src.keys.Hull())
	blocks := min(len(found), 1+int(src.part.Size/part.DefaultBlockBytes))
	if blocks == 0 || len(found)*len(src.finders) > lookupsPerBlock*blocks ||
		slices.ContainsFunc(src.finders, func(f finder) bool { return ctx.Err() != nil || f.mayClash(found) }) {
		return src.finders
	}
	return allSure(src.finders)
}

func allSure(finders []finder) []finder {
	sure := make([]finder, len(finders))
	for i, f := range finders {
		sure[i] = finder{f.search, true}
	}
	return sure
}

// mayClash reports whether the file may have another series at the key of one of some sorted entries.
func (s *search) mayClash(entries []labelfile.Entry) bool {
	file := s.Reader()
	clash, err := s.File().Find(file, entries, func(int) {})
	file.Close(err)
	return clash || err != nil
}
