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
			if err != nil {
				return 0, err
			}
			for run, err := range e.runs(math.MinInt64, &samples) {
				if err != nil {
					return 0, s.blame(err)
				}
				n += int64(run.Len())
			}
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
		if err != nil {
			return err
		}
		for run, err := range contents.Runs(i, math.MinInt64, math.MaxInt64, &samples) {
			if err != nil {
				return err
			}
			f.add(series, hashRows(run))
		}
	}
	return nil
}

// hashRows returns the sum of a hash of each row.
func hashRows(s *rows.Samples) (sum uint64) {
	for i := range s.Times {
		sum += hashRow(s.Row(i))
	}
	return sum
}

func hashRow(r rows.Row) uint64 {
	if r.Extra != "" {
		r.Value = xxh3.HashStringSeed(r.Extra, r.Value)
	}
	hi, lo := bits.Mul64(uint64(r.Time)^0x9e3779b97f4a7c15, r.Value^0xd6e8feb86659fd93)
	return hi ^ lo
}

// hashShared is hashRows of the rows that are in both a and b, which a merge keeps once. Both are normalized, and b is not empty.
func hashShared(a, b *rows.Samples) (sum uint64) {
	if a.Len() == 0 || a.Times[a.Len()-1] < b.Times[0] {
		return 0
	}
	for i, j := a.Search(b.Row(0)), 0; i < a.Len() && j < b.Len(); {
		switch order := a.Row(i).Compare(b.Row(j)); {
		case order < 0:
			i++
		case order > 0:
			j++
		default:
			sum += hashRow(a.Row(i))
			i, j = i+1, j+1
		}
	}
	return sum
}
