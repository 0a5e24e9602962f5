package control

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func (t *term) presentTenants(ctx context.Context, since *quorum.Epoch) (**tenant.News, error) {
	s, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 || *since > d.Epoch {
			return wire.ErrBehind // it may have lost its data, and not have noticed yet
		}
		d.Serial += 2 // a deposed controller cannot commit this
		return nil
	})
	if err != nil {
		return nil, err
	}
	news := s.tenants.After(*since)
	if news == nil && s.tenants.Stamped() { // the asker can tell from this whether its table is of another branch
		news = &tenant.News{Policies: s.tenants.Mark(), Since: s.tenants.Version}
	}
	return &news, nil
}
