// Package pattern runs the regular expressions that tenants send. One match can cost the size of the expression times that of
// the text, and Go's matcher looks at no context. So this package bounds a match's memory, and has its work paid for as it is done.
package pattern

import (
	"fmt"
	"regexp/syntax"
	"strings"
)

const (
	// MaxRepeatedTerms bounds what counted repetitions, such as {100}, add to all the regular expressions
	// of a request. Each is spelled out when it is compiled, on the node that is asked and on each replica.
	MaxRepeatedTerms = 1 << 16
	// MaxPositions bounds an expression's terms times its capturing groups. A match may keep each group's place for each term.
	MaxPositions = 1 << 20
	// classTerms is as many as a Unicode class, such as \pL, takes the memory of.
	classTerms = 128
)

// The refusals of expressions that are over a limit.
var (
	ErrRepeats = fmt.Errorf("the regular expressions exceed the limit of %d terms in counted repetitions and Unicode classes", MaxRepeatedTerms)
	ErrGroups  = fmt.Errorf("a regular expression exceeds the limit of %d for its terms times its capturing groups; write (?:…) for a group that need not capture", MaxPositions)
)

// RepeatedTerms returns what counted repetitions and Unicode classes add to an expression. A bad one has none.
func RepeatedTerms(expr string) int {
	terms := classTerms * (strings.Count(expr, `\p`) + strings.Count(expr, `\P`))
	terms += foldedRunes(expr) / foldedPerTerm
	if terms <= MaxRepeatedTerms && strings.Contains(expr, "{") {
		if tree, err := syntax.Parse(expr, syntax.Perl); err == nil {
			terms += max(0, spelledOut(tree)-len(expr))
		}
	}
	return terms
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
