package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

const (
	// assumedSpeed is the bytes a second that each receiver is taken to copy, until a rebuild has begun: half of a 150 MB/s disk.
	assumedSpeed = 75e6
	// startSeconds is what a rebuild takes besides its bytes.
	startSeconds = 2
	// Nodes that went down within oneOutage of each other are named together.
	oneOutage = 30 * time.Second
)

// addOutlook answers an operator's first three questions. It needs the rest of the status, its waits included.
func (c censusView) addOutlook(s *adminapi.Status, now time.Time) {
	for i, n := range s.Nodes {
		if o := c.Overview.Of(n.ID); n.Down() && o.Quiet > 0 && !o.Live {
			s.Nodes[i].DownSince = toSecond(now.Add(-o.Quiet))
		}
	}
	s.Outlook = adminapi.Outlook{Clients: c.howClientsFare(s), Down: whoIsDown(s.Nodes, now)}
	if !s.ThreeCopies && s.Shards > 0 {
		s.ThreeCopiesAt, s.Outlook.ThreeCopies = c.expectThreeCopies(s, now)
	}
}

func toSecond(t time.Time) time.Time { return t.Truncate(time.Second).UTC() }

func (c censusView) howClientsFare(s *adminapi.Status) string {
	switch {
	case s.Refusing != adminapi.Refusing{}:
		return s.Refusing.Line(s.Shards)
	case !c.Table.Complete():
		return "this node has yet to learn the shards, and so cannot tell"
	case c.refusing(func(quorum.NodeID) bool { return false }) != s.Refusing:
		late := slices.DeleteFunc(slices.Clone(s.Nodes), func(n adminapi.NodeStatus) bool { return !n.Late })
		return "no shard is known to refuse, but requests may be slow: no answer came in time from " + phrase.Inline(idsOf(late...), phrase.MaxInline)
	}
	return "every shard takes writes and answers queries"
}

// whoIsDown names the nodes that are down, the longest gone first.
func whoIsDown(nodes []adminapi.NodeStatus, now time.Time) string {
	down := slices.DeleteFunc(slices.Clone(nodes), func(n adminapi.NodeStatus) bool { return !n.Down() })
	slices.SortStableFunc(down, func(a, b adminapi.NodeStatus) int { return a.DownSince.Compare(b.DownSince) })
	var outages []string
	for len(down) > 0 {
		since, together := down[0].DownSince, 1
		for together < len(down) && down[together].DownSince.Sub(since) <= oneOutage {
			together++
		}
		text := phrase.Inline(slices.Sorted(slices.Values(idsOf(down[:together]...))), phrase.MaxInline)
		if !since.IsZero() {
			text += fmt.Sprintf(" since %s (%v)", since.Format(time.RFC3339), now.Sub(since).Truncate(time.Second))
		}
		outages, down = append(outages, text), down[together:]
	}
	if len(outages) > phrase.MaxInline {
		outages = append(outages[:phrase.MaxInline], "and more")
	}
	return strings.Join(outages, "; ")
}

// expectThreeCopies returns when every row should have three copies again if no node returns, and says how that adds up.
func (c censusView) expectThreeCopies(s *adminapi.Status, now time.Time) (at time.Time, text string) {
	away := c.awaited(s)
	copying, wait := s.Progress.ThreeCopiesETASeconds, time.Duration(0)
	switch {
	case s.Holes+s.Doubts > 0:
		return at, "not until an operator has dealt with `stemma holes`"
	case len(away) > 0 && (c.Overview == nil || c.Overview.Braked):
		return at, "not until nodes return or are forgotten"
	case len(c.stuckNodes()) > 0, len(away) > 0 && len(s.Nodes)-len(away) < quorum.Replicas:
		return at, "not until there is room, or another node"
	case lacksAPlace(s.Nodes):
		return at, "not until nodes return or are forgotten"
	case len(away) > 0:
		for _, n := range away {
			wait = max(wait, c.waitLeft(n.ID))
		}
		if wait == 0 && copying == 0 { // the copying is due, and something else holds it up
			return at, "no estimate yet"
		}
		copying = max(copying, float64(s.BytesOnTwoCopies+2*s.BytesOnOneCopy)/(assumedSpeed*float64(max(receivers(s.Nodes, away), 1)))+startSeconds)
	case copying == 0:
		return at, "no estimate yet"
	}
	took := time.Duration(copying+1) * time.Second
	at = toSecond(now.Add(wait + took))
	if text = fmt.Sprintf("expected at %s, in %v", at.Format(time.RFC3339), (wait + took).Truncate(time.Second)); wait > 0 {
		text += fmt.Sprintf(": %v of waiting for %s, and about %v of copying", wait.Truncate(time.Second), phrase.Inline(idsOf(away...), phrase.MaxInline), took)
	}
	return at, text
}

// lacksAPlace reports whether the nodes that are up are in too few zones, or on too few machines, for the copies that the cluster owes.
func lacksAPlace(nodes []adminapi.NodeStatus) bool {
	spread := func(counts func(adminapi.NodeStatus) bool) [2]int {
		zones, machines := map[string]bool{}, map[quorum.Site]bool{}
		for _, n := range nodes {
			if !n.Draining && counts(n) {
				zones[n.Zone], machines[quorum.SiteOf(n.ID, n.Zone, n.Machine)] = true, true
			}
		}
		return [2]int{min(len(zones), quorum.Replicas), min(len(machines), quorum.Replicas)}
	}
	return spread(func(n adminapi.NodeStatus) bool { return !n.Down() }) != spread(func(adminapi.NodeStatus) bool { return true })
}

// receivers counts the nodes that would share the rebuild of some others.
func receivers(nodes, away []adminapi.NodeStatus) (count int) {
	zones := map[string]bool{}
	for _, n := range away {
		zones[n.Zone] = true
	}
	for _, n := range nodes {
		if n.Up && !n.Evicted && !n.Draining && zones[n.Zone] {
			count++
		}
	}
	return count
}

// waitLeft returns for how much longer control waits for a node.
func (c censusView) waitLeft(id quorum.NodeID) time.Duration {
	n := c.Overview.Of(id)
	return cmp.Or(n.Patience, c.Overview.ReplaceAfter) - max(n.Quiet, n.EvictedFor)
}
