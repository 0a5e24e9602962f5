package member

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// PresentTenants calls control.PresentTenants.
func (s *Session) PresentTenants(ctx context.Context, since quorum.Epoch) (*tenant.News, error) {
	news, err := CallControl(ctx, s, control.PresentTenants, &since)
	if err != nil {
		return nil, err
	}
	return *news, nil
}
