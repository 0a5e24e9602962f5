package test

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// These are the three ways in which repair by lineage fails at scale: the cost
// of the closure, a trimmed catalog, and groups wider than a cycle's budget.

// restart runs a node again with more flags.
func (f *fixture) restart(n *harness.Node, flags ...string) {
	f.t.Helper()
	f.must(n.Stop(f.ctx))
	n.Command = append(slices.Clip(n.Command), flags...)
	f.must(n.Run(f.ctx))
}

// claimsBehind returns the claims by which a node came by one of its parts.
func (f *fixture) claimsBehind(n *harness.Node, p adminapi.Part) []lineage.Claim {
	f.t.Helper()
	tree, err := n.Admin.Lineage(f.ctx, p.ID)
	f.must(err)
	i := slices.IndexFunc(tree.Replicas, func(family adminapi.Family) bool { return string(family.Node) == n.ID })
	require.GreaterOrEqual(f.t, i, 0)
	return tree.Replicas[i].Claims
}

// datedClaims counts a node's claims, but for those of the lasting day, which has a catalog of its own.
func (f *fixture) datedClaims(n *harness.Node) int {
	f.t.Helper()
	claims := n.In(f.converge()).Claims
	all, err := n.Admin.Parts(f.ctx)
	f.must(err)
	for _, p := range all.Parts {
		if p.Day == extent.LastingDay {
			claims -= len(f.claimsBehind(n, p))
		}
	}
	return claims
}

// depth returns the length of the longest chain among claims in topological order.
func depth(claims []lineage.Claim) int {
	depths, deepest := map[lineage.PartID]int{}, 0
	for _, c := range claims {
		d := 1
		for _, input := range c.Inputs {
			d = max(d, depths[input]+1)
		}
		for _, output := range c.Outputs {
			depths[output.Part] = d
		}
		deepest = max(deepest, d)
	}
	return deepest
}

func largest(parts []adminapi.Part) adminapi.Part {
	return slices.MaxFunc(parts, func(a, b adminapi.Part) int { return cmp.Compare(a.Bytes, b.Bytes) })
}

