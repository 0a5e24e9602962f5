package adminapi

import (
	"context"
	"io"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// AsTenant makes a call of the node's API for tenants, and returns the reply if that is a success. With no name, the token says which.
func (c *Client) AsTenant(ctx context.Context, name, method, path, contentType string, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, body)
	if err != nil {
		return nil, err
	}
	if name != "" {
		req.Header.Set(tenant.Header, name)
	}
	if contentType != "" {
		req.Header.Set("Content-Type", contentType)
	}
	return c.doWatched(req)
}
