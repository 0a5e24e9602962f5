package query

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// Stream is Select in bounded memory. It hands over the series in order, and only after their coverage was checked.
// Each comes once, but one that is too long for a page comes in stretches of time. It may fail after some of them.
func (r *Reader) Stream(ctx context.Context, req Request, each func(scan.Series) error) (gaps Gaps, _ error) {
	ctx = AsOneRead(ctx)
	for todo := []Request{req}; len(todo) > 0; {
		next := todo[0]
		more, err := r.stream(ctx, &next, each)
		gaps.Merge(more)
		todo = todo[1:]
		if tooLong, ok := errors.AsType[*scan.TooLongError](err); ok && next.MinTime < next.MaxTime {
			todo = slices.Insert(todo, 0, next.around(tooLong)...)
		} else if err != nil {
			return gaps, err
		}
	}
	return gaps, nil
}

// stream is Stream, but fails at a series that is too long. The request then skips what has been handed over.
func (r *Reader) stream(ctx context.Context, req *Request, each func(scan.Series) error) (Gaps, error) {
	sel := req.selection()
	sel.Cut = req.PageRows != nil // its client may be slow, and the page is held meanwhile
	sizePage := func() {
		if req.PageRows != nil {
			sel.PageRows = req.PageRows()
		}
	}
	sizePage()
	return r.run(ctx, *req, sel, 1, func(p *scan.Page) error {
		for _, s := range p.Series {
			if err := each(s); err != nil {
				return err
			}
		}
		if n := len(p.Series); n > 0 {
			req.skip = req.skip.Union(extent.Ranges{extent.UpTo(p.Series[n-1].Key)})
		}
		sizePage()
		return nil
	})
}

// around cuts a request into the keys before a series, two stretches of that series, and the keys after it.
func (req Request) around(series *scan.TooLongError) []Request {
	all, upTo := extent.Ranges{extent.All}, extent.Ranges{extent.UpTo(series.Key)}
	own := extent.Ranges{{First: series.Key, Last: series.Key}}
	on := func(keys extent.Ranges, minT, maxT int64) Request {
		part := req
		part.skip, part.MinTime, part.MaxTime = req.skip.Union(all.Subtract(keys)), minT, maxT
		return part
	}
	middle := min(max(series.Middle, req.MinTime), req.MaxTime-1)
	return []Request{
		on(upTo.Subtract(own), req.MinTime, req.MaxTime),
		on(own, req.MinTime, middle), on(own, middle+1, req.MaxTime),
		on(all.Subtract(upTo), req.MinTime, req.MaxTime),
	}
}
