package main

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type statusCmd struct {
	operator
	Wait time.Duration `help:"Wait up to this long for the cluster to converge, and fail if it does not."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	status, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Status, error) {
		return poll(ctx, c.Wait, func() (adminapi.Status, string, error) {
			s, err := client.Status(ctx)
			switch {
			case err != nil || s.Converged:
				return s, "", err
			case len(s.Waiting) > 0:
				return s, s.Waiting[0].For, nil
			case s.Progress.BytesLeft > 0:
				return s, s.Progress.String(), nil
			}
			return s, s.Reasons[0], nil
		})
	})
	if err == nil && c.Wait > 0 && !status.Converged {
		return fmt.Errorf("the cluster did not converge in %v", c.Wait)
	}
	return err
}