func TestClosureOf4000ClaimsAnswers256Wants(t *testing.T) {
	const claims, wants = 4000, 256
	f := start(t, harness.Config{NodeFlags: []string{forgetLog, "--catalog-claims=100000"}}, loadgen.Config{Series: 1000, Tenants: 100, Even: true})
	fewest := func() int {
		status := f.converge()
		return min(f.peers[0].In(status).Claims, f.peers[1].In(status).Claims)
	}
	for fewest() < claims {
		f.write(1)
		f.settle(f.peers...)
	}
	require.GreaterOrEqual(t, depth(f.claimsBehind(f.peers[0], largest(f.parts(f.peers[0])))), 8)

	// The victim cuts the same rows its own way, and then loses 256 of the pieces.
	f.restart(f.victim, "--max-part-bytes=1024")
	f.settle(f.victim)
	parts := f.parts(f.victim)
	require.GreaterOrEqual(t, len(parts), wants)
	f.must(f.victim.Stop(f.ctx))
	for i := range wants {
		f.must(f.victim.RemovePart(f.ctx, parts[i*len(parts)/wants].File))
	}
	f.must(f.victim.Start())

	require.Positive(t, f.victim.In(f.converge()).RepairBytesIn)
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestTrimmedCatalogHealsADeepPartBesideItsStaleAncestor(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog, "--catalog-claims=8"}}, loadgen.Config{Series: 600})
	generation := func() adminapi.Part {
		f.write(5)
		f.converge()
		f.settle(f.Nodes...)
		parts := f.parts(f.victim)
		require.Len(t, parts, 1, "each generation is merged into the next")
		return parts[0]
	}
	ancestor := generation()
	stale, err := f.victim.ReadPart(f.ctx, ancestor.File)
	f.must(err)
	var descendant adminapi.Part
	for range 8 {
		descendant = generation()
	}
	for _, n := range f.Nodes {
		require.LessOrEqual(t, f.datedClaims(n), 8, "17 claims were made")
	}

	f.must(f.victim.Stop(f.ctx))
	f.must(f.victim.RemovePart(f.ctx, descendant.File))
	f.must(f.victim.WritePart(f.ctx, ancestor.File, stale))
	f.must(f.victim.Start())

	status := f.converge()
	require.Zero(t, status.Holes)
	fetched := f.victim.In(status).RepairBytesIn
	require.Positive(t, fetched)
	require.LessOrEqual(t, fetched, 2*descendant.Bytes)
	f.must(f.Check(f.ctx, f.d))

	f.must(f.victim.Admin.Scrub(f.ctx))
	f.settle(f.Nodes...)
	require.Equal(t, fetched, f.victim.In(f.converge()).RepairBytesIn, "repair does not go round in a loop")
	require.Equal(t, f.d.Ledger.Rows(), largest(f.parts(f.victim)).Rows, "no row is kept twice")
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestWideSplitIsFetchedABlockAtATimeThroughARestart(t *testing.T) {
	const width = 500
	// The delay makes 500 cycles last long enough to be interrupted.
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}, Link: harness.Link{RoundTrip: 4 * time.Millisecond}},
		loadgen.Config{Series: 12_000, Noise: true})
	f.write(40)
	f.converge()
	f.settle(f.Nodes...)
	whole := largest(f.parts(f.victim))
	for _, n := range f.peers {
		f.restart(n, fmt.Sprint("--max-part-bytes=", whole.Bytes/width*5/4)) // fragments are cut well below the limit
		f.settle(n)
		wide := func(c lineage.Claim) bool { return len(c.Outputs) >= width }
		require.True(t, slices.ContainsFunc(f.claimsBehind(n, f.parts(n)[0]), wide), "one claim made the fragments")
		require.GreaterOrEqual(t, len(f.parts(n)), width)
	}
	total := f.peers[0].In(f.converge()).Bytes

	f.must(f.victim.Stop(f.ctx))
	f.must(f.victim.RemovePart(f.ctx, whole.File))
	f.victim.Command = append(f.victim.Command, "--repair-cycle-bytes=1")
	f.must(f.victim.Start())
	f.must(harness.Await(f.ctx, "a third of the fragments", time.Millisecond, func(ctx context.Context) error {
		sizes, err := f.victim.PartSizes(ctx)
		var come int64
		for _, size := range sizes {
			come += size
		}
		if come < total/3 {
			return errors.Join(err, errors.New("fewer have come"))
		}
		return nil
	}))
	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Start())

	fetched := f.victim.In(f.converge()).RepairBytesIn
	require.Positive(t, fetched, "the restart came in the middle")
	require.Less(t, fetched, total*3/4, "what came before the restart is not fetched again")
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestUnreadablePartsDoNotStopMerges(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, loadgen.Config{Series: 600})
	f.write(10)
	f.converge()
	f.settle(f.Nodes...)

	// One part loses its footer along with all else. Of another, the index has never heard.
	ruined := f.parts(f.victim)[0]
	garbage := make([]byte, ruined.Bytes)
	_, _ = rand.Read(garbage) // it never fails
	f.must(f.victim.Stop(f.ctx))
	f.must(f.victim.WritePart(f.ctx, ruined.File, garbage))
	f.must(f.victim.WritePart(f.ctx, part.Name(ruined.Day, ruined.ID+1), garbage))
	f.must(f.victim.Start())
	f.must(f.AwaitCalm(f.ctx))

	for range 3 {
		f.write(10)
		f.converge()
		f.must(f.victim.Admin.Flush(f.ctx))
	}
	f.settle(f.victim)
	holdsTheNewRows := func(p adminapi.Part) bool { return p.Rows >= 30*600 }
	require.True(t, slices.ContainsFunc(f.parts(f.victim), holdsTheNewRows), "the readable parts were merged")

	f.converge()
	f.settle(f.victim)
	require.Len(t, f.parts(f.victim), 1)
	f.must(f.Prove(f.ctx, f.d, f.victim))
}
