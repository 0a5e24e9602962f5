package main

import (
	"bufio"
	"context"
	"errors"
	"os"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
)

type tenantUsageCmd struct {
	Names []string `arg:"" name:"name" optional:"" help:"The tenants. The default is all."`
	From  dayFlag  `placeholder:"DAY" help:"The first UTC day, such as 2027-01-01. The default is the first of --to's month."`
	To    dayFlag  `placeholder:"DAY" help:"The last UTC day, which is included. The default is today."`
	Sum   bool     `help:"Print one line for each tenant, with its sums and its highest series and bytes."`
	CSV   bool     `help:"Print the reply as CSV."`
}

type dayFlag struct{ day *extent.Day }

func (f *dayFlag) UnmarshalText(text []byte) (err error) {
	f.day, err = admin.ParseDay(string(text))
	return err
}

func (c *tenantUsageCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	if c.CSV && tenants.JSON {
		return errors.New("give --csv or --json, not both")
	}
	client, err := tenants.client()
	if err != nil {
		return err
	}
	usage, err := client.Usage(ctx, billing.Request{From: c.From.day, To: c.To.day, Tenants: c.Names, Sum: c.Sum})
	switch {
	case err != nil:
		return tenants.explain(err)
	case c.CSV:
		usage.PrintNotes(os.Stderr)
		return usage.WriteCSV(os.Stdout)
	case tenants.JSON:
		return tenants.print(usage)
	}
	out := bufio.NewWriter(os.Stdout) // a table is otherwise written a cell at a time
	usage.Print(out)
	return out.Flush()
}
