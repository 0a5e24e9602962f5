package prom

import (
	"fmt"
	"net/url"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

const (
	// MaxRepeatedTerms bounds what counted repetitions, such as {100}, add to all the regular expressions
	// of a request. Each is spelled out when it is compiled, at some 50 bytes a term, here and on each replica.
	MaxRepeatedTerms = 1 << 16
	// classTerms is as many as a Unicode class, such as \pL, takes the memory of.
	classTerms = 128
)

// checkRegexps takes each string in a request's PromQL for a regular expression, and leaves bad ones for the parser to report.
func checkRegexps(form url.Values) error {
	terms := 0
	for _, text := range slices.Concat(form["query"], listParam(form, "match"), listParam(form, "extra_filters")) {
		var item parser.Item
		for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
			if lexer.NextItem(&item); item.Typ != parser.STRING {
				continue
			}
			pattern, _ := strutil.Unquote(item.Val)
			terms += classTerms * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
			if terms <= MaxRepeatedTerms && strings.Contains(pattern, "{") {
				if tree, err := syntax.Parse(pattern, syntax.Perl); err == nil {
					terms += max(0, spelledOut(tree)-len(pattern))
				}
			}
			if terms > MaxRepeatedTerms {
				return badRequest(fmt.Errorf("the regular expressions exceed the limit of %d terms in counted repetitions and Unicode classes", MaxRepeatedTerms))
			}
		}
	}
	return nil
}

// spelledOut returns the terms of an expression whose repetitions are written in full.
func spelledOut(re *syntax.Regexp) int {
	terms := 1
	if re.Op == syntax.OpLiteral {
		terms = len(re.Rune)
	}
	for _, sub := range re.Sub {
		terms += spelledOut(sub)
	}
	if re.Op == syntax.OpRepeat {
		return max(re.Min, re.Max, 1) * (terms - 1)
	}
	return terms
}
