package main

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
)

type benchAged struct {
	localFlags
	Size     float64  `help:"Share of 5 TB. All of it takes about 250 GB of disk." default:"0.01"`
	Memory   byteSize `help:"Each node's memory budget. Default: that share of 8GiB, and at least 256MiB."`
	Cap      bool     `help:"Run each node in a cgroup that has only that much memory. Needs root."`
	AllParts bool     `help:"Make the parts smaller with --size, so that a node has as many as with 5 TB."`
}

func (c *benchAged) Validate() error {
	switch {
	case c.Size < 0.0001:
		return errors.New("--size must be at least 0.0001")
	case c.Memory != 0 && c.Memory < minMemoryBytes:
		return errors.New("--memory must be at least 256MiB")
	}
	return nil
}

func (c *benchAged) Run(ctx context.Context) error {
	return c.print(bench.Aged{Size: c.Size, Memory: int64(c.Memory), Capped: c.Cap, AllParts: c.AllParts}.Run(ctx, c.env()))
}
