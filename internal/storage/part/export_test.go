package part

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Verify reads the whole file again, footer included, and returns all the damage
// in it. An error means that it could not finish.
func (r *Reader) Verify(ctx context.Context) ([]*CorruptError, error) {
	var bad []*CorruptError
	var buf []byte
	for run := range Runs(r.footer.Blocks) {
		if err := ctx.Err(); err != nil {
			return bad, err
		}
		size := Bytes(run)
		if size > int64(len(buf)) {
			buf = make([]byte, size)
		}
		n, err := r.read(buf[:size], run[0].Offset)
		if err != nil {
			return bad, err
		}
		bad = append(bad, check(r.name, run, buf[:n])...)
	}
	_, err := Open(r.name, r.file, r.footer.Size, nil)
	if damage, ok := errors.AsType[*CorruptError](err); ok {
		return append(bad, damage), nil
	}
	return bad, err
}

// Find looks a series up by its identity, since different series may share a key.
func (c *Contents) Find(s *rows.Series) (i int, found bool, err error) {
	for i = c.Search(s.Key); i < c.Len() && c.Key(i) == s.Key; i++ {
		if found, err = c.Is(i, s); found || err != nil {
			return i, found, err
		}
	}
	return 0, false, nil
}
