package keep

import (
	"context"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Census is what the holders of one shard's closed days said when asked together.
type Census struct {
	// Held has the closed days of each node that answered, this one included, on the shard's keys.
	Held map[quorum.NodeID]extent.ByDay
	// Silent lists the holders that did not answer, or were at another version.
	Silent []quorum.NodeID
}

// Census asks every other holder of the shards' closed days what it has, with one call to
// each. The answers are not filed, so that looking at a cluster never helps it to heal.
func (k *Keeper) Census(ctx context.Context, history quorum.History, shards []*quorum.Record) []Census {
	type item struct {
		shard int
		query query
	}
	items := map[quorum.NodeID][]item{}
	for i, rec := range shards {
		for _, record := range history.Shelves.Overlapping(rec.Keys) {
			q := query{heard: heard{Shelf: record}}
			k.update(record.Keys, func(s *shelf) { q.answers = s.answers })
			for _, node := range exclude(include(record.Holders(), rec.Holders()...), k.View.Self()) {
				items[node] = append(items[node], item{i, q})
			}
		}
	}
	nodes := slices.Sorted(maps.Keys(items))
	answers := make([][]answer, len(nodes))
	_ = sched.Each(k.rt, len(nodes), len(nodes), func(n int) error {
		queries := make([]query, len(items[nodes[n]]))
		for i, item := range items[nodes[n]] {
			queries[i] = item.query
		}
		answers[n] = k.ask(ctx, nodes[n], queries)
		return nil
	})

	all := make([]Census, len(shards))
	for i := range all {
		all[i].Held = map[quorum.NodeID]extent.ByDay{k.View.Self(): k.held(history, shards[i].Keys)}
	}
	for n, node := range nodes {
		for i, item := range items[node] {
			c, a := &all[item.shard], answers[n][i]
			if a.failing || a.open != history.Open {
				c.Silent = include(c.Silent, node)
			} else {
				c.Held[node] = extent.UnionByDay(c.Held[node], a.held.Clip(shards[item.shard].Keys))
			}
		}
	}
	return all
}
