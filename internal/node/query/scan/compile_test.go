package scan

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// newCompiler returns a Scanner with no store, and so much memory for patterns.
func newCompiler(bytes int64) *Scanner {
	rt := schedtest.InBubble()
	return New(rt, nil, nil, nil, Limits{Shares: pace.NewShares(rt, 2), ScanBytes: patternShare * bytes})
}

func TestALongPatternWaitsForItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newCompiler(1 << 20)
		compiled := make(chan func(), 9)
		receive := func(pattern string, borrows bool) {
			wire, err := cbor.Marshal(&Selection{Matchers: matchers{labels.MustNewMatcher(labels.MatchRegexp, "job", pattern)}})
			require.NoError(t, err)
			var sel Selection
			require.NoError(t, cbor.Unmarshal(wire, &sel))
			go func() {
				if release, err := r.Compile(t.Context(), &sel, borrows); err == nil {
					assert.True(t, sel.Matchers[0].Matches("api"))
					compiled <- release
				}
			}()
			synctest.Wait()
		}
		long := strings.Repeat("w.b|", 4000) + "api"
		receive(long, false)
		receive(long, false)
		receive(strings.Repeat(".{1000}", 15)+"|api", false)
		require.Len(t, compiled, 1)
		receive("a.{2}", false)
		receive(long, true)
		require.Len(t, compiled, 3, "neither a short one nor a borrower's waits for those")
		(<-compiled)()
		synctest.Wait()
		require.Len(t, compiled, 3)
	})
}

func TestATenantsPatternsLeaveMemoryForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := strings.Repeat("web|", 2000) + "api"
		r := newCompiler(8 * CompiledBytes(len(list)))
		compiled := func(tenant string) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; ; count++ {
				sel := &Selection{Tenant: tenant, Matchers: matchers{{Type: labels.MatchRegexp, Name: "job", Value: list}}}
				if _, err := r.Compile(ctx, sel, false); err != nil {
					return count
				}
			}
		}
		require.Equal(t, 4, compiled("first"))
		require.Equal(t, 2, compiled("second"))
	})
}

func TestTheRepetitionsOfALongPatternAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		held := func(more string) int64 {
			r := newCompiler(1 << 30)
			_, err := r.Compile(t.Context(), &Selection{Matchers: matchers{{Type: labels.MatchRegexp, Value: strings.Repeat("w.", 4096) + more}}}, false)
			require.NoError(t, err)
			return r.patterns.Held()
		}
		for _, more := range []string{".{1000}", `\pL`, `\PL`} {
			require.Greater(t, held(more), held(strings.Repeat("x", 100)), more)
		}
	})
}

func TestASmallReplicaRefusesWhatALargeNodeMayCompile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newCompiler(16 << 20)
		_, err := r.Compile(t.Context(), &Selection{Matchers: matchers{{Type: labels.MatchRegexp, Value: strings.Repeat("x.", 125_000)}}}, false)
		require.ErrorContains(t, err, "limit of 64 MiB for compiling")
		require.Zero(t, r.patterns.Held())
	})
}

func TestTheValuesThatPatternsListAreCharged(t *testing.T) {
	short := slices.Repeat(matchers{{Type: labels.MatchRegexp, Value: "[a-p][a-p]"}}, 200)
	long := matchers{{Type: labels.MatchRegexp, Value: "[a-p][a-p]" + strings.Repeat("x", 16_000)}}
	synctest.Test(t, func(t *testing.T) {
		for _, ms := range []matchers{short, long} {
			r := newCompiler(1 << 30)
			_, err := r.Compile(t.Context(), &Selection{Matchers: ms}, false)
			require.NoError(t, err)
			require.Greater(t, r.patterns.Held(), int64(4e6))
		}
	})
}
