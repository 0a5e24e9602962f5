package member

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// PresentTenants returns what a table lacks of the policies that control has now, or nil.
func (s *Session) PresentTenants(ctx context.Context, own tenant.Policies) (*tenant.News, error) {
	news, err := CallControl(ctx, s, wire.PresentTenants, &own.Version)
	if err == nil && *news != nil && (*news).Since != 0 && !own.Take(*news).Covers((*news).Policies) { // the table is of another branch
		news, err = CallControl(ctx, s, wire.PresentTenants, new(tenant.Policies{}.Version))
	}
	if err != nil {
		return nil, err
	}
	return *news, nil
}
