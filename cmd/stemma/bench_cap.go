package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
)

type benchCap struct {
	Dirs     []string `arg:"" name:"dir" help:"Each node's --dir. Run this again after a node restarts." type:"existingdir"`
	DiskRate byteSize `help:"What each may read, and write, in a second. Needs root." xor:"rate"`
	ReadRate byteSize `help:"Takes the place of --disk-rate for reads." xor:"read"`
	Uneven   float64  `placeholder:"SHARE" help:"Let each cap differ by up to this share, either way, such as 0.1. The directory's path decides."`
	Lift     bool     `help:"Remove the cap." xor:"rate,read"`
	Cold     bool     `help:"Drop the directories' files from the page cache, where a read costs nothing."`
}

func (c *benchCap) Validate() error {
	if c.DiskRate == 0 && c.ReadRate == 0 && !c.Lift && !c.Cold {
		return errors.New("give --disk-rate, --read-rate, --lift or --cold")
	}
	if c.Uneven < 0 || c.Uneven >= 1 {
		return errors.New("--uneven is a share, at least 0 and below 1")
	}
	return nil
}

func (c *benchCap) Run(context.Context) error {
	for _, dir := range c.Dirs {
		if err := c.apply(dir); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	return nil
}

func (c *benchCap) apply(dir string) error {
	share := 1 + c.Uneven*(2*float64(xxh3.HashString(dir))/math.MaxUint64-1)
	limit := harness.DiskCap{Read: int64(share * float64(cmp.Or(c.ReadRate, c.DiskRate))), Write: int64(share * float64(c.DiskRate))}
	capping, pid := limit != harness.DiskCap{}, dirlock.Holder(dir)
	if capping && pid == 0 {
		return errors.New("no node is running in it")
	}
	if capping || c.Lift {
		if err := limit.Apply(dir, pid); err != nil {
			return err
		}
	}
	if c.Cold {
		return harness.Evict(dir)
	}
	return nil
}
