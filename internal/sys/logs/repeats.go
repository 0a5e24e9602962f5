package logs

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"
)

const (
	// A line may come lineBurst times in a row, and then once in ten seconds.
	lineBurst, linesPerSecond = 10, 0.1
	// Lines that share only their message have far more room, since a large fleet has that many events of one kind.
	messageBurst, messagesPerSecond = 10_000, 10
	// remembered is how many lines and messages are counted, the latest first.
	remembered = 1024
)

// WithoutFloods returns a handler that leaves out what is logged too often, except at the level debug.
// The next such line to pass says how many were left out before it.
func WithoutFloods(next slog.Handler) slog.Handler {
	counts, _ := simplelru.NewLRU[uint64, *allowance](remembered, nil) // only a size below 1 fails
	return floodGate{Handler: next, repeats: &repeats{counts: counts}}
}

type floodGate struct {
	slog.Handler
	// scope spells the attributes and groups that the handler adds to each line.
	scope   string
	repeats *repeats
}

func (g floodGate) WithAttrs(attrs []slog.Attr) slog.Handler {
	return floodGate{g.Handler.WithAttrs(attrs), fmt.Sprint(g.scope, attrs), g.repeats}
}

func (g floodGate) WithGroup(name string) slog.Handler {
	return floodGate{g.Handler.WithGroup(name), g.scope + name, g.repeats}
}

func (g floodGate) Handle(ctx context.Context, r slog.Record) error {
	if r.Level < slog.LevelInfo {
		return g.Handler.Handle(ctx, r)
	}
	message := xxh3.HashString(r.Message)
	line := xxh3.HashStringSeed(g.scope, message)
	for attr := range r.Attrs {
		line = xxh3.HashStringSeed(attr.String(), line)
	}
	leftOut, passes := g.repeats.admit(r, line, message)
	if !passes {
		return nil
	}
	if leftOut > 0 {
		r = r.Clone()
		r.AddAttrs(slog.Int("left_out", leftOut))
	}
	return g.Handler.Handle(ctx, r)
}

// repeats counts lines and messages by their hashes.
type repeats struct {
	mu     sync.Mutex
	counts *simplelru.LRU[uint64, *allowance]
}

type allowance struct {
	*rate.Limiter
	leftOut int
}

func (p *repeats) admit(r slog.Record, line, message uint64) (leftOut int, passes bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	both := []*allowance{p.of(line, linesPerSecond, lineBurst), p.of(message, messagesPerSecond, messageBurst)}
	for _, a := range both {
		if !a.AllowN(r.Time, 1) {
			a.leftOut++
			return 0, false
		}
	}
	for _, a := range both {
		leftOut, a.leftOut = leftOut+a.leftOut, 0
	}
	return leftOut, true
}

func (p *repeats) of(hash uint64, perSecond rate.Limit, burst int) *allowance {
	a, ok := p.counts.Get(hash)
	if !ok {
		a = &allowance{Limiter: rate.NewLimiter(perSecond, burst)}
		p.counts.Add(hash, a)
	}
	return a
}
