package admin

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/census"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Every node exports the cluster's status as metrics, so that an alert outlives any one of them. They all get
// it from the first node by id that answers. So scraping a thousand nodes costs one census, and no scraping none.
const (
	// summaryLifetime is how long a node reuses a summary. That happens twice on its way to a scrape.
	summaryLifetime = 15 * time.Second
	// scrapePatience is how long a scrape waits for a new summary before it makes do with the last.
	scrapePatience = time.Second
	// summaryTimeout bounds the wait for another node's summary.
	summaryTimeout = 30 * time.Second
	// summarySources is how many other nodes are tried, before a node takes a census itself.
	summarySources = 3
)

var summaryMethod = rpc.NewMethod[empty, summary]("admin.summary")

// summary is the value of each of clusterGauges, by name.
type summary map[string]float64

var clusterGauges = []struct {
	name, help string
	value      func(*adminapi.Status) float64
}{
	{"shards_refusing_writes", "Shards that cannot take writes.",
		func(s *adminapi.Status) float64 { return float64(s.Refusing.Writes) }},
	{"shards_refusing_queries", "Shards that refuse some or all queries.",
		func(s *adminapi.Status) float64 { return float64(s.Refusing.Queries) }},
	{"version", "The cluster version, which `stemma upgrade finish` raises.",
		func(s *adminapi.Status) float64 { return float64(s.Upgrade.ClusterVersion) }},
	{"converged", "Whether the cluster has converged.",
		func(s *adminapi.Status) float64 { return phrase.Choose(s.Converged, 1.0, 0) }},
	{"three_copies", "Whether every saved row is on three healthy nodes, in three zones where there are three.",
		func(s *adminapi.Status) float64 { return phrase.Choose(s.ThreeCopies, 1.0, 0) }},
	{"bytes_on_two_copies", "Estimated size of one copy of the rows that have only two.",
		func(s *adminapi.Status) float64 { return float64(s.BytesOnTwoCopies) }},
	{"bytes_on_one_copy", "Estimated size of the rows that have only one copy.",
		func(s *adminapi.Status) float64 { return float64(s.BytesOnOneCopy) }},
	{"bytes_to_move", "Estimated size of what hand-overs, drains and balancing have yet to copy or release.",
		func(s *adminapi.Status) float64 { return float64(s.BytesToMove) }},
	{"heal_bytes_left", "Estimated size of what heals, rebuilds, drains and other moves have yet to copy.",
		func(s *adminapi.Status) float64 { return float64(s.Progress.BytesLeft) }},
	{"heal_eta_seconds", "Estimated time until the copying that is running ends, or 0 if none is, or some is stalled.",
		func(s *adminapi.Status) float64 { return s.Progress.ETASeconds }},
	{"heal_bytes_per_second", "Recent rate of that copying.",
		func(s *adminapi.Status) float64 { return float64(s.Progress.BytesPerSecond) }},
	{"three_copies_eta_seconds", "Estimated time until the copying of rows that lack a copy ends, or 0 if none is running.",
		func(s *adminapi.Status) float64 { return s.Progress.ThreeCopiesETASeconds }},
	{"heal_waits", "Things that a heal is waiting for, other than copying. `stemma status` names them.",
		func(s *adminapi.Status) float64 { return float64(len(s.Waiting)) }},
	{"heal_waits_until_timestamp_seconds", "When other nodes begin to copy the rows of one that is away, or 0 if that is not due.",
		func(s *adminapi.Status) float64 {
			for _, w := range s.Waiting {
				if !w.Until.IsZero() {
					return float64(w.Until.Unix())
				}
			}
			return 0
		}},
	{"nodes_up", "Nodes that answered for these figures. Those from the smaller side of a partition have fewer.",
		func(s *adminapi.Status) (up float64) {
			for _, n := range s.Nodes {
				up += phrase.Choose(n.Up, 1.0, 0)
			}
			return up
		}},
	{"warnings", "Warnings in `stemma status`, such as of rows that have nowhere to go.",
		func(s *adminapi.Status) float64 { return float64(len(s.Warnings)) }},
}

// summarize gets a summary from a node before this one, or else makes it.
func (a *Admin) summarize(ctx context.Context) (*summary, error) {
	tried := 0
	for _, n := range a.peers.Nodes() {
		if n.ID >= a.cfg.View.Self() || tried == summarySources {
			break
		}
		if a.cfg.View.Suspect(n.ID) {
			continue
		}
		if _, err := ask.One(ctx, a.peers, ask.Ping, n.ID, &struct{}{}, census.PingTimeout); err != nil {
			continue
		}
		if s, err := ask.One(ctx, a.peers, summaryMethod, n.ID, &empty{}, summaryTimeout); err == nil {
			return s, nil
		}
		tried++
	}
	if err := a.cfg.View.Unready(); err != nil {
		return nil, err
	}
	status, s := a.Status(ctx), summary{}
	for _, g := range clusterGauges {
		s[g.name] = g.value(&status)
	}
	return &s, nil
}

func (a *Admin) serveSummary(ctx context.Context, _ *empty) (*summary, error) {
	a.summary.Refresh()(ctx, summaryTimeout)
	s, err := a.summary.Get()
	return s, errors.Join(err, ctx.Err())
}

// clusterCollector exports the summary, or nothing while the node has none.
type clusterCollector struct{ *Admin }

func describeGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("stemma_cluster_"+name, help, nil, nil)
}

func (clusterCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, g := range clusterGauges {
		descs <- describeGauge(g.name, g.help)
	}
}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.cfg.View.Ready() || c.cfg.Session.Vitals.CutOff() { // alone, it would take every other node for lost
		return
	}
	c.summary.Refresh()(context.Background(), scrapePatience)
	s, err := c.summary.Get()
	if err != nil {
		return
	}
	for _, g := range clusterGauges {
		if value, ok := (*s)[g.name]; ok {
			metrics <- prometheus.MustNewConstMetric(describeGauge(g.name, g.help), prometheus.GaugeValue, value)
		}
	}
}
