package main

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

type restoreCmd struct {
	operator
	Place  string    `one:"place" arg:"" optional:"" help:"A directory on this machine, or an s3:// URL."`
	Backup string    `one:"name" placeholder:"ID" help:"The backup, as 'stemma backup list' names it. Without this, the newest."`
	Tenant *string   `one:"name" placeholder:"NAME" help:"Restore only this tenant."`
	From   startFlag `placeholder:"TIME" help:"Restore only rows from this time (RFC 3339, Unix seconds or a UTC date)."`
	To     endFlag   `placeholder:"TIME" help:"Restore only rows up to this time, or to the end of this date."`

	IncludeDeleted bool `help:"Into another cluster, also restore the rows of tenants that were deleted."`
	Abandon        bool `help:"Restore nothing, and end the restores that were interrupted: answers are no longer marked for the rows that never came."`
	Gaps           bool `help:"With --abandon, also end the marks of rows that the backups lack, on your word that answers need not say so."`
}

func (c *restoreCmd) Run(ctx context.Context) error {
	req, err := c.request()
	if err != nil {
		return err
	}
	if c.Abandon {
		return c.abandon(ctx, req)
	} else if c.Gaps {
		return errors.New("--gaps goes only with --abandon")
	}
	restored, err := operate(c.operator, func(client *adminapi.Client) (backup.Restored, error) {
		return withPlace(placeArg{c.Place}, false, func(p place.Place) (backup.Restored, error) {
			return backup.Restore(ctx, p, client.Backups(), req, copyProgress())
		})
	})
	switch {
	case err != nil:
		return err
	case len(restored.Backup.Damage) > 0:
		return fmt.Errorf("backup %s is damaged, and only its intact rows were restored", restored.Backup.ID)
	case restored.Incomplete != "":
		return errors.New(restored.Incomplete)
	}
	return checkRestoredAny(req, restored)
}

// checkRestoredAny fails a restore of no day, unless rule groups and limits are all that it was asked for, or groups all that there is.
func checkRestoredAny(req backup.Request, r backup.Restored) error {
	what := "no day"
	switch {
	case len(r.Days) > 0:
		return nil
	case !r.RuleGroups && !r.Limits && !r.Records:
		what = "nothing"
	case req.MinTime >= extent.LastingDay.Start(), r.RuleGroups && req.MinTime == math.MinInt64 && len(r.Expired)+len(r.Hidden) == 0:
		return nil
	}
	return fmt.Errorf("%s was restored: backup %s has no such rows on the days that the cluster keeps", what, r.Backup.ID)
}

func (c *restoreCmd) abandon(ctx context.Context, req backup.Request) error {
	if c.Place != "" || req != (backup.Request{Tenant: req.Tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64}) {
		return errors.New("--abandon takes no place, and selects only by --tenant")
	}
	ended, err := operate(c.operator, func(client *adminapi.Client) (backup.Abandoned, error) {
		return backup.Abandon(ctx, client.Backups(), req.Tenant, c.Gaps)
	})
	if err == nil && ended.Shards == 0 && c.Gaps {
		return errors.New("no such mark was ended; see `stemma holes`")
	} else if err == nil && ended.Shards == 0 {
		return errors.New("no such restore is under way; see `stemma holes`")
	}
	return err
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
