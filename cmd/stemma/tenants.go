package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

type tenantsCmd struct {
	operator
	List      listTenantsCmd     `cmd:"" default:"withargs" help:"List tenants' rows a second, active series and stored bytes (the default)."`
	Show      showTenantsCmd     `cmd:"" help:"List only some tenants."`
	Usage     tenantUsageCmd     `cmd:"" help:"List what tenants have used on each day: rows, series, bytes and query time."`
	Limits    tenantLimitsCmd    `cmd:"" help:"Set or list the limits on tenants' series and rows, for the whole cluster."`
	Delete    deleteTenantCmd    `cmd:"" help:"Hide a tenant's rows and refuse its writes. The rows are purged a day later."`
	Reopen    reopenTenantCmd    `cmd:"" help:"Let the name of a purged tenant take new rows."`
	Retention tenantRetentionCmd `cmd:"" help:"Keep tenants' rows for less time than the cluster's --retention."`
	Confirm   confirmPoliciesCmd `cmd:"" help:"Let the deletions and retentions that a rebuild of control left unconfirmed take effect."`

	RepeatPurge repeatPurgeCmd `cmd:"" help:"After a site is rolled back, purge a tenant or its deleted series as its backups record, which spares its later rows."`
}

// call makes one request about tenants, and prints the reply.
func (c *tenantsCmd) call(request func(*adminapi.Client) (adminapi.Tenants, error)) error {
	_, err := operate(c.operator, request)
	return err
}

type listTenantsCmd struct {
	Sort string `default:"name" enum:"name,series,rows,bytes,rejected,errors" help:"Sort by name, or by series, rows, bytes, rejected or errors, largest first."`
	Top  uint   `placeholder:"N" help:"List only the first N."`
}

func (c *listTenantsCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	return tenants.call(func(client *adminapi.Client) (adminapi.Tenants, error) {
		all, err := client.Tenants(ctx)
		if err != nil {
			return all, err
		}
		return all.Top(c.Sort, c.Top)
	})
}

type showTenantsCmd struct {
	Names []string `arg:"" name:"name" help:"The tenants."`
}

func (c *showTenantsCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	shown, err := operate(tenants.operator, func(client *adminapi.Client) (adminapi.Tenants, error) {
		return client.Tenants(ctx, c.Names...)
	})
	if err == nil && len(shown.Tenants) == 0 {
		return fmt.Errorf("no node that answered knows %q; letter case matters, and `stemma tenants` lists the names",
			strings.Join(c.Names, ","))
	}
	return err
}

type deleteTenantCmd struct {
	Name   string `arg:"" help:"The tenant's full name."`
	Reason string `help:"Why. It is kept, and shown in the list of tenants."`
	Now    bool   `help:"Purge the rows at once. This cannot be undone." xor:"grace"`
	Undo   bool   `help:"Bring back a tenant whose rows have not been purged yet." xor:"grace"`
	DryRun bool   `help:"Only show what would be deleted."`
}

func (c *deleteTenantCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	req := adminapi.DeleteRequest{Name: c.Name, Reason: c.Reason, Now: c.Now, Undo: c.Undo, DryRun: c.DryRun}
	return tenants.call(func(client *adminapi.Client) (adminapi.Tenants, error) { return client.DeleteTenant(ctx, req) })
}

type reopenTenantCmd struct {
	Name string `arg:"" help:"The tenant's full name."`
}

func (c *reopenTenantCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	return tenants.call(func(client *adminapi.Client) (adminapi.Tenants, error) { return client.ReopenTenant(ctx, c.Name) })
}

type repeatPurgeCmd struct {
	Name string `arg:"" help:"The tenant's full name."`
	placeArg
	DryRun bool `help:"Only show up to which time rows would be purged."`
}

func (c *repeatPurgeCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	_, err := withPlace(c.placeArg, false, func(p place.Place) (adminapi.Tenants, error) {
		as, err := p.Reopening(ctx, c.Name)
		if err != nil {
			return adminapi.Tenants{}, err
		}
		progress("The place knows the tenant's purges up to %s. Before you restore, repeat any deletion of the tenant or its series that was not purged by then.",
			as.AsOf.Format(time.RFC3339))
		return operate(tenants.operator, func(client *adminapi.Client) (adminapi.Tenants, error) {
			return (&adminapi.Repetition{Client: client, From: p, DryRun: c.DryRun}).Purge(ctx, c.Name, as)
		})
	})
	return err
}

type confirmPoliciesCmd struct {
	Names  []string `arg:"" name:"name" optional:"" help:"The tenants. The default is all whose policies are unconfirmed."`
	DryRun bool     `help:"Only list what would be hidden and purged."`
}

func (c *confirmPoliciesCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	return tenants.call(func(client *adminapi.Client) (adminapi.Tenants, error) {
		return client.ConfirmPolicies(ctx, c.Names, c.DryRun)
	})
}

type tenantRetentionCmd struct {
	Words  []string `arg:"" name:"name... duration" help:"One or more tenants, and then a retention such as 30d, or 'default'."`
	DryRun bool     `help:"Only show which days would be hidden."`
}

func (c *tenantRetentionCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	if len(c.Words) < 2 {
		return errors.New("give a tenant and a retention, as in: stemma tenants retention acme 30d")
	}
	names, last := c.Words[:len(c.Words)-1], c.Words[len(c.Words)-1]
	var keep retention
	if !strings.EqualFold(last, "default") {
		if err := keep.UnmarshalText([]byte(last)); err != nil {
			return err
		}
	}
	return tenants.call(func(client *adminapi.Client) (adminapi.Tenants, error) {
		return client.SetRetention(ctx, names, time.Duration(keep), c.DryRun)
	})
}
