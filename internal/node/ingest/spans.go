package ingest

import (
	"maps"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// relayRows is the most rows a second that a relay should carry. They take about a fifth of a core.
const relayRows = 40_000

// spansFor returns the spans through which to relay a batch, or none if it should go direct.
func (r *Router) spansFor(table quorum.Table, batch *rows.Batch) quorum.Table {
	tenant := rows.TenantRange(batch.Series[0].Tenant())
	shards := table.Overlapping(tenant)
	if len(shards) < 2 || r.cfg.SpanShards == DefaultSpanShards && len(shards) < leastRelayedShards {
		return nil
	}
	if keys := hull(batch); !tenant.Covers(keys) || batch.Len() >= fullPieceRows*len(shards.Overlapping(keys)) {
		return nil
	}
	hints := spans(shards, r.cfg.SpanShards)
	if len(hints) == 0 {
		return nil
	}
	rate := r.sentToRelays.add(batch.Series[0].Tenant(), int64(batch.Len()), r.rt.Uptime())
	if r.cfg.SpanShards == DefaultSpanShards && r.fillsPools(batch.Series[0].Tenant(), len(shards), rate) {
		return nil
	}
	zones := membersByZone(shards, r.view.Zone)
	crew := r.relayTurn.Add(1) % uint64(crewsFor(rate, len(hints), zones))
	dealRelays(hints, zones, tenant.First.Hi>>32+crew*uint64(len(hints)))
	return hints
}

// crewsFor returns among how many sets of relays a router takes turns, if it sends so many rows a second over so many spans.
// Each set makes writes of its own, so there are only as many as the rows need. It takes the zone's other routers to be as busy.
func crewsFor(rate float64, spans int, zones [][]quorum.NodeID) int {
	nodes := len(slices.MinFunc(zones, func(a, b []quorum.NodeID) int { return len(a) - len(b) }))
	return max(min(int(math.Ceil(rate*float64(nodes)/float64(spans)/relayRows)), nodes/spans), 1)
}

// spans groups the shards of one tenant into even runs of at most size, and returns a hint for each, with no members yet.
// There are none if the tenant has fewer shards than that.
func spans(shards quorum.Table, size int) quorum.Table {
	if len(shards) < size {
		return nil
	}
	hints := make(quorum.Table, (len(shards)+size-1)/size)
	for i := range hints {
		first, last := shards[i*len(shards)/len(hints)], shards[(i+1)*len(shards)/len(hints)-1]
		hints[i] = &quorum.Record{Keys: extent.Range{First: first.Keys.First, Last: last.Keys.Last}}
	}
	return hints
}

// membersByZone lists the members of some shards, each once, in an order on which all routers agree.
func membersByZone(shards quorum.Table, zoneOf func(quorum.NodeID) string) (zones [][]quorum.NodeID) {
	members := map[quorum.NodeID]bool{}
	for _, rec := range shards {
		for _, m := range rec.Members {
			members[m.Node] = true
		}
	}
	byZone := map[string][]quorum.NodeID{}
	for _, n := range slices.Sorted(maps.Keys(members)) {
		zone := zoneOf(n)
		byZone[zone] = append(byZone[zone], n)
	}
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		zones = append(zones, byZone[zone])
	}
	return zones
}

// dealRelays gives each span three relays, from different zones if it can. A zone's nodes take turns from the seed's on,
// since one that relays several spans sets the pace of all the tenant's requests (journal/the-target.md).
// There must be three nodes.
func dealRelays(spans quorum.Table, zones [][]quorum.NodeID, seed uint64) {
	dealt := make([]uint64, len(zones))
	for choice := range quorum.Replicas {
		for i, span := range spans {
			for z := (i + choice) % len(zones); span.Members[choice].Node == ""; z = (z + 1) % len(zones) {
				for range min(len(zones[z]), quorum.Replicas) {
					n := zones[z][(seed+dealt[z])%uint64(len(zones[z]))]
					if dealt[z]++; span.Member(n) == nil {
						span.Members[choice] = quorum.Member{Node: n, Since: quorum.Epoch(choice)}
						break
					}
				}
			}
		}
	}
}
