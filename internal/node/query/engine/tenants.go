package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

const (
	// TenantLabel names each series' tenant in a call across several.
	TenantLabel = "__tenant_id__"
	// originalPrefix is put before a series' own label of that name, and again before one that has it already.
	originalPrefix = "original_"

	// severalTenants has the one fair share of all calls across tenants, or each new list of names would get another.
	severalTenants = "[several]"
)

// NewCallAcross is NewCall for one tenant, or for several with tenant.Separator between them. The strictest of their limits hold.
func (e *Engine) NewCallAcross(ctx context.Context, names string) *Call {
	if !strings.Contains(names, tenant.Separator) {
		return e.NewCall(ctx, names)
	}
	c := e.NewCall(ctx, severalTenants)
	for i, name := range strings.Split(names, tenant.Separator) {
		c.tenants = append(c.tenants, View{Tenant: name, read: new(query.Read)})
		own := e.usage.newBudget(name, e.cfg.Limits(name)).limits
		if i == 0 {
			c.limits = own
		}
		c.limits.MaxSamples, c.limits.Timeout = min(c.limits.MaxSamples, own.MaxSamples), min(c.limits.Timeout, own.Timeout)
		c.limits.MaxSeries, c.limits.MaxConcurrent = stricter(c.limits.MaxSeries, own.MaxSeries), stricter(c.limits.MaxConcurrent, own.MaxConcurrent)
		c.mixedPairs = c.mixedPairs || own.ReplicaLabel != c.limits.ReplicaLabel || own.SeparateReplicas != c.limits.SeparateReplicas
	}
	c.Timeout = c.limits.Timeout
	c.JoinTwins(c.mixedPairs || !c.limits.SeparateReplicas)
	return c
}

// CheckPairs refuses to join the twins of tenants that do not agree on how.
func (c *Call) CheckPairs() error {
	if c.mixedPairs && c.replicaLabel != "" {
		return errors.New("the tenants differ in replica_label or separate_replicas: query them apart, or with dedup=false")
	}
	return nil
}

// stricter returns the lower of two limits, of which zero is none.
func stricter[N int | int64](a, b N) N { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// View is how a call sees one of its tenants.
type View struct {
	Tenant string
	// read is set if the call has several tenants. Each has its own deletion and retention.
	read *query.Read
}

// Views returns one for each tenant of the call.
func (c *Call) Views() []View {
	if len(c.tenants) == 0 {
		return []View{{Tenant: c.tenant}}
	}
	return c.tenants
}

// Context returns the context in which to read the tenant.
func (v View) Context(ctx context.Context) context.Context {
	if v.read == nil {
		return ctx
	}
	return v.read.In(ctx)
}

// isExcludedBy reports whether a matcher rules out the tenant. Its name is short, so a guarded match needs no pause.
func (v View) isExcludedBy(m *labels.Matcher) bool {
	if m.Name != TenantLabel {
		return false
	}
	matches, err := pattern.Guard(m).Matches(v.Tenant, func(int) error { return nil })
	if err != nil {
		panic(err) // the expression has compiled before
	}
	return !matches
}

// Selectors returns those of the call's selectors that admit the tenant, as they apply to its stored labels.
func (v View) Selectors(selectors [][]*labels.Matcher) (stored [][]*labels.Matcher) {
	if v.read == nil {
		return selectors
	}
	for _, selector := range selectors {
		if slices.ContainsFunc(selector, v.isExcludedBy) {
			continue
		}
		var matchers []*labels.Matcher
		for _, m := range selector {
			if m.Name != TenantLabel {
				renamed := *m
				renamed.Name = v.StoredName(m.Name)
				matchers = append(matchers, &renamed)
			}
		}
		stored = append(stored, matchers)
	}
	return stored
}

// isRenamed reports whether a name is TenantLabel after any number of originalPrefix.
func isRenamed(name string) bool {
	for strings.HasPrefix(name, originalPrefix) {
		name = name[len(originalPrefix):]
	}
	return name == TenantLabel
}

// shownName is the inverse of StoredName, for a call with several tenants.
func shownName(stored string) string {
	if isRenamed(stored) {
		return originalPrefix + stored
	}
	return stored
}

// StoredName returns the name under which a label of the call's is stored. It is "" for the one that the view adds.
func (v View) StoredName(name string) string {
	switch {
	case v.read != nil && name == TenantLabel:
		return ""
	case v.read != nil && isRenamed(name):
		return name[len(originalPrefix):]
	}
	return name
}

// Names returns the label names of some series as the call sees them. It may change the list.
func (v View) Names(stored []string) []string {
	if v.read == nil || len(stored) == 0 {
		return stored
	}
	for i, name := range stored {
		stored[i] = shownName(name)
	}
	return append(stored, TenantLabel)
}

// Label returns a series' encoded labels as the call sees them.
func (v View) Label(stored string) string {
	if v.read == nil {
		return stored
	}
	own := rows.DecodeLabels(stored)
	b := labels.NewScratchBuilder(own.Len() + 1)
	own.Range(func(l labels.Label) { b.Add(shownName(l.Name), l.Value) })
	b.Add(TenantLabel, v.Tenant)
	b.Sort()
	return rows.EncodeLabels(b.Labels())
}
