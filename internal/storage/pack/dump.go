package pack

import (
	"errors"
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// Dump prints each part of a pack as part.Dump does. It goes on past one that it cannot read.
func Dump(w io.Writer, t *Table, file io.ReaderAt, rows bool) (failures error) {
	for m := range t.Members() {
		fmt.Fprintf(w, "== %s: %d bytes at %d\n", m.Name(), m.Size, m.Offset)
		r, err := part.Open(m.Name(), io.NewSectionReader(file, m.Offset, m.Size), m.Size, nil)
		if err == nil {
			err = part.Dump(w, r, rows)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
