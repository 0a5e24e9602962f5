package main

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type queriesCmd struct {
	operator
	List listQueriesCmd `cmd:"" default:"withargs" help:"List the queries that are running, the oldest first (the default)."`
	Top  topQueriesCmd  `cmd:"" help:"List the queries that have lately taken the most time."`
	Kill killQueryCmd   `cmd:"" help:"End a running query. To keep it from coming back, see 'tenants limits --blocked-queries'."`
}

type listQueriesCmd struct {
	Tenant string `placeholder:"NAME" help:"List only this tenant's."`
}

func (c *listQueriesCmd) Run(ctx context.Context, queries *queriesCmd) error {
	_, err := operate(queries.operator, func(client *adminapi.Client) (adminapi.ActiveQueries, error) {
		return client.ActiveQueries(ctx, c.Tenant)
	})
	return err
}

type topQueriesCmd struct {
	Tenant string   `placeholder:"NAME" help:"List only this tenant's."`
	Count  int      `default:"20" help:"How many to list."`
	Within duration `default:"10m" help:"How far back to look."`
}

func (c *topQueriesCmd) Run(ctx context.Context, queries *queriesCmd) error {
	_, err := operate(queries.operator, func(client *adminapi.Client) (adminapi.TopQueries, error) {
		return client.TopQueries(ctx, c.Tenant, c.Count, time.Duration(c.Within))
	})
	return err
}

type killQueryCmd struct {
	ID string `arg:"" help:"The query's id, from 'queries list'."`
}

func (c *killQueryCmd) Run(ctx context.Context, queries *queriesCmd) error {
	_, err := operate(queries.operator, func(client *adminapi.Client) (adminapi.Killed, error) { return client.KillQuery(ctx, c.ID) })
	return err
}
