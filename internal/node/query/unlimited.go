package query

import "context"

type unlimitedKey struct{}

// Unlimited marks a query as the node's own work, to which its tenant's limits on samples and series do not apply.
// The node's memory, the timeout and the tenant's share of the processors still do.
func Unlimited(ctx context.Context) context.Context {
	return context.WithValue(ctx, unlimitedKey{}, true)
}

// IsUnlimited reports whether a context is from Unlimited.
func IsUnlimited(ctx context.Context) bool { return ctx.Value(unlimitedKey{}) != nil }
