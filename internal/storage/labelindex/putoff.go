package labelindex

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A delta costs about as much as its flush. If a repair waits for that flush, the delta is put off, and queries scan those parts meanwhile.
// One that a stop or a failure loses is replaced like any other missing file.

const (
	// A delta is put off only if it has at most so many times fewSeries, which by default is 32,768, since a scan of more is too slow.
	// All that wait have at most putOffDeltas times as many.
	putOffFactor, putOffDeltas = 32, 32
	// They are written once no more have come for putOffQuiet, and after longestPutOff in any case.
	putOffQuiet, longestPutOff = 2 * time.Second, 16 * time.Second
)

// putOff is the flushes whose deltas are yet to be written, the oldest first.
type putOff struct {
	mu      sync.Mutex
	flushes []store.Flush
	series  int64
	added   sched.Signal
}

func (p *putOff) first() (f store.Flush, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.flushes) == 0 {
		return f, false
	}
	return p.flushes[0], true
}

func (p *putOff) dropFirst() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.series -= int64(p.flushes[0].Series.Len())
	p.flushes[0], p.flushes = store.Flush{}, p.flushes[1:]
}

// putsOff leaves a flush to RunPutOff if it should, and reports whether it did. A node with little memory keeps none.
func (b *Builder) putsOff(ctx context.Context, f store.Flush) bool {
	series, most := int64(f.Series.Len()), putOffFactor*b.fewSeries()
	if class, _ := pace.ClassOf(ctx); class != pace.OneCopy && class != pace.TwoCopies || series > most || b.drafts == 1 {
		return false
	}
	f.Series = rows.Handles(f.Series.Slice(0, f.Series.Len())) // which lets go of the head
	p := &b.putOff
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.series+series > putOffDeltas*most {
		return false
	}
	p.flushes, p.series = append(p.flushes, f), p.series+series
	p.added.Notify()
	return true
}

// RunPutOff writes the deltas that were put off, until ctx ends.
func (b *Builder) RunPutOff(ctx context.Context) {
	p, paced := &b.putOff, b.cfg.Budget.For(ctx, pace.Flush)
	for b.rt.Wait(ctx, p.added, sched.Forever) && ctx.Err() == nil {
		end := b.rt.Uptime() + longestPutOff
		for more := true; more && b.rt.Uptime() < end; {
			more = b.rt.Wait(ctx, p.added, putOffQuiet)
		}
		for f, ok := p.first(); ok && ctx.Err() == nil; f, ok = p.first() {
			b.Flushed(paced, f)
			p.dropFirst()
		}
	}
}
