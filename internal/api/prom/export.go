package prom

import (
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// exportChunkBytes is how much of an export is sent at a time. Until the first
// chunk has gone, a failure still gets an error status.
const exportChunkBytes = 1 << 20

// export streams raw rows as JSON lines. It holds one page at a time, so only the limit on concurrency applies.
func (a *API) export(c *call) error {
	l, err := a.parseLookup(c, true)
	if err != nil {
		return err
	}
	if err := c.admit(); err != nil {
		return err
	}
	out := lineStream{w: c.w, r: c.r}
	req := c.request(l.minT, l.maxT)
	req.Charge = nil
	err = c.stream(c.r.Context(), c.reader.Stream, req, l.selectors, func(s query.Series) error {
		if out.pending = jsonl.Append(out.pending, s.Series, &s.Samples); len(out.pending) >= exportChunkBytes {
			return out.sendMost()
		}
		return nil
	})
	switch {
	case err != nil && !out.begun:
		return err
	case err != nil:
		out.pending = jsonl.AppendError(out.pending, err)
		out.abort()
	case !c.gaps.IsEmpty():
		out.pending = jsonl.AppendPartial(out.pending, c.gaps.Strings())
	}
	out.finish()
	return nil
}
