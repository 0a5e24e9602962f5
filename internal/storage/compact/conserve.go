package compact

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A job proves in two halves that every input row reached an output. The rows
// that its steps read must add up to what the inputs' footers promise. And the
// blocks that each step encodes must decode to the rows that it read.

// errRowsLost means a bug or bad memory. The job is dropped and its inputs stay.
var errRowsLost = errors.New("the output does not hold exactly the input's rows")

// liveRows counts a source's rows by its footer, and by decoding where a block is only partly live.
func (s *source) liveRows() (n int64, err error) {
	var samples rows.Samples
	for _, b := range s.blocksIn(extent.All) {
		if s.keys.Covers(b.Keys) {
			n += b.Rows
			continue
		}
		for e, err := range s.entries(b.Keys) {
			if err == nil {
				err = e.read(&samples)
			}
			if err != nil {
				return 0, err
			}
			n += int64(samples.Len())
		}
	}
	return n, nil
}

// fingerprint sums up a set of rows, whatever their order or grouping.
type fingerprint uint64

// add takes the sum of hashRows over some rows of a series.
func (f *fingerprint) add(s *rows.Series, hash uint64) {
	name := xxh3.HashStringSeed(s.Labels, xxh3.HashString(s.Tenant)^s.Key.Hi) + s.Key.Lo
	*f += fingerprint((name | 1) * hash)
}

// check decodes piece, and fails unless its rows have this fingerprint.
func (f fingerprint) check(piece *part.Piece) error {
	var got fingerprint
	for contents, err := range piece.Scan {
		if err == nil {
			err = got.addBlock(contents)
		}
		if err != nil {
			// Not wrapped: this is no damage to an input.
			return fmt.Errorf("%w: %s", errRowsLost, err.Error())
		}
	}
	if got != f {
		return errRowsLost
	}
	return nil
}

func (f *fingerprint) addBlock(contents *part.Contents) error {
	var names part.Borrower
	var samples rows.Samples
	for i := range contents.Len() {
		series, err := names.Borrow(contents, i)
		if err == nil {
			err = contents.Samples(i, math.MinInt64, math.MaxInt64, &samples)
		}
		if err != nil {
			return err
		}
		f.add(series, hashRows(&samples))
	}
	return nil
}

// hashRows returns the sum of a hash of each row.
func hashRows(s *rows.Samples) (sum uint64) {
	for i, t := range s.Times {
		v := s.Values[i]
		if extra := s.Extra(i); extra != "" {
			v = xxh3.HashStringSeed(extra, v)
		}
		hi, lo := bits.Mul64(uint64(t)^0x9e3779b97f4a7c15, v^0xd6e8feb86659fd93)
		sum += hi ^ lo
	}
	return sum
}

// contains reports whether all has every row of some. Both are normalized.
func contains(all, some *rows.Samples) bool {
	found := 0
	for i := 0; i < all.Len() && found < some.Len(); i++ {
		if all.Times[i] == some.Times[found] && all.Values[i] == some.Values[found] && all.Extra(i) == some.Extra(found) {
			found++
		}
	}
	return found == some.Len()
}
