package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// nodesOn returns the nodes of the machines of some name, in whatever zone.
func (a *Admin) nodesOn(machine string) (ids []quorum.NodeID, err error) {
	for _, n := range a.peers.Nodes() {
		if strings.EqualFold(n.Machine, machine) {
			ids = append(ids, n.ID)
		}
	}
	if len(ids) == 0 && a.cfg.View.Unready() == nil {
		return nil, adminapi.Refuse(http.StatusNotFound, "the cluster has no machine %q", machine)
	}
	return ids, nil
}

// sharedMachines warns of a machine's name that is used in several zones, and of shards that one machine could take with it.
func (c censusView) sharedMachines() (lines []string) {
	sites, zones := make(map[quorum.NodeID]quorum.Site, len(c.Nodes)), map[string][]string{}
	for _, w := range c.Nodes {
		if w.Machine != "" {
			sites[w.ID], zones[w.Machine] = w.Site(), append(zones[w.Machine], w.Zone)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(zones)) {
		if in := phrase.SortedSet(zones[machine]); len(in) > 1 {
			lines = append(lines, fmt.Sprintf("machine %q is named in zones %s, and counts as a different one in each: give each machine one zone and a name of its own",
				machine, phrase.Inline(in, phrase.MaxInline)))
		}
	}
	var shared phrase.Tally
	for _, r := range c.Table {
		seats := map[quorum.Site]int{}
		for _, m := range r.Members {
			if site, named := sites[m.Node]; named {
				if seats[site]++; seats[site] == 2 {
					shared.Add(fmt.Sprintf("two members share machine %q, whose loss could lose saved rows", site.Machine))
				}
			}
		}
	}
	return append(lines, shared.Lines()...)
}

// ignoredRoles says which nodes are given both jobs, although they have asked for one.
func (c censusView) ignoredRoles() (lines []string) {
	if c.Overview == nil || !slices.ContainsFunc(c.Overview.Nodes, func(o wire.NodeOverview) bool { return o.Node.Role != quorum.Both && !o.Node.Forgotten }) {
		return nil
	}
	cast := make([]placement.Node, len(c.Overview.Nodes))
	for i, o := range c.Overview.Nodes {
		cast[i] = placement.Node{ID: o.Node.ID, Zone: o.Node.Zone, Machine: o.Node.Machine, Role: o.Node.Role, Draining: o.Draining, Forgotten: o.Node.Forgotten, WrittenOff: o.WrittenOff}
	}
	placement.Cast(cast)
	placement.Recast(cast)
	for _, short := range []struct {
		asked       quorum.Role
		given, lack string
	}{{quorum.MemberOnly, "past days", "keeper"}, {quorum.KeeperOnly, "writes", "member"}} {
		var ids []quorum.NodeID
		for i, n := range cast {
			if n.Serves() && n.Role == quorum.Both && c.Overview.Nodes[i].Node.Role == short.asked {
				ids = append(ids, n.ID)
			}
		}
		if len(ids) > 0 {
			lines = append(lines, fmt.Sprintf("%s are also given to %s, in spite of --role: add a %s to each zone, on three machines or more",
				short.given, phrase.Inline(ids, phrase.MaxInline), short.lack))
		}
	}
	return lines
}
