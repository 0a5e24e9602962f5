package main

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

type restoreCmd struct {
	operator
	placeArg
	Backup string    `placeholder:"ID" help:"The backup, as 'stemma backup list' names it. Without this, the newest."`
	Tenant *string   `placeholder:"NAME" help:"Restore only this tenant."`
	From   startFlag `placeholder:"TIME" help:"Restore only rows from this time (RFC 3339, Unix seconds or a UTC date)."`
	To     endFlag   `placeholder:"TIME" help:"Restore only rows up to this time, or to the end of this date."`

	IncludeDeleted bool `help:"Into another cluster, also restore the rows of tenants that were deleted."`
}

func (c *restoreCmd) Run(ctx context.Context) error {
	req, err := c.request()
	if err != nil {
		return err
	}
	restored, err := operate(c.operator, func(client *admin.Client) (backup.Restored, error) {
		return withPlace(c.placeArg, false, func(p place.Place) (backup.Restored, error) {
			return backup.Restore(ctx, p, client.Backups(), req, copyProgress())
		})
	})
	switch {
	case err != nil:
		return err
	case len(restored.Backup.Damage) > 0:
		return fmt.Errorf("backup %s is damaged, and only its intact rows were restored", restored.Backup.ID)
	case len(restored.Days) == 0:
		return fmt.Errorf("nothing was restored: backup %s has no such rows on the days that the cluster keeps", restored.Backup.ID)
	}
	return nil
}

func (c *restoreCmd) request() (backup.Request, error) {
	req := backup.Request{Backup: c.Backup, MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: c.IncludeDeleted}
	if c.Tenant != nil { // an empty name, as from an unset variable, must not restore everyone
		req.Tenant = *c.Tenant
		if err := tenant.Check(req.Tenant); err != nil {
			return req, fmt.Errorf("--tenant: %w", err)
		}
	}
	if !c.From.at.IsZero() {
		req.MinTime = c.From.at.UnixMilli()
	}
	if !c.To.at.IsZero() {
		req.MaxTime = c.To.at.UnixMilli()
	}
	if req.MinTime > req.MaxTime {
		return req, errors.New("--from is after --to")
	}
	return req, nil
}
