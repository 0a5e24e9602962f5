package prom

import (
	"cmp"
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

const (
	// exportChunkBytes is how much of an export is sent at a time. Until the first
	// chunk has gone, a failure still gets an error status.
	exportChunkBytes = 1 << 20
	// An export's pages have about the rows that its client takes in pageTime, and at least firstPageRows.
	// They grow by at most pageGrowth at a time, since the first few vanish into buffers on the way.
	firstPageRows = 64 << 10
	pageTime      = time.Second
	pageGrowth    = 4
	// A page takes at most spareShare of the memory that is free, by its denominator, at rowBytes for a row.
	spareShare, rowBytes = 16, 16
)

// pager sizes an export's pages to its client, and charges for the one that it holds.
type pager struct {
	*call
	engine *engine.Engine
	rows   int64
	// taken is the size of the pages since the time sized.
	taken int64
	sized time.Time
}

func (p *pager) charge(page query.Cost) error {
	p.taken += page.Bytes / rowBytes
	return p.Hold(page.Bytes + sendBytes)
}

// nextRows is called before each page is read.
func (p *pager) nextRows() int64 {
	if took := time.Since(p.sized); p.taken >= p.rows/2 || took > pageTime {
		wanted := int64(float64(p.taken) * float64(pageTime) / float64(took+1))
		p.rows = max(firstPageRows, min(wanted, pageGrowth*p.rows, p.engine.Spare()/spareShare/rowBytes))
		p.taken, p.sized = 0, time.Now()
	}
	return p.rows
}

// export streams raw rows as JSON lines. It holds one page at a time, so the limits on samples, series and time do not apply.
func (a *API) export(c *call) error {
	c.patience = exportStallTimeout
	ctx, err := c.BeginUntimed()
	if err != nil {
		return err
	}
	l, err := a.parseLookup(ctx, c, true)
	if err != nil {
		return err
	}
	out := recordStream{w: c.w, r: c.r, contentType: "application/stream+json; charset=utf-8"}
	pages := pager{call: c, engine: a.engine, rows: firstPageRows, sized: time.Now()}
	req := c.Request(l.minT, l.maxT)
	req.Charge, req.PageRows = pages.charge, pages.nextRows
	err = c.Stream(ctx, c.Reader().Stream, req, l.selectors, func(s query.Series) error {
		if err := c.Turn().Begin(ctx); err != nil {
			return err
		}
		defer c.Turn().End()
		// A line at a time, since a series in JSON is many times the rows that were charged for.
		for next := 0; next < s.Len(); {
			if out.pending, next = jsonl.AppendLine(out.pending, s.Series, &s.Samples, next); len(out.pending) < exportChunkBytes {
				continue
			}
			if !out.begun {
				if err := c.beginSending(); err != nil {
					return err
				}
			}
			if err := cmp.Or(out.sendMost(), context.Cause(ctx)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && !out.begun {
		if err = c.Hold(int64(cap(out.pending))); err == nil {
			err = c.beginSending()
		}
	}
	switch {
	case err != nil && !out.begun:
		return err
	case err != nil:
		out.pending = jsonl.AppendError(out.pending, err)
		out.abort()
	case !c.Gaps().IsEmpty():
		out.pending = jsonl.AppendPartial(out.pending, c.Gaps().Strings())
	}
	out.finish()
	return nil
}
