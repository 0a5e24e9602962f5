package labelfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/bits"
)

// Dump prints a file's footer and sections, and with terms set each term and how many series it has.
// It reads and checks every piece, and goes on to the next section after damage.
func Dump(to io.Writer, f *File, from io.ReaderAt, terms bool) error {
	w := bufio.NewWriter(to)
	fmt.Fprintf(w, "label file %016x\nday     %s\nextent  %s\nseries  %d\nbytes   %d\n", f.ID, f.Day, f.Extent, f.Series(), f.Size)
	if d := f.Delta; d != nil {
		fmt.Fprintf(w, "delta   times %d to %d, needs %016x, distinct keys %t\n", d.MinTime, d.MaxTime, d.Needs, d.Distinct)
	}
	var errs []error
	for i, described := range f.Sections {
		fmt.Fprintf(w, "section %d: keys %s, times %d to %d, %d series\n", i, described.Keys, described.MinTime, described.MaxTime, described.Series)
		s := f.open(from, described)
		for n := range s.Series {
			s.entry(n)
		}
		for term, at := range s.wordsAfter(nil) {
			var series int
			s.eachWord(at, func(_ uint, word uint64) bool {
				series += bits.OnesCount64(word)
				return true
			})
			if terms {
				fmt.Fprintf(w, "  %s: %d\n", spell(term), series)
			}
		}
		if s.err != nil {
			errs = append(errs, fmt.Errorf("section %d: %w", i, s.err))
		}
	}
	return errors.Join(append(errs, w.Flush())...)
}

func spell(term []byte) string {
	c := cursorAt(term)
	switch tenant := c.Sized(); c.Byte() {
	case nameKind:
		return fmt.Sprintf("%q %q", tenant, c.Rest)
	case valueKind:
		name := c.Sized()
		return fmt.Sprintf("%q %q=%q", tenant, name, c.Rest)
	default:
		return fmt.Sprintf("%q", tenant)
	}
}
