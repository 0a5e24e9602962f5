package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
)

func (a *Admin) getUsage(ctx context.Context, f *form) (any, error) {
	req := billing.Request{
		From: optional(f, "from", ParseDay), To: optional(f, "to", ParseDay), Tenants: f.tenants(), Sum: optional(f, "sum", strconv.ParseBool),
	}
	if err := cmp.Or(f.err, checkTenantNames(req.Tenants), a.cfg.View.Unready()); err != nil {
		return nil, err
	}
	report, err := a.Billing.Report(ctx, req)
	switch {
	case errors.Is(err, billing.ErrBadRequest):
		return nil, adminapi.Refuse(http.StatusBadRequest, "%v", err)
	case errors.Is(err, compat.ErrUnfinished):
		return nil, adminapi.Refuse(http.StatusConflict, "%v", err)
	}
	return report, err
}

// ParseDay reads a UTC day.
func ParseDay(text string) (*extent.Day, error) {
	t, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return nil, errors.New("usage goes by whole UTC days, so write one as 2027-01-05")
	}
	return new(extent.DayOf(t.UnixMilli())), nil
}
