package query

import "context"

// A partial answer reads shards that lack a quorum, whose polls may not have heard of a deletion. So it shows their
// rows only once another of the tenant's shards, or control, has brought the present policies.

const causePoliciesUnknown = "; none is shown, since control cannot say whether the tenant is deleted"

// policyNews is whether a read has heard of every policy that was confirmed before it began.
type policyNews uint8

const (
	newsUnasked policyNews = iota
	newsUnavailable
	newsHeard
)

// note keeps the best news that the read has had, and returns it.
func (s *sharedSight) note(news policyNews) policyNews {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.news = max(s.news, news)
	return s.news
}

type knownPoliciesKey struct{}

// ByKnownPolicies returns a context whose partial answers go by the policies that the node has last heard of.
// It is for keeping alerts firing, which must not wait for control, and not for answers to clients.
func ByKnownPolicies(ctx context.Context) context.Context {
	return context.WithValue(ctx, knownPoliciesKey{}, true)
}

// hasPresentPolicies asks control for the policies, unless the read has heard them or has asked in vain.
func (q *run) hasPresentPolicies(ctx context.Context) bool {
	if ctx.Value(knownPoliciesKey{}) != nil {
		return true
	}
	if news := q.shared.note(newsUnasked); news != newsUnasked {
		return news == newsHeard
	}
	ctx, cancel := q.rt.WithTimeout(ctx, silencePatience)
	defer cancel()
	policies, err := q.cfg.AskControl(ctx, q.cfg.View.Tenants())
	if err != nil {
		return q.shared.note(newsUnavailable) == newsHeard
	}
	q.cfg.View.OverhearTenants(policies)
	q.shared.note(newsHeard)
	return true
}
