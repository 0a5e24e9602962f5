// Package tenant says who a request is for, and which of that tenant's rows may be seen.
//
// A tenant's [Policy] is its retention and its deletions. Rows are first hidden, which can be undone, and only later purged.
// Control commits all policies as one table, [Policies], and nodes pass that on to each other. Control machines that were
// replaced or put back can make a second table, so each has an [Ancestry] that shows which is later. Where neither is,
// [Join] keeps the rows, and leaves what the other would hide [Unconfirmed] until an operator decides.
//
// The package also checks tenants' names, and carries a request's tenant from authentication to the handlers.
package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	// Header is the HTTP header that names a request's tenant.
	Header = "X-Scope-OrgID"
	// Default is the tenant of a request that names none.
	Default = "default"
	// MaxNameBytes is the length of the longest tenant name.
	MaxNameBytes = 150
	// Separator stands between the tenants of a query across several, of which there are at most maxAcross.
	Separator = "|"
	maxAcross = 100

	punctuation = "!-_.*'()"
)

// Check returns an error unless name can be a tenant's: letters, digits and
// a little punctuation, as in Mimir, so that names carry over from there.
func Check(name string) error {
	switch {
	case name == "" || name == "." || name == "..":
		return fmt.Errorf("%q is not a tenant name", name)
	case len(name) > MaxNameBytes:
		return fmt.Errorf("tenant name has %d bytes, over the limit of %d", len(name), MaxNameBytes)
	case strings.Contains(name, "|"):
		return errors.New(`this call serves one tenant, but "|" in the tenant name asks for several`)
	}
	for _, r := range name {
		alphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
		if !alphanumeric && !strings.ContainsRune(punctuation, r) {
			return fmt.Errorf("tenant name contains %q: use letters, digits and %s", r, punctuation)
		}
	}
	return nil
}

// CheckSeveral checks one name, or several with a Separator between them. It returns them in order, each once.
func CheckSeveral(list string) ([]string, error) {
	names := slices.Compact(slices.Sorted(strings.SplitSeq(list, Separator)))
	if len(names) > maxAcross {
		return nil, fmt.Errorf("%d tenants are over the limit of %d for one query", len(names), maxAcross)
	}
	for _, name := range names {
		if err := Check(name); err != nil {
			return nil, err
		}
	}
	return names, nil
}

type contextKey struct{}

// With returns a context whose requests act for the named tenant.
func With(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, contextKey{}, name)
}

// From returns the tenant that [With] set. Without one it returns "", which
// names no tenant and so matches no rows.
func From(ctx context.Context) string {
	name, _ := ctx.Value(contextKey{}).(string)
	return name
}
