package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/extralabel"
	"github.com/corvane-telemetry/stemma/internal/blocks"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

type importBlocksCmd struct {
	operator
	Source      string        `one:"place" arg:"" env:"-" help:"A directory or s3://BUCKET/PREFIX, with blocks at ULID/ as Prometheus and Thanos keep them, or at TENANT/ULID/ as Mimir does."`
	Tenant      string        `one:"name" help:"The tenant that gets blocks at ULID/ (default: the token's, or 'default'). Of those at TENANT/ULID/, import only this one's."`
	From        startFlag     `help:"Import no rows before this UTC day or time (default: as far back as the retention)." placeholder:"TIME"`
	To          endFlag       `help:"Import no rows after this UTC day or time." placeholder:"TIME"`
	Label       []string      `help:"Set this label on every series, such as an external label of Prometheus. An empty value removes it." placeholder:"NAME=VALUE" sep:"none"`
	Record      string        `default:"imported-blocks.txt" type:"path" help:"The file that lists finished blocks, so that another run resumes."`
	Concurrency int           `default:"4" help:"How many blocks to read at once. Each one from S3 is downloaded to TMPDIR meanwhile."`
	Patience    time.Duration `default:"5m" help:"How long a request to the cluster may go on failing."`
	DryRun      bool          `help:"Only say what would be imported."`
}

func (c *importBlocksCmd) plan() (im blocks.Import, err error) {
	im = blocks.Import{
		Tenant: c.Tenant, From: math.MinInt64, To: math.MaxInt64, Record: c.Record, Concurrency: c.Concurrency, Patience: c.Patience, DryRun: c.DryRun,
		Progress: func(line string) { progress("%s", line) },
	}
	if !c.From.at.IsZero() {
		im.From = c.From.at.UnixMilli()
	}
	if !c.To.at.IsZero() {
		im.To = c.To.at.UnixMilli()
	}
	switch im.Labels, err = extralabel.Parse(url.Values{extralabel.Param: c.Label}); {
	case err != nil:
		return im, fmt.Errorf("--label: %w", err)
	case im.From > im.To:
		return im, errors.New("--from is after --to")
	case c.Concurrency < 1:
		return im, errors.New("--concurrency must be at least 1")
	case c.Tenant != "" && tenant.Check(c.Tenant) != nil:
		return im, fmt.Errorf("--tenant: %w", tenant.Check(c.Tenant))
	}
	if im.Source, err = blocks.OpenSource(c.Source); err == nil {
		im.Node, err = c.client()
	}
	return im, err
}

func (c *importBlocksCmd) Run(ctx context.Context) error {
	im, err := c.plan()
	if err != nil {
		return err
	}
	report, err := im.Run(ctx)
	switch {
	case err != nil && report.Planned == 0 && len(report.Failures) == 0:
		return c.explain(err)
	case err != nil:
		err = fmt.Errorf("the import broke off, and the same command resumes it: %w", c.explain(err))
	case len(report.Failures) > 0:
		err = errors.New("some blocks failed; the same command tries those again")
	}
	return errors.Join(c.print(report), err)
}
