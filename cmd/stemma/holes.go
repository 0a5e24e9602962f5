package main

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type holesCmd struct {
	operator
	List    listHolesCmd `cmd:"" default:"1" help:"List holes, doubts and accepted losses (the default)."`
	Accept  acceptCmd    `cmd:"" help:"Give up on holes and doubts, so that queries over them are answered and marked partial."`
	Dismiss dismissCmd   `cmd:"" help:"Say that no disk was put back to an old copy, which ends the doubts that have no other ground."`
	Settle  settleCmd    `cmd:"" help:"Say that rule groups and limits are right after the accepted losses, which ends their marks."`
}

type listHolesCmd struct{}

func (*listHolesCmd) Run(ctx context.Context, holes *holesCmd) error {
	_, err := operate(holes.operator, func(client *adminapi.Client) (adminapi.Holes, error) { return client.Holes(ctx) })
	return err
}

type acceptCmd struct {
	IDs    []string  `arg:"" name:"id" optional:"" help:"Holes and doubts, as 'stemma holes' names them."`
	All    bool      `help:"Accept every one that is open."`
	Reason string    `help:"Why. It is kept, and shown by 'stemma holes'. Tenants do not see it."`
	DryRun bool      `help:"Only list what would be accepted."`
	From   startFlag `placeholder:"TIME" help:"Narrow doubts to rows from this time (RFC 3339, Unix seconds or a UTC date)."`
	To     endFlag   `placeholder:"TIME" help:"Narrow doubts to rows up to this time, or to the end of this date."`
}

func (c *acceptCmd) Run(ctx context.Context, holes *holesCmd) error {
	req := adminapi.AcceptRequest{IDs: c.IDs, All: c.All, Reason: c.Reason, DryRun: c.DryRun, From: c.From.at, To: c.To.at}
	_, err := operate(holes.operator, func(client *adminapi.Client) (adminapi.Accepted, error) { return client.Accept(ctx, req) })
	return err
}

type dismissCmd struct {
	IDs []string `arg:"" name:"id" optional:"" help:"Doubts, as 'stemma holes' names them."`
	All bool     `help:"Dismiss every one that can be."`
}

func (c *dismissCmd) Run(ctx context.Context, holes *holesCmd) error {
	req := adminapi.DismissRequest{IDs: c.IDs, All: c.All}
	_, err := operate(holes.operator, func(client *adminapi.Client) (adminapi.Dismissed, error) { return client.Dismiss(ctx, req) })
	return err
}

type settleCmd struct{}

func (*settleCmd) Run(ctx context.Context, holes *holesCmd) error {
	_, err := operate(holes.operator, func(client *adminapi.Client) (adminapi.Settled, error) { return client.Settle(ctx) })
	return err
}
