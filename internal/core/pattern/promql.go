package pattern

import (
	"fmt"
	"iter"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// MaxUnchargedBytes bounds the memory of parsing PromQL that is no query, such as a rule, and so has no budget to pay from.
const MaxUnchargedBytes = 32 << 20

// ErrTooLarge refuses such PromQL.
var ErrTooLarge = fmt.Errorf("the regular expressions exceed the limit of %d MiB for compiling them", MaxUnchargedBytes>>20)

// expressionsIn yields each string in some PromQL that may be a regular expression, and whether it is a matcher's.
func expressionsIn(texts []string) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for _, text := range texts {
			var item, last parser.Item
			for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
				if lexer.NextItem(&item); item.Typ == parser.COMMENT {
					continue
				}
				more := true
				if item.Typ == parser.STRING && (last.Typ == parser.EQL_REGEX || last.Typ == parser.NEQ_REGEX) {
					more = yield(unquoted(item), true)
				} else if last.Typ == parser.STRING && item.Typ == parser.RIGHT_PAREN { // a function's last argument
					more = yield(unquoted(last), false)
				}
				if last = item; !more {
					return
				}
			}
		}
	}
}

func unquoted(item parser.Item) string {
	text, _ := strutil.Unquote(item.Val) // the parser refuses a bad one
	return text
}

// ReadPromQL is Read for the expressions in some PromQL.
func (t *Tally) ReadPromQL(texts ...string) {
	for expr, ofMatcher := range expressionsIn(texts) {
		if ofMatcher {
			t.Read(expr)
		} else { // label_replace compiles even bare words
			t.readCompiled(expr)
		}
	}
}

// ParsePromQL is Parse for them.
func (t *Tally) ParsePromQL(texts ...string) {
	for expr := range expressionsIn(texts) {
		t.Parse(expr)
	}
}

// costly lets a process parse one costly text at a time that nobody is charged for.
var costly sync.Mutex

// alone holds that lock until done is called, if some PromQL takes more memory than is free of charge.
func alone(texts ...string) (done func()) {
	var t Tally
	if t.ReadPromQL(texts...); t.Terms() == 0 {
		if t.ParsePromQL(texts...); t.Terms() <= FreeTerms {
			return func() {}
		}
	}
	costly.Lock()
	return costly.Unlock
}

// Check refuses PromQL that is too costly to parse with no charge. It compiles nothing.
func Check(texts ...string) (t Tally, _ error) {
	if t.ReadPromQL(texts...); TermBytes*t.Terms() > MaxUnchargedBytes {
		return t, ErrTooLarge
	}
	defer alone(texts...)()
	switch t.ParsePromQL(texts...); {
	case t.Repeated > MaxRepeatedTerms:
		return t, ErrRepeats
	case TermBytes*t.Terms() > MaxUnchargedBytes:
		return t, ErrTooLarge
	}
	return t, nil
}

// UnchargedParser is for PromQL that has passed Check. Costly texts take turns, so that many cores do not multiply their memory.
type UnchargedParser struct{ parser.Parser }

// ParseExpr implements parser.Parser.
func (p UnchargedParser) ParseExpr(text string) (parser.Expr, error) {
	defer alone(text)()
	return p.Parser.ParseExpr(text)
}

// ParseMetricSelectors implements parser.Parser.
func (p UnchargedParser) ParseMetricSelectors(texts []string) ([][]*labels.Matcher, error) {
	defer alone(texts...)()
	return p.Parser.ParseMetricSelectors(texts)
}
