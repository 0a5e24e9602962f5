package main

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

type verifyCmd struct{ operator }

func (c *verifyCmd) Run(ctx context.Context) error {
	start := time.Now()
	result, err := operate(c.operator, func(client *admin.Client) (admin.Verification, error) {
		return client.Verify(ctx, func(v admin.Verification) {
			progress("%6v  %3.0f%%  %s rows", time.Since(start).Round(time.Second), 100*v.Fraction, humanize.Comma(v.Rows))
		})
	})
	if err == nil && !result.OK {
		return errors.New("not every replica was shown to have every row")
	}
	return err
}
