package ruler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// A node of 0.7.0 makes no claims, takes no lease, and never waits after an outage. Its alerts would take a recording's wait for an
// absence. So beside one, the recordings that other groups read do not wait either, and they get a start on it.

var errNotBegun = errors.New("this node has yet to begin evaluating rules")

// isOld reports whether a partner runs 0.7.0. The caller holds r.mu.
func (r *Ruler) isOld(n quorum.NodeID) bool {
	given := r.leases.given[n]
	return given != nil && given.run == 0 && r.answers(r.peers[n])
}

func (g *group) hasOldPartner() (found bool) {
	g.r.locked(func() { found = slices.ContainsFunc(g.lease.voters, g.r.isOld) })
	return found
}

// goesFirst reports whether the node withholds its answer from an old one, which makes no offer until it has some. The caller holds r.mu.
func (r *Ruler) goesFirst(old quorum.NodeID, now int64, doubt error) bool {
	if p := r.peers[old]; r.answers(p) && len(p.offers) > 0 {
		return false
	}
	begun := slices.ContainsFunc(r.shards, func(s *shard) bool { return s.from != 0 && s.from <= now })
	return !begun && (r.abstains() || (len(r.shards) > 0 && doubt == nil))
}

// passesToOldNode reports whether the group is about to go to a node that may not wait for an evaluation to end.
func (g *group) passesToOldNode() bool {
	return g.stored.Group != nil && g.hasOldPartner() && !g.r.isEvaluator(g.key, g.r.wallTime().Add(min(tick, g.stored.Every()/2)).UnixMilli())
}

// haste is what a group has last found out about its readers, at a time.
type haste struct {
	looked int64
	// read says that another group reads its recordings, and needed that an old node may evaluate that.
	read, needed bool
}

// noteHaste looks at the group's readers, if its recordings have cause to wait.
func (g *group) noteHaste(ctx context.Context, now int64) {
	old := g.hasOldPartner()
	if !slices.ContainsFunc(g.rules, func(r *rule) bool {
		return r.recording != nil && (now < r.backlog.holdsUntil(g.longestWaitOf(r, now)) || (old && r.outage.away))
	}) {
		g.haste = haste{}
		return
	}
	if now-g.haste.looked < probeEvery.Milliseconds() {
		return
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, tick)
	defer cancel()
	others, err := g.r.outlinesOf(ctx, g.Tenant)
	if g.haste.looked = now; err != nil {
		return
	}
	g.haste.read = slices.ContainsFunc(others, func(o outline) bool {
		return o.ID != g.ID && slices.ContainsFunc(g.rules, func(r *rule) bool { return r.recording != nil && (o.reads[r.name] || o.reads[anyMetric]) })
	})
	if g.haste.read && !old { // the reader may lie in another shard
		standings, _ := g.r.standingsOf(ctx, g.Tenant, others)
		old = slices.ContainsFunc(slices.Collect(maps.Values(standings)), func(s standing) bool { return s.owedFrom == untold })
	}
	g.haste.needed = g.haste.read && old
}

// anyMetric stands for the metrics of a selector that has no name before its braces.
const anyMetric = ""

// metricsReadBy returns the words of a group's queries that may be metrics. Parsing would compile their regular expressions.
func metricsReadBy(g *rulefile.Group) map[string]bool {
	words := map[string]bool{}
	for i := range g.Rules {
		var item, last parser.Item
		for lexer := parser.Lex(string(g.Rules[i].Expr)); item.Typ != parser.EOF && item.Typ != parser.ERROR; last = item {
			switch lexer.NextItem(&item); {
			case item.Typ == parser.LEFT_BRACE && last.Typ != parser.IDENTIFIER && last.Typ != parser.METRIC_IDENTIFIER:
				words[anyMetric] = true
			case item.Typ != parser.STRING && item.Val != "":
				words[strings.Clone(item.Val)] = true
			}
		}
	}
	return words
}
