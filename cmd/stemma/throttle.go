package main

import (
	"context"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type throttleCmd struct {
	operator
	Rate string `arg:"" help:"Bytes a second for the whole cluster, such as 500MB, or 'default'."`
}

func (c *throttleCmd) Run(ctx context.Context) error {
	var rate byteSize
	if !strings.EqualFold(c.Rate, "default") {
		if err := rate.UnmarshalText([]byte(strings.TrimSuffix(c.Rate, "/s"))); err != nil {
			return err
		}
	}
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Done, error) { return client.Throttle(ctx, int64(rate)) })
	return err
}
