package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

type salvageCmd struct {
	operator
	Dir     string `arg:"" type:"existingdir" help:"What was a node's --dir. It is only read. Its index and log are copied to TMPDIR."`
	Bucket  string `one:"place" help:"The node's --bucket, if its parts are not in DIR/bucket. It is only read."`
	Cluster string `help:"The node's --cluster. Needed for a bucket on S3."`
	ID      string `help:"The node's --id. Needed for a bucket on S3."`
	Force   bool   `help:"Take a disk that does not say which cluster it belongs to."`
}

func (c *salvageCmd) Run(ctx context.Context) error {
	unlock, err := dirlock.Lock(c.Dir)
	if err != nil {
		return fmt.Errorf("%w; only the disk of a node that is not running can be salvaged", err)
	}
	defer unlock()
	scratch, err := os.MkdirTemp("", "stemma-salvage-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	places, err := c.places(scratch)
	if err != nil {
		return err
	}
	source, err := salvage.Open(ctx, sched.Real, places)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Dir, err)
	}
	defer source.Close(ctx)
	opts := salvage.Options{Trust: c.Force, Progress: func(day extent.Day) { progress("salvaging the rows of %v", day) }}
	report, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Salvaged, error) { return client.Salvage(ctx, source, opts) })
	if err == nil && len(report.Unread) > 0 {
		return fmt.Errorf("could not read all of %s, which may have more rows; keep the disk, and run this again if it mends", strings.Join(report.Unread, ", "))
	}
	return err
}

func (c *salvageCmd) places(scratch string) (places salvage.Places, err error) {
	if places.Dir, err = disk.OpenDir(c.Dir); err != nil {
		return places, err
	}
	if places.Scratch, err = disk.OpenDir(scratch); err != nil {
		return places, err
	}
	if places.Bucket, err = c.openBucket(scratch); err != nil {
		return places, fmt.Errorf("--bucket: %w", err)
	}
	return places, nil
}

// openBucket neither creates a directory nor clears one of unfinished uploads, as a node would.
func (c *salvageCmd) openBucket(scratch string) (bucket.Bucket, error) {
	location := cmp.Or(c.Bucket, filepath.Join(c.Dir, "bucket"))
	if !bucket.IsDir(location) {
		if c.Cluster == "" || c.ID == "" {
			return nil, errors.New("a bucket on S3 needs --cluster and --id too")
		}
		remote, err := bucket.Open(location, c.Cluster+"/"+c.ID, filepath.Join(scratch, "uploads"))
		// That tells one bad object, which a salvage goes around, from an outage.
		return bucket.NewBreaker(remote, owner.BucketFile, sched.Real, slog.New(slog.DiscardHandler)), err
	}
	if _, err := os.Stat(location); err != nil {
		return nil, fmt.Errorf("%w; name the place that has the node's parts, or an empty directory if they are gone", err)
	}
	dir, err := disk.OpenDir(location)
	return bucket.InDir(dir), err
}
