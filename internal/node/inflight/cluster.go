package inflight

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// perNode bounds the running queries that a node lists, and the ended ones in each order.
	perNode = 100
	// MaxListed bounds a list for the whole cluster.
	MaxListed = 1000
	askLimit  = 2 * time.Second
)

var (
	activeMethod = rpc.NewMethod[question, share[Active]]("inflight.active")
	topMethod    = rpc.NewMethod[question, share[Tally]]("inflight.top")
	killMethod   = rpc.NewMethod[uint64, bool]("inflight.kill")
)

// question asks about one tenant, or about all if it names none.
type question struct {
	Tenant string        `cbor:"1,keyasint,omitempty"`
	Within time.Duration `cbor:"2,keyasint,omitempty"`
}

// share is one node's answer. Cut says that it leaves some out.
type share[T any] struct {
	Items []T  `cbor:"1,keyasint,omitempty"`
	Cut   bool `cbor:"2,keyasint,omitempty"`
}

// gather asks every node. Its warnings say what the result may lack.
func gather[T any](ctx context.Context, peers ask.Peers, method rpc.Method[question, share[T]], q question) (all []T, warnings []string) {
	var nodes, silent, cut []quorum.NodeID
	for _, n := range peers.Nodes() {
		nodes = append(nodes, n.ID)
	}
	replies, _ := ask.All(ctx, peers, method, nodes, &q, askLimit)
	for i, reply := range replies {
		if reply == nil {
			silent = append(silent, nodes[i])
			continue
		}
		if all = append(all, reply.Items...); reply.Cut {
			cut = append(cut, nodes[i])
		}
	}
	const named = 5
	if len(nodes) == 0 {
		warnings = append(warnings, "this node does not yet know the others")
	}
	if len(silent) > 0 {
		warnings = append(warnings, "the queries of these nodes are missing, since they did not answer: "+phrase.Inline(silent, named))
	}
	if len(cut) > 0 {
		warnings = append(warnings, "these nodes have more queries than they remember or list: "+phrase.Inline(cut, named))
	}
	return all, warnings
}

// Active returns the running queries of a tenant, or of all if it is empty. The oldest come first.
func (s *Service) Active(ctx context.Context, tenant string) (_ []Active, warnings []string) {
	all, warnings := gather(ctx, s.peers, activeMethod, question{Tenant: tenant})
	all = slices.DeleteFunc(all, func(a Active) bool { return s.hides(a.Tenant) })
	if slices.SortFunc(all, longestFirst); len(all) > MaxListed {
		all, warnings = all[:MaxListed], append(warnings, fmt.Sprintf("only the oldest %d of %d queries are listed", MaxListed, len(all)))
	}
	return all, warnings
}

// Ended tallies the queries of a tenant, or of all, that have ended within some time.
func (s *Service) Ended(ctx context.Context, tenant string, within time.Duration) (_ []Tally, warnings []string) {
	all, warnings := gather(ctx, s.peers, topMethod, question{tenant, within})
	sums := tallies{}
	for _, t := range all {
		if !s.hides(t.Tenant) {
			sums.add(t)
		}
	}
	return slices.Collect(maps.Values(sums)), warnings
}

// hides is for a deletion that the node which ran a query may not have heard of.
func (s *Service) hides(tenants string) bool {
	_, shown := s.lifeOf(tenants)
	return !shown
}

// Kill ends a query on its node, and so its reads on the replicas. It reports whether that was running.
func (s *Service) Kill(ctx context.Context, id string) (found bool, _ error) {
	cut := strings.LastIndex(id, "/")
	number, err := strconv.ParseUint(id[cut+1:], 16, 64)
	node := quorum.NodeID(id[:max(cut, 0)])
	if err != nil || !slices.ContainsFunc(s.peers.Nodes(), func(n quorum.Node) bool { return n.ID == node }) {
		return false, nil //nolint:nilerr // no query has such an id
	}
	was, err := ask.One(ctx, s.peers, killMethod, node, &number, askLimit)
	if err != nil {
		return false, fmt.Errorf("%s, which runs the query, did not confirm the kill: %w", node, err)
	}
	return *was, nil
}
