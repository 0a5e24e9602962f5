package quota

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Two counters would each admit up to the limit, and each give a relabelled series to an origin of its own.
// So a request goes to the first member that any other can reach.

var errNoRoute = errors.New("no member of the shard answers")

// Members returns those of the shard in which a tenant's keys begin. Every node ranks them alike, but puts last those that hang.
func (s *Service) Members(tenant string) []quorum.NodeID { return s.hangingLast(s.counters(tenant)) }

func (s *Service) counters(tenant string) []quorum.NodeID {
	key := rows.TenantRange(tenant).First
	rec := s.cfg.View.Table().At(key)
	if rec == nil {
		return nil
	}
	return ranked(rec.Voters(), key)
}

func ranked(nodes []quorum.NodeID, key extent.Key) []quorum.NodeID {
	rank := func(n quorum.NodeID) uint64 { return xxh3.HashStringSeed(string(n), key.Hi) }
	return slices.SortedFunc(slices.Values(nodes), func(a, b quorum.NodeID) int { return cmp.Compare(rank(a), rank(b)) })
}

func (s *Service) hangingLast(nodes []quorum.NodeID) []quorum.NodeID {
	var hanging []quorum.NodeID
	prompt := slices.DeleteFunc(nodes, func(n quorum.NodeID) bool {
		hangs := s.hangs(n)
		if hangs {
			hanging = append(hanging, n)
		}
		return hangs
	})
	return append(prompt, hanging...)
}

// hangs reports whether a call to a node would probably have to wait. One that fails at once is always
// tried, so that all go back to it the moment that it has restarted.
func (s *Service) hangs(n quorum.NodeID) bool {
	_, failed := s.cfg.Endpoint.Silence(n)
	_, timedOut := s.timedOut.Load(n)
	return failed && timedOut || !failed && s.isLongSilent(n)
}

// isLongSilent tells a counter that is lost from one that stalls. That one keeps its tenants, since the next would have to read their series first.
func (s *Service) isLongSilent(n quorum.NodeID) bool {
	silence, _ := s.cfg.Endpoint.Silence(n)
	return silence > callTimeout/2 || s.cfg.Endpoint.CutOff(n)
}

// ask is the client's call of a counter.
func (s *Service) ask(ctx context.Context, n quorum.NodeID, req *Request) (*Verdict, error) {
	if len(req.Claims) > 0 && s.cfg.View.ClusterVersion() < compat.V9 {
		return askByClock(*req, func(req *Request) (*Verdict, error) { return s.call(ctx, n, req) })
	}
	return s.call(ctx, n, req)
}

func (s *Service) call(ctx context.Context, n quorum.NodeID, req *Request) (*Verdict, error) {
	s.date(req)
	began := s.cfg.Runtime.Uptime()
	ctx, cancel := s.cfg.Endpoint.UnlessGone(ctx, n, func() bool { return s.isLongSilent(n) })
	defer cancel()
	v, err := judgeMethod.Call(ctx, s.cfg.Endpoint, s.cfg.View.Addr(n), req)
	if err != nil && s.cfg.Runtime.Uptime()-began > callTimeout/10 {
		s.timedOut.Store(n, true)
	} else if ctx.Err() == nil {
		s.timedOut.Delete(n)
	}
	return v, err
}

// date adds to a request what this node knows of its tenant's deletions.
func (s *Service) date(req *Request) {
	policy := s.cfg.View.Tenant(req.Tenant)
	req.Life = max(req.Life, policy.AnnexFloor)
	for _, d := range policy.Series {
		req.Deleted = max(req.Deleted, d.At)
	}
}

// serveJudge passes a request on to a member that ranks higher, if that can be reached. Claims that this node
// judges in its place count as unchecked, unless another member has found it out of reach too.
func (s *Service) serveJudge(ctx context.Context, req *Request) (*Verdict, error) {
	s.date(req)
	counters, alone := s.counters(req.Tenant), false
	if !req.Forwarded && len(counters) > 0 && counters[0] != s.cfg.View.Self() {
		ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout*3/4)
		defer cancel()
		for _, higher := range counters {
			if higher == s.cfg.View.Self() {
				break
			}
			v, err := s.counter.forward(*req, func(req *Request) (*Verdict, error) { return s.reach(ctx, higher, counters, req) })
			if err == nil && !v.Unreached {
				return v, nil
			}
			alone = alone || err != nil
		}
	}
	v, err := s.counter.Judge(ctx, req)
	if err == nil && alone && len(req.Claims)+len(req.Origins) > 0 {
		v.Uncounted = true
	}
	return v, err
}

// reach asks a counter directly, or else through another of the members.
func (s *Service) reach(ctx context.Context, counter quorum.NodeID, members []quorum.NodeID, req *Request) (*Verdict, error) {
	if !s.hangs(counter) {
		if v, err := s.call(ctx, counter, req); err == nil {
			return v, nil
		}
	}
	req.RelayTo = counter
	for _, via := range members {
		if via == counter || via == s.cfg.View.Self() || s.hangs(via) || ctx.Err() != nil {
			continue
		}
		if v, err := relayMethod.Call(ctx, s.cfg.Endpoint, s.cfg.View.Addr(via), req); err == nil {
			return v, nil
		}
	}
	return nil, errNoRoute
}

func (s *Service) serveRelay(ctx context.Context, req *Request) (*Verdict, error) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	if !s.hangs(req.RelayTo) {
		if v, err := s.call(ctx, req.RelayTo, req); err == nil {
			return v, nil
		}
	}
	return &Verdict{Unreached: true}, nil
}
