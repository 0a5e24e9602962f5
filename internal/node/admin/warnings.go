package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// warnings says what the cluster cannot put right by itself, or has not yet.
func (c *census) warnings() []string {
	return shortened(slices.Concat(c.crampedNodes(), c.unreadFiles(), c.stuckNodes(), c.sharedZones()))
}

func (c *census) crampedNodes() []string {
	var cramped []quorum.NodeID
	for _, w := range c.nodes {
		if w.err == nil && (placement.Node{FreeBytes: w.report.FreeBytes, TotalBytes: w.report.TotalBytes}).Cramped() {
			cramped = append(cramped, w.ID)
		}
	}
	if len(cramped) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("under 10%% of the disk is free on %d of %s (%s), so no shard moves there for balance or a drain: add space or nodes",
		len(cramped), count(len(c.nodes), "node"), inline(cramped, maxInline))}
}

func (c *census) unreadFiles() (lines []string) {
	for _, w := range c.nodes {
		if w.err == nil && len(w.report.Unread) > 0 {
			lines = append(lines, fmt.Sprintf("%s has files that it cannot read, and keeps them until every row has three copies: %s",
				w.ID, inline(w.report.Unread, maxInline)))
		}
	}
	return lines
}

// stuckNodes says why control cannot move what it should.
func (c *census) stuckNodes() (lines []string) {
	if c.overview == nil {
		return nil
	}
	byCause := map[string][]quorum.NodeID{}
	for _, id := range slices.Sorted(maps.Keys(c.overview.Stuck)) {
		why := c.overview.Stuck[id]
		byCause[why] = append(byCause[why], cmp.Or(id, "forgotten nodes"))
	}
	for _, why := range slices.Sorted(maps.Keys(byCause)) {
		lines = append(lines, fmt.Sprintf("the rows of %s have nowhere to go: %s", inline(byCause[why], maxInline), why))
	}
	return lines
}

// sharedZones counts, for each zone, the shards that would lose their quorum with it.
// A cluster that is all in one zone was not built to outlive it.
func (c *census) sharedZones() []string {
	zones, several := make(map[quorum.NodeID]string, len(c.nodes)), false
	for _, w := range c.nodes {
		zones[w.ID], several = w.Zone, several || w.Zone != c.nodes[0].Zone
	}
	if !several {
		return nil
	}
	var shared tally
	for _, r := range c.table {
		seats := map[string]int{}
		for _, m := range r.Members {
			if zone, known := zones[m.Node]; known {
				if seats[zone]++; seats[zone] == 2 {
					shared.add(fmt.Sprintf("two members share zone %q, whose loss would stop their writes and queries", zone))
				}
			}
		}
	}
	return shared.lines()
}

// certificateNotice is how long before a certificate expires status warns of it.
const certificateNotice = 30 * 24 * time.Hour

func certificateWarnings(nodes []NodeStatus, now time.Time) []string {
	expiring := slices.DeleteFunc(slices.Clone(nodes), func(n NodeStatus) bool {
		return n.CertificateExpiry.IsZero() || n.CertificateExpiry.Sub(now) > certificateNotice
	})
	if len(expiring) == 0 {
		return nil
	}
	first := slices.MinFunc(expiring, func(a, b NodeStatus) int { return a.CertificateExpiry.Compare(b.CertificateExpiry) })
	return []string{fmt.Sprintf("the certificate of %s expires on %s, and it cannot be reached after that: "+
		"run `stemma credentials renew` and copy it out, or replace the files of --tls-cert",
		inline(idsOf(expiring...), maxInline), first.CertificateExpiry.Format(time.DateOnly))}
}
