package main

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type forgetCmd struct {
	operator
	Node  quorum.NodeID `arg:"" help:"The node's id."`
	Force bool          `help:"Forget it even if it may have the last copy of saved rows."`
}

func (c *forgetCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Done, error) { return client.Forget(ctx, c.Node, c.Force) })
	return err
}
