package labelfile

import (
	"bytes"
	"io"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Bytes returns the size of a section.
func (s Section) Bytes() int64 { return s.end() - s.start }

func (s Section) end() int64 { return s.shift + s.headAt.offset + s.headAt.size }

// Speaks reports whether the section lists series of its file's extent at some keys.
func (s Section) Speaks(keys extent.Range) bool {
	valid, ok := s.valid.Intersect(keys)
	return ok && s.Keys.Overlaps(valid)
}

// CopySection adds a section of another file as it is, once its checksums hold. It will speak only for keys, which it must Speak for now.
func (w *Writer) CopySection(f *File, from io.ReaderAt, described Section, keys extent.Range) error {
	if described.start < 0 || described.Bytes() <= 0 || described.end() > f.Size {
		return damaged("a section lies outside it")
	}
	raw, err := read(from, described.start, described.Bytes())
	if err != nil {
		return err
	}
	described.shift -= described.start
	alone := &File{Footer: f.Footer, Size: int64(len(raw))}
	s := alone.open(bytes.NewReader(raw), described)
	check := func(p piece) {
		if s.fail(alone.bound(p, s.shift)); s.err == nil {
			s.fail(p.check(raw[s.shift+p.offset:][:p.size]))
		}
	}
	for _, page := range s.keyPages {
		check(page.keys)
	}
	for _, page := range s.termPages {
		check(page.terms)
		check(page.postings)
	}
	if s.err != nil {
		return s.err
	}
	w.endSection()
	described.shift += w.taken + int64(len(w.pending))
	described.valid, _ = described.valid.Intersect(keys)
	w.Footer.Sections, w.pending = append(w.Footer.Sections, described), append(w.pending, raw...)
	return nil
}
