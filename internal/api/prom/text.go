package prom

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A request's PromQL takes far more memory compiled than as text. So each attempt at a call is charged for
// that before it parses anything, and a call that waits to start again holds only its text.

// text counts a long request's text as it is read, until it leaves. The texts on a node may take as
// much again as its memory for queries, and a tenant's as much of that as it leaves free.
type text struct {
	io.ReadCloser
	usage  *usage
	tenant string
	// length is what has been read, and bytes what is counted for that.
	length, bytes int64
}

func (t *text) Read(p []byte) (int, error) {
	n, err := t.ReadCloser.Read(p)
	return n, cmp.Or(t.add(n), err)
}

func (t *text) add(length int) error {
	if t.length += int64(length); t.length <= scan.FreeTerms {
		return nil
	}
	u, more := t.usage, 2*t.length-t.bytes // as it was sent, and decoded
	u.mu.Lock()
	defer u.mu.Unlock()
	if own := u.texts[t.tenant]; own > t.bytes && own+more > u.maxBytes-u.textBytes-more {
		return &apiError{http.StatusTooManyRequests, "unavailable", fmt.Errorf("tenant %q has too many long queries at once on this node", t.tenant)}
	}
	u.texts[t.tenant], u.textBytes, t.bytes = u.texts[t.tenant]+more, u.textBytes+more, t.bytes+more
	return nil
}

func (t *text) leave() {
	if u := t.usage; t.bytes > 0 {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.textBytes -= t.bytes
		if u.texts[t.tenant] -= t.bytes; u.texts[t.tenant] == 0 {
			delete(u.texts, t.tenant)
		}
	}
}

// admitText counts a request's URL, and its body as that arrives. The caller must leave the result.
func (u *usage) admitText(tenant string, r *http.Request) (*text, error) {
	t := &text{ReadCloser: r.Body, usage: u, tenant: tenant}
	r.Body = t
	return t, t.add(len(r.URL.RawQuery))
}

// chargeText pays for compiling all of the call's PromQL, and parses its filters.
func (c *call) chargeText(ctx context.Context) (err error) {
	texts, length := c.texts, 0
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
	if err := c.inTurn(ctx, func() error { repeated = repeatedTerms(texts); return nil }); err != nil {
		return err
	}
	if err := checkRepeats(repeated); err != nil {
		return badRequest(err)
	}
	if err := pay(repeated); err != nil || c.r == nil {
		return err
	}
	return c.inTurn(ctx, func() error {
		c.filters, err = parseFilters(c.parser, c.r)
		return err
	})
}

func checkRepeats(terms int) error {
	if terms > scan.MaxRepeatedTerms {
		return fmt.Errorf("the regular expressions exceed the limit of %d terms in counted repetitions and Unicode classes", scan.MaxRepeatedTerms)
	}
	return nil
}

func (c *call) compiledBytes() int64 { return scan.CompiledBytes(c.terms) }

// inTurn parses some of the call's PromQL within the tenant's share of the processors, unless that takes next to no time.
func (c *call) inTurn(ctx context.Context, parse func() error) error {
	if c.terms > scan.FreeTerms {
		if c.turn.Begin(ctx) != nil {
			return context.Cause(ctx)
		}
		defer c.turn.End()
	}
	return parse()
}

func selectorTexts(form url.Values) []string {
	return slices.Concat(form["query"], listParam(form, "match"), listParam(form, "extra_filters"))
}

// repeatedTerms takes each string in some PromQL for a regular expression. It stops counting past the limit.
func repeatedTerms(texts []string) (terms int) {
	for _, text := range texts {
		var item parser.Item
		for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR && terms <= scan.MaxRepeatedTerms; {
			if lexer.NextItem(&item); item.Typ == parser.STRING {
				pattern, _ := strutil.Unquote(item.Val)
				terms += scan.RepeatedTerms(pattern)
			}
		}
	}
	return terms
}
