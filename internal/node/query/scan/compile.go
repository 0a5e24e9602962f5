package scan

import (
	"context"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// MaxRepeatedTerms bounds what counted repetitions, such as {100}, add to all the regular expressions
	// of a request. Each is spelled out when it is compiled, on the node that is asked and on each replica.
	MaxRepeatedTerms = 1 << 16
	// classTerms is as many as a Unicode class, such as \pL, takes the memory of.
	classTerms = 128
	// FreeTerms of a request are not charged for, so that ordinary ones never wait. Each byte of its text is a term.
	FreeTerms = 4096
	// termBytes is the memory of a compiled term.
	termBytes = 64
	// patternShare is the size of each budget for them, as a denominator of Limits.ScanBytes.
	patternShare = 2
)

// CompiledBytes returns the memory that is charged for so many terms.
func CompiledBytes(terms int) int64 { return termBytes * int64(max(terms-FreeTerms, 0)) }

// RepeatedTerms returns what counted repetitions and Unicode classes add to a pattern. A bad one has none.
func RepeatedTerms(pattern string) int {
	terms := classTerms * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if terms <= MaxRepeatedTerms && strings.Contains(pattern, "{") {
		if tree, err := syntax.Parse(pattern, syntax.Perl); err == nil {
			terms += max(0, spelledOut(tree)-len(pattern))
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

// compiledBytes bounds the memory that is charged for compiling the matchers.
func (ms matchers) compiledBytes() int64 {
	length, repeated := 0, 0
	for _, m := range ms {
		if m.Type != labels.MatchRegexp && m.Type != labels.MatchNotRegexp {
			continue
		}
		if length += len(m.Value); length <= FreeTerms {
			repeated += RepeatedTerms(m.Value)
		} else if strings.Contains(m.Value, "{") || strings.Contains(m.Value, `\p`) || strings.Contains(m.Value, `\P`) {
			repeated = MaxRepeatedTerms // counting them would take memory too
		}
	}
	return CompiledBytes(length + min(repeated, MaxRepeatedTerms))
}

// Compile makes a selection from another node ready for use. One with long regular expressions waits for their memory, and
// holds it until release is called. Reads that borrow have memory of their own, or nodes could wait for each other's.
func (r *Scanner) Compile(ctx context.Context, sel *Selection, borrows bool) (release func(), err error) {
	release = func() {}
	if bytes := sel.Matchers.compiledBytes(); bytes > 0 {
		from := r.patterns
		if borrows {
			from = r.borrowersPatterns
		}
		if err := from.Wait(ctx, bytes); err != nil {
			return nil, err
		}
		release = func() { from.Release(bytes) }
		turn := r.cfg.Shares.Turn(sel.Tenant)
		if err := turn.Begin(ctx); err != nil {
			release()
			return nil, err
		}
		defer turn.End()
	}
	for i, m := range sel.Matchers {
		if sel.Matchers[i], err = labels.NewMatcher(m.Type, m.Name, m.Value); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}
