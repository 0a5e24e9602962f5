package scan

import (
	"context"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
)

const (
	// FreeTerms of a request are not charged for, so that ordinary ones never wait. Each byte of its text is a term.
	FreeTerms = 4096
	// patternShare is the size of each budget for them, as a denominator of Limits.ScanBytes.
	patternShare = 2
)

// CompiledBytes returns the memory that is charged for so many terms.
func CompiledBytes(terms int) int64 { return pattern.TermBytes * int64(max(terms-FreeTerms, 0)) }

// compiledBytes bounds the memory that is charged for compiling the matchers.
func (ms matchers) compiledBytes() int64 {
	length, repeated, more := 0, 0, 0
	for _, m := range ms {
		if m.Type != labels.MatchRegexp && m.Type != labels.MatchNotRegexp {
			continue
		}
		if len(m.Value) <= FreeTerms {
			more += pattern.MatcherTerms(m.Value)
		} else {
			more += pattern.MostMatcherTerms(m.Value)
		}
		if length += len(m.Value); length <= FreeTerms {
			repeated += pattern.RepeatedTerms(m.Value)
		} else if strings.Contains(m.Value, "{") || strings.Contains(m.Value, `\p`) || strings.Contains(m.Value, `\P`) {
			repeated = pattern.MaxRepeatedTerms // counting them would take memory too
		}
	}
	return CompiledBytes(length + more + min(repeated, pattern.MaxRepeatedTerms))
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
		if release, err = from.reserve(ctx, sel.Tenant, bytes); err != nil {
			return nil, err
		}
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
