package query

import "context"

// Read is what AsOneRead keeps, for a caller that reads several tenants and so needs one for each. The zero value is ready.
type Read struct{ sight sharedSight }

// In returns a context whose selections are part of the read.
func (r *Read) In(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedSightKey{}, &r.sight)
}
