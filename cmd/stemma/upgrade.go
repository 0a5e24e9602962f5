package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type upgradeCmd struct {
	Status upgradeStatusCmd `cmd:"" default:"withargs" help:"Show which release each process runs, and what the upgrade waits for."`
	Finish upgradeFinishCmd `cmd:"" help:"Raise the cluster's version, once every process runs the new release. There is no way back after that."`
}

type upgradeStatusCmd struct{ operator }

func (c *upgradeStatusCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Versions, error) { return client.Versions(ctx) })
	return err
}

type upgradeFinishCmd struct {
	operator
	Wait time.Duration `help:"Wait up to this long for every process to report the new release."`
}

func (c *upgradeFinishCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Done, error) {
		var refusal error
		done, err := poll(ctx, c.Wait, func() (adminapi.Done, string, error) {
			done, err := client.FinishUpgrade(ctx)
			refusal = nil
			if e, ok := errors.AsType[*adminapi.Error](err); ok && (e.Code == http.StatusConflict || e.Code == http.StatusServiceUnavailable) {
				refusal = err
				return done, err.Error(), nil
			}
			return done, "", err
		})
		return done, errors.Join(err, refusal)
	})
	return err
}
