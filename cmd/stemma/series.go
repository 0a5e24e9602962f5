package main

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type seriesCmd struct {
	operator
	List listSeriesCmd `cmd:"" default:"withargs" help:"List the deletions that calls of delete_series have made (the default)."`
	Show showSeriesCmd `cmd:"" help:"Show one deletion. If it is purged, search every node for its rows, and fail unless they are gone."`
	Undo undoSeriesCmd `cmd:"" help:"Bring back the rows of a deletion that is not purged yet."`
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
