package engine

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A request's PromQL takes far more memory compiled than as text. So each attempt at a call is charged for
// that before it parses anything, and a call that waits to start again holds only its text.

// leastTextBytes is room for the longest request, however little memory queries have.
const leastTextBytes = 1 << 20

// Text counts a long request's text as it is read, until it leaves. The texts on a node may take as
// much again as its memory for queries, and a tenant's as much of that as it leaves free.
type Text struct {
	io.ReadCloser
	usage  *usage
	tenant string
	// length is what has been read, and bytes what is counted for that.
	length, bytes int64
}

func (t *Text) Read(p []byte) (int, error) {
	n, err := t.ReadCloser.Read(p)
	return n, cmp.Or(t.add(n), err)
}

func (t *Text) add(length int) error {
	if t.length += int64(length); t.length <= pattern.FreeTerms {
		return nil
	}
	more := 2*t.length - t.bytes // as it was sent, and decoded
	if !t.usage.texts.Take(t.tenant, t.bytes, more) {
		return &Error{http.StatusTooManyRequests, "unavailable", fmt.Errorf("tenant %q has too many long queries at once on this node", t.tenant)}
	}
	t.bytes += more
	return nil
}

// Leave gives back what was counted.
func (t *Text) Leave() {
	if t.bytes > 0 {
		t.usage.texts.Give(t.tenant, t.bytes)
	}
}

// AdmitText counts so many bytes of a request, and then its body as that is read through the result, which the caller must leave.
func (e *Engine) AdmitText(tenant string, length int, body io.ReadCloser) (*Text, error) {
	t := &Text{ReadCloser: body, usage: e.usage, tenant: tenant}
	return t, t.add(length)
}

// chargeText pays for compiling all of the call's PromQL, and parses its filters.
func (c *Call) chargeText(ctx context.Context) (err error) {
	texts, length := c.Texts, 0
	pay := func(terms int) error { return cmp.Or(c.payTerms(terms), context.Cause(ctx)) }
	for _, text := range texts {
		length += len(text)
	}
	if err := pay(length); err != nil {
		return err
	}
	var tally pattern.Tally
	for _, count := range []func(...string){tally.ReadPromQL, tally.ParsePromQL} {
		paid := tally.Terms()
		if err := c.InTurn(ctx, func() error { count(texts...); return nil }); err != nil {
			return err
		}
		if tally.Repeated > pattern.MaxRepeatedTerms {
			return &Error{http.StatusBadRequest, "bad_data", pattern.ErrRepeats}
		}
		if err := pay(tally.Terms() - paid); err != nil {
			return err
		}
	}
	if c.ParseFilters == nil {
		return nil
	}
	return c.InTurn(ctx, func() error {
		c.filters, err = c.ParseFilters()
		return err
	})
}

// CheckSelectors bounds the memory of some selectors that are compiled and kept outside a call.
func CheckSelectors(texts []string) error {
	tally, err := pattern.Check(texts...)
	if err == nil && tally.KeptTerms() > pattern.MaxRepeatedTerms {
		return pattern.ErrRepeats
	}
	return err
}

func (c *Call) compiledBytes() int64 { return scan.CompiledBytes(c.terms) }

// InTurn parses some of the call's PromQL within the tenant's share of the processors, unless that takes next to no time.
func (c *Call) InTurn(ctx context.Context, parse func() error) error {
	if c.terms > pattern.FreeTerms {
		if c.turn.Begin(ctx) != nil {
			return context.Cause(ctx)
		}
		defer c.turn.End()
	}
	return parse()
}

// Narrow returns some selectors within the call's filters. Each gets a copy of every filter, so the call first pays for those.
func (c *Call) Narrow(selectors ...[]*labels.Matcher) ([][]*labels.Matcher, error) {
	if len(c.filters) > 0 {
		defer c.turn.Pause(c.attempt)() // it may wait for memory
		if err := c.payTerms(max(len(selectors)-1, 0)*termsOf(c.filters) + (len(c.filters)-1)*termsOf(selectors)); err != nil {
			return nil, err
		}
	}
	return c.filters.Narrow(selectors...), nil
}

// termsOf returns about the length of some selectors' text.
func termsOf(selectors [][]*labels.Matcher) (terms int) {
	for _, m := range slices.Concat(selectors...) {
		terms += len(m.Name) + len(`="",`) + len(m.Value)
	}
	return terms
}

func (c *Call) payTerms(terms int) error {
	paid := c.compiledBytes()
	c.terms += terms
	err := c.charge(query.Cost{Bytes: c.compiledBytes() - paid})
	if c.compiledBytes() > c.usage.maxBytes {
		return &Error{http.StatusUnprocessableEntity, "execution", fmt.Errorf("%w of %s in memory to compile; shorten its regular expressions",
			errTooLarge, humanize.IBytes(uint64(c.usage.maxBytes)))}
	}
	return err
}
