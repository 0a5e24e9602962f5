package engine

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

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
	if t.length += int64(length); t.length <= scan.FreeTerms {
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
	pay := func(terms int) error {
		paid := c.compiledBytes()
		c.terms += terms
		return cmp.Or(c.charge(query.Cost{Bytes: c.compiledBytes() - paid}), context.Cause(ctx))
	}
	for _, text := range texts {
		length += len(text)
	}
	if err := pay(length); err != nil {
		return err
	}
	var repeated int
	if err := c.InTurn(ctx, func() error { repeated = repeatedTerms(texts); return nil }); err != nil {
		return err
	}
	if err := checkRepeats(repeated); err != nil {
		return &Error{http.StatusBadRequest, "bad_data", err}
	}
	if err := pay(repeated); err != nil || c.ParseFilters == nil {
		return err
	}
	return c.InTurn(ctx, func() error {
		c.filters, err = c.ParseFilters()
		return err
	})
}

func checkRepeats(terms int) error {
	if terms > pattern.MaxRepeatedTerms {
		return pattern.ErrRepeats
	}
	return nil
}

func (c *Call) compiledBytes() int64 { return scan.CompiledBytes(c.terms) }

// InTurn parses some of the call's PromQL within the tenant's share of the processors, unless that takes next to no time.
func (c *Call) InTurn(ctx context.Context, parse func() error) error {
	if c.terms > scan.FreeTerms {
		if c.turn.Begin(ctx) != nil {
			return context.Cause(ctx)
		}
		defer c.turn.End()
	}
	return parse()
}

// repeatedTerms takes each string in some PromQL for a regular expression. It stops counting past the limit.
func repeatedTerms(texts []string) (terms int) {
	for _, text := range texts {
		var item parser.Item
		for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR && terms <= pattern.MaxRepeatedTerms; {
			if lexer.NextItem(&item); item.Typ == parser.STRING {
				expr, _ := strutil.Unquote(item.Val)
				terms += pattern.RepeatedTerms(expr)
			}
		}
	}
	return terms
}
