package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// warnings says what the cluster cannot put right by itself, or has not yet.
func (c censusView) warnings() []string {
	return phrase.Shortened(slices.Concat(c.awaitedWitnesses(), c.crampedNodes(), c.unreadFiles(), c.brokenLimits(), c.stuckNodes(), c.ignoredRoles(), c.sharedMachines(), c.sharedZones(), c.shedRequests()))
}

func (c censusView) crampedNodes() []string {
	var cramped []quorum.NodeID
	for _, w := range c.Nodes {
		if w.Err == nil && (placement.Node{FreeBytes: w.Report.FreeBytes, TotalBytes: w.Report.TotalBytes}).Cramped() {
			cramped = append(cramped, w.ID)
		}
	}
	if len(cramped) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("under 10%% of the disk is free on %d of %s (%s), so no shard moves there for balance or a drain: add space or nodes",
		len(cramped), phrase.Count(len(c.Nodes), "node"), phrase.Inline(cramped, phrase.MaxInline))}
}

func (c censusView) unreadFiles() (lines []string) {
	for _, w := range c.Nodes {
		if w.Err == nil && len(w.Report.Unread) > 0 {
			lines = append(lines, fmt.Sprintf("%s has files that it cannot read, and keeps them until every row has three copies: %s",
				w.ID, phrase.Inline(w.Report.Unread, phrase.MaxInline)))
		}
	}
	return lines
}

// brokenLimits gives one node's error, since all have the same file as a rule.
func (c censusView) brokenLimits() []string {
	var broken []quorum.NodeID
	var first string
	for _, w := range c.Nodes {
		if w.Err == nil && w.Report.LimitsError != "" {
			broken, first = append(broken, w.ID), cmp.Or(first, w.Report.LimitsError)
		}
	}
	if len(broken) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the --limits file is broken on %s, where the last good limits hold and a restart would fail; %s says: %s",
		phrase.Inline(broken, phrase.MaxInline), broken[0], first)}
}

// stuckNodes says why control cannot move what it should.
func (c censusView) stuckNodes() (lines []string) {
	if c.Overview == nil {
		return nil
	}
	byCause := map[string][]quorum.NodeID{}
	for _, id := range slices.Sorted(maps.Keys(c.Overview.Stuck)) {
		why := c.Overview.Stuck[id]
		byCause[why] = append(byCause[why], cmp.Or(id, "forgotten nodes"))
	}
	for _, why := range slices.Sorted(maps.Keys(byCause)) {
		lines = append(lines, fmt.Sprintf("the rows of %s have nowhere to go: %s", phrase.Inline(byCause[why], phrase.MaxInline), why))
	}
	return lines
}

// sharedZones counts, for each zone, the shards that would lose their quorum with it.
// A cluster that is all in one zone was not built to outlive it.
func (c censusView) sharedZones() []string {
	zones, several := make(map[quorum.NodeID]string, len(c.Nodes)), false
	for _, w := range c.Nodes {
		zones[w.ID], several = w.Zone, several || w.Zone != c.Nodes[0].Zone
	}
	if !several {
		return nil
	}
	var shared phrase.Tally
	for _, r := range c.Table {
		seats := map[string]int{}
		for _, m := range r.Members {
			if zone, known := zones[m.Node]; known {
				if seats[zone]++; seats[zone] == 2 {
					shared.Add(fmt.Sprintf("two members share zone %q, whose loss would stop their writes and queries", zone))
				}
			}
		}
	}
	return shared.Lines()
}

// certificateNotice is how long before a certificate expires status warns of it.
const certificateNotice = 30 * 24 * time.Hour

func certificateWarnings(nodes []adminapi.NodeStatus, now time.Time) []string {
	expiring := slices.DeleteFunc(slices.Clone(nodes), func(n adminapi.NodeStatus) bool {
		return n.CertificateExpiry.IsZero() || n.CertificateExpiry.Sub(now) > certificateNotice
	})
	if len(expiring) == 0 {
		return nil
	}
	first := slices.MinFunc(expiring, func(a, b adminapi.NodeStatus) int { return a.CertificateExpiry.Compare(b.CertificateExpiry) })
	return []string{fmt.Sprintf("the certificate of %s expires on %s, and it cannot be reached after that: "+
		"run `stemma credentials renew` and copy it out, or replace the files of --tls-cert",
		phrase.Inline(idsOf(expiring...), phrase.MaxInline), first.CertificateExpiry.Format(time.DateOnly))}
}

// mostShedTenants is how many tenants status names as being shed.
const mostShedTenants = 3

// shedRequests says whose requests are being refused for overload, and where.
func (c censusView) shedRequests() (lines []string) {
	sums, nodes := map[string]pace.Shed{}, map[string][]quorum.NodeID{}
	for _, w := range c.Nodes {
		if w.Err != nil {
			continue
		}
		for _, s := range w.Report.Shed {
			sum := sums[s.Tenant]
			sums[s.Tenant] = pace.Shed{Tenant: s.Tenant, Writes: sum.Writes + s.Writes, Queries: sum.Queries + s.Queries}
			nodes[s.Tenant] = append(nodes[s.Tenant], w.ID)
		}
	}
	all := slices.SortedFunc(maps.Values(sums), pace.MostShedFirst)
	for _, s := range all[:min(len(all), mostShedTenants)] {
		lines = append(lines, fmt.Sprintf("tenant %q is being shed for overload on %s: so far %d of its writes and %d of its queries were refused",
			s.Tenant, phrase.Inline(nodes[s.Tenant], phrase.MaxInline), s.Writes, s.Queries))
	}
	return lines
}
