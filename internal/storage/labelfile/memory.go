package labelfile

import (
	"bytes"
	"sync/atomic"
)

// spareDraft keeps the memory of one draft. A head makes several segments in a second, and growing theirs was much of a node's garbage.
var spareDraft atomic.Pointer[draft]

// NewMemoryWriter begins a delta that is only kept in memory, and so says nothing of days or writes.
func NewMemoryWriter() *Writer {
	w := NewWriter(Footer{Delta: &Delta{}})
	w.inMemory = true
	if spare := spareDraft.Swap(nil); spare != nil {
		w.draft = *spare
	}
	return w
}

// Size returns the bytes that have been encoded so far.
func (w *Writer) Size() int64 { return w.taken + int64(len(w.pending)) }

// File ends what NewMemoryWriter began. The result is searched with a nil reader.
func (w *Writer) File() *File {
	w.endSection()
	spareDraft.Store(new(w.draft))
	w.draft = draft{}
	f := &File{Footer: w.Footer, memory: bytes.Clone(w.Take())}
	f.Size = int64(len(f.memory))
	for i, described := range f.Sections {
		f.Sections[i].decoded = f.open(nil, described).head
	}
	return f
}
