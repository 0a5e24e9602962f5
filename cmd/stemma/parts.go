package main

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type partsCmd struct {
	operator
	Node quorum.NodeID `arg:"" optional:"" help:"The node's id. The default is the node at --addr."`
}

func (c *partsCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Parts, error) { return client.PartsOf(ctx, c.Node) })
	return err
}
