package main

import (
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type forgetCmd struct {
	operator
	target
	Force bool `help:"Forget it even if it may have the last copy of saved rows."`
}

func (c *forgetCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Done, error) {
		ids, err := c.nodes(ctx, client, checkAllDown)
		if err != nil {
			return adminapi.Done{}, err
		}
		return each(ids, func(id quorum.NodeID) (adminapi.Done, error) { return client.Forget(ctx, id, c.Force) })
	})
	return err
}

func checkAllDown(own, _ []adminapi.NodeStatus) error {
	for _, n := range own {
		if n.Up {
			return fmt.Errorf("%s is running; drain the machine and stop it first, or forget only the nodes that are gone", n.ID)
		}
	}
	return nil
}
