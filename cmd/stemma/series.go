package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

type seriesCmd struct {
	operator
	List listSeriesCmd `cmd:"" default:"withargs" help:"List the deletions that calls of delete_series have made (the default)."`
	Show showSeriesCmd `cmd:"" help:"Show one deletion. If it is purged, search every node for its rows, and fail unless they are gone."`
	Undo undoSeriesCmd `cmd:"" help:"Bring back the rows of a deletion that is not purged yet."`

	Repeat repeatSeriesCmd `cmd:"" help:"Repeat the deletions that a backup records, in a second region or after a rollback. Corrected rows stay."`
}

type listSeriesCmd struct {
	Tenant string `help:"List only this tenant's."`
}

func (c *listSeriesCmd) Run(ctx context.Context, series *seriesCmd) error {
	_, err := operate(series.operator, func(client *adminapi.Client) (adminapi.SeriesDeletions, error) {
		return client.SeriesDeletions(ctx, c.Tenant)
	})
	return err
}

type showSeriesCmd struct {
	ID tenant.DeletionID `arg:"" help:"The deletion's id."`
}

func (c *showSeriesCmd) Run(ctx context.Context, series *seriesCmd) error {
	shown, err := operate(series.operator, func(client *adminapi.Client) (adminapi.SeriesDeletions, error) {
		return client.ShowSeriesDeletion(ctx, c.ID)
	})
	if err == nil && len(shown.Left) > 0 {
		return errors.New("some of its rows may still be stored")
	}
	return err
}

type undoSeriesCmd struct {
	ID tenant.DeletionID `arg:"" help:"The deletion's id."`
}

func (c *undoSeriesCmd) Run(ctx context.Context, series *seriesCmd) error {
	_, err := operate(series.operator, func(client *adminapi.Client) (adminapi.SeriesDeletions, error) {
		return client.UndoSeriesDeletion(ctx, c.ID)
	})
	return err
}

type repeatSeriesCmd struct {
	placeArg
	Backup string  `one:"name" placeholder:"ID" help:"The backup that records them. Without this, the newest."`
	Tenant *string `one:"name" placeholder:"NAME" help:"Repeat only this tenant's."`
	DryRun bool    `help:"Only list what would be repeated."`
}

func (c *repeatSeriesCmd) Run(ctx context.Context, series *seriesCmd) error {
	var name string
	if c.Tenant != nil { // an empty name, as from an unset variable, must not stand for everyone
		name = *c.Tenant
		if err := tenant.Check(name); err != nil {
			return fmt.Errorf("--tenant: %w", err)
		}
	}
	_, err := withPlace(c.placeArg, false, func(p place.Place) (adminapi.SeriesDeletions, error) {
		of, err := c.manifest(ctx, p)
		if err != nil {
			return adminapi.SeriesDeletions{}, err
		}
		return operate(series.operator, func(client *adminapi.Client) (adminapi.SeriesDeletions, error) {
			return (&adminapi.Repetition{Client: client, From: p, DryRun: c.DryRun}).Series(ctx, of, name)
		})
	})
	return err
}

func (c *repeatSeriesCmd) manifest(ctx context.Context, p place.Place) (*place.Manifest, error) {
	if c.Backup == "" {
		return p.LatestCuts(ctx)
	}
	_, m, err := p.Choose(ctx, c.Backup)
	return m, err
}
