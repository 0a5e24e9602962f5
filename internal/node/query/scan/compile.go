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

// compiledBytes bounds the memory that is charged for compiling the matchers, given the terms that only parsing them shows.
func (ms matchers) compiledBytes(more int) int64 {
	length, repeated := 0, 0
	for _, m := range ms {
		if m.Type != labels.MatchRegexp && m.Type != labels.MatchNotRegexp {
			continue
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
	from, ms := r.patterns, sel.Matchers
	if borrows {
		from = r.borrowersPatterns
	}
	var more int
	if release, err = r.withMemory(ctx, from, sel.Tenant, ms.compiledBytes(0), func() error {
		for _, m := range ms {
			if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
				more += pattern.MatcherTerms(m.Value)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	release() // to wait for more while holding some could deadlock
	return r.withMemory(ctx, from, sel.Tenant, ms.compiledBytes(more), func() (err error) {
		for i := 0; i < len(ms) && err == nil; i++ {
			ms[i], err = labels.NewMatcher(ms[i].Type, ms[i].Name, ms[i].Value)
		}
		return err
	})
}

// withMemory does some work, in the tenant's turn if it needs any bytes. Unless it fails, those are held until release is called.
func (r *Scanner) withMemory(ctx context.Context, from *claims, tenant string, bytes int64, work func() error) (release func(), err error) {
	if bytes == 0 {
		return func() {}, work()
	}
	if release, err = from.reserve(ctx, tenant, bytes); err != nil {
		return nil, err
	}
	turn := r.cfg.Shares.Turn(tenant)
	defer turn.End()
	if err = turn.Begin(ctx); err == nil {
		err = work()
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
