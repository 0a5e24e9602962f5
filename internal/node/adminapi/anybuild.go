package adminapi

import (
	"context"
	"net/http"
)

// AnyStatus is the status of a cluster that may run another build. A field that the build lacks is nil.
type AnyStatus struct {
	Status
	ThreeCopies *bool  `json:"three_copies"`
	BytesToMove *int64 `json:"bytes_to_move"`
}

// AnyStatus is Status for benchmarks, which also measure releases.
func (c *Client) AnyStatus(ctx context.Context) (AnyStatus, error) {
	return call[AnyStatus](ctx, c, http.MethodGet, "status", nil)
}
