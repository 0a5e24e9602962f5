package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Form lays out a new cluster of three or more nodes. The records have no epoch.
//
// Each seat goes to the node with the fewest so far, of those that crowd the shard's other
// members least and make a favoured trio of machines. Ties are broken at random, which gives each node many partners.
func Form(nodes []quorum.Node, shardsPerNode int, seed uint64) []*quorum.Record {
	random := rand.New(rand.NewPCG(seed, 0))
	zones := map[string][]int{}
	var names []string
	for i, n := range nodes {
		if zones[n.Zone] == nil {
			names = append(names, n.Zone)
		}
		zones[n.Zone] = append(zones[n.Zone], i)
	}
	sites, marks := make([]quorum.Site, len(nodes)), make([]Mark, len(nodes))
	for i, n := range nodes {
		sites[i], marks[i] = n.Site(), MarkOf(n.ID, n.Site())
	}
	seats, trios := make([]int, len(nodes)), TriosOf(sites)
	ranges := tenantRanges(shardsPerNode * len(nodes))
	records := make([]*quorum.Record, len(ranges))
	for i, keys := range ranges {
		r := &quorum.Record{Keys: keys}
		var seated []int
		for seat := range r.Members {
			best, least := -1, uint64(0)
			for _, zone := range names {
				for _, n := range zones[zone] {
					rank, trio := uint64(seats[n])<<32|uint64(random.Uint32()), marks[n]
					for _, other := range seated {
						rank, trio = rank+uint64(sites[n].Crowding(sites[other]))<<56, trio+marks[other]
					}
					if seat == quorum.Replicas-1 && !trios.Favours(trio) {
						rank |= 1 << 55
					}
					if (best < 0 || rank < least) && !slices.Contains(seated, n) {
						best, least = n, rank
					}
				}
			}
			r.Members[seat].Node, seated = nodes[best].ID, append(seated, best)
			seats[best]++
		}
		records[i] = r
	}
	return records
}

// tenantRanges tiles the keys with n ranges, none of which ends inside a tenant.
func tenantRanges(n int) []extent.Range {
	ranges := extent.All.Split(n)
	for i := 1; i < len(ranges); i++ {
		ranges[i].First = TenantStart(ranges[i].First)
		ranges[i-1].Last = ranges[i].First.Prev()
	}
	return ranges
}

// TenantStart returns the first key of k's tenant.
func TenantStart(k extent.Key) extent.Key { return extent.Key{Hi: k.Hi >> 32 << 32} }
