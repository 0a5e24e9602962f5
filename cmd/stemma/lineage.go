package main

import (
	"context"
	"path/filepath"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

type lineageCmd struct {
	operator
	Part string `arg:"" help:"A part's id, or the name of its file. It may be on any node, or lost."`
}

func (c *lineageCmd) Run(ctx context.Context) error {
	_, id, ok := part.ParseName(filepath.Base(c.Part))
	if !ok {
		var err error
		if id, err = lineage.ParsePartID(c.Part); err != nil {
			return err
		}
	}
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Lineage, error) { return client.Lineage(ctx, id) })
	return err
}
