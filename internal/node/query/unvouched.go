package query

import "context"

// A partial answer reads shards that lack a quorum, whose polls may not have heard of a deletion. So it shows their
// rows only once another of the tenant's shards, or control, has brought the present rules.

const causeRulesUnknown = "; none is shown, since control cannot say whether the tenant is deleted"

// ruleNews is whether a read has heard of every rule that was confirmed before it began.
type ruleNews uint8

const (
	newsUnasked ruleNews = iota
	newsUnavailable
	newsHeard
)

// note keeps the best news that the read has had, and returns it.
func (s *sharedSight) note(news ruleNews) ruleNews {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.news = max(s.news, news)
	return s.news
}

type knownRulesKey struct{}

// ByKnownRules returns a context whose partial answers go by the rules that the node has last heard of.
// It is for keeping alerts firing, which must not wait for control, and not for answers to clients.
func ByKnownRules(ctx context.Context) context.Context {
	return context.WithValue(ctx, knownRulesKey{}, true)
}

// hasPresentRules asks control for the rules, unless the read has heard them or has asked in vain.
func (q *run) hasPresentRules(ctx context.Context) bool {
	if ctx.Value(knownRulesKey{}) != nil {
		return true
	}
	if news := q.shared.note(newsUnasked); news != newsUnasked {
		return news == newsHeard
	}
	ctx, cancel := q.rt.WithTimeout(ctx, silencePatience)
	defer cancel()
	rules, err := q.cfg.AskControl(ctx, q.cfg.View.Tenants())
	if err != nil {
		return q.shared.note(newsUnavailable) == newsHeard
	}
	q.cfg.View.OverhearTenants(rules)
	q.shared.note(newsHeard)
	return true
}
