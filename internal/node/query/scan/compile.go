package scan

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
)

const (
	// patternShare is the size of each budget for regular expressions, as a denominator of Limits.ScanBytes.
	patternShare = 2
	// leastPatternBytes is what one selection's may take on the smallest node.
	leastPatternBytes = 64 << 20
)

// CompiledBytes returns the memory that is charged for so many terms. Each byte of a text is one.
func CompiledBytes(terms int) int64 {
	return pattern.TermBytes * int64(max(terms-pattern.FreeTerms, 0))
}

// eachExpression visits the regular expressions, and returns their length.
func (ms matchers) eachExpression(visit func(string)) (length int) {
	for _, m := range ms {
		if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
			visit(m.Value)
			length += len(m.Value)
		}
	}
	return length
}

// Compile makes a selection from another node ready for use. One with long regular expressions waits for their memory, and
// holds it until release is called. Reads that borrow have memory of their own, or nodes could wait for each other's.
func (r *Scanner) Compile(ctx context.Context, sel *Selection, borrows bool) (release func(), err error) {
	from, ms := r.patterns, sel.Matchers
	if borrows {
		from = r.borrowersPatterns
	}
	var tally pattern.Tally
	length := ms.eachExpression(tally.Read)
	if release, err = r.withMemory(ctx, from, sel.Tenant, CompiledBytes(length+tally.Terms()), func() error {
		ms.eachExpression(tally.Parse)
		return nil
	}); err != nil {
		return nil, err
	}
	release() // to wait for more while holding some could deadlock
	return r.withMemory(ctx, from, sel.Tenant, CompiledBytes(length+tally.Terms()), func() (err error) {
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
	// That is as much as this node's own queries have by default. The one that asks may be larger.
	if most := max(2*r.cfg.ScanBytes, leastPatternBytes); bytes > most {
		return nil, fmt.Errorf("the regular expressions exceed a replica's limit of %s for compiling them", humanize.IBytes(uint64(most)))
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
