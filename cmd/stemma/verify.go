package main

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type verifyCmd struct{ operator }

func (c *verifyCmd) Run(ctx context.Context) error {
	start := time.Now()
	result, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Verification, error) {
		return client.Verify(ctx, func(v adminapi.Verification) {
			progress("%6v  %3.0f%%  %s rows", time.Since(start).Round(time.Second), 100*v.Fraction, humanize.Comma(v.Rows))
		})
	})
	if err == nil && !result.OK {
		return errors.New("not every replica was shown to have every row")
	}
	return err
}
