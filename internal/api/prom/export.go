package prom

import (
	"encoding/json"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// exportChunkBytes is how much of an export is sent at a time. Until the first
// chunk has gone, a failure still gets an error status.
const exportChunkBytes = 1 << 20

// export streams raw rows as JSON lines. It holds one page at a time, so only the limit on concurrency applies.
func (a *API) export(c *call) error {
	l, err := a.parseLookup(c.r, true)
	if err != nil {
		return err
	}
	if err := c.admit(); err != nil {
		return err
	}
	var buf []byte
	begun := false
	send := func() error {
		c.w.Header().Set("Content-Type", "application/stream+json; charset=utf-8")
		_, err := impatientWriter{c.w}.Write(buf)
		buf, begun = buf[:0], true
		return err
	}

	req := c.request(l.minT, l.maxT)
	req.Charge = nil
	err = c.stream(c.r.Context(), c.reader.Stream, req, l.selectors, func(s query.Series) error {
		if buf = jsonl.Append(buf, s.Series, &s.Samples); len(buf) >= exportChunkBytes {
			return send()
		}
		return nil
	})
	switch {
	case err != nil && !begun:
		return err
	case err != nil:
		// The line says why. Breaking the connection tells even a client that does not read it.
		buf = jsonl.AppendError(buf, err)
		if send() == nil {
			_ = http.NewResponseController(c.w).Flush()
		}
		panic(http.ErrAbortHandler)
	case !c.gaps.IsEmpty():
		mark, _ := json.Marshal(map[string]any{"isPartial": true, "warnings": c.gaps.Strings()}) // these always encode
		buf = append(append(buf, mark...), '\n')
	}
	_ = send() // fails only if the client has gone
	return nil
}
