package main

import (
	"context"
	"errors"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// limitShare of the memory budget may hold the active series that a node counts.
const limitShare share = 8

type tenantLimitsCmd struct {
	Names         []string   `arg:"" name:"name" optional:"" help:"The tenants. Without a limit to set, the command lists theirs, or everyone's."`
	Defaults      bool       `help:"Set the limits of all tenants that have none of their own."`
	ActiveSeries  limitValue `placeholder:"N" help:"Series with a row in the last 20 minutes. Each limit is a number, 'none', or 'default' to unset it."`
	RowsPerSecond limitValue `placeholder:"N" help:"Rows a second, through all nodes together."`
	BurstRows     limitValue `placeholder:"N" help:"Rows that a quiet tenant may send at once. The default is ten seconds' worth."`
}

// limitValue is a flag that sets a limit, or unsets it if it is given with no value.
type limitValue struct {
	given bool
	value *uint32
}

// UnmarshalText takes the numbers that a limits file does.
func (l *limitValue) UnmarshalText(text []byte) error {
	switch word := strings.ToLower(strings.TrimSpace(string(text))); word {
	case "default":
		*l = limitValue{given: true}
	case "none":
		*l = limitValue{true, new(uint32)}
	default:
		count, err := limits.ParseCount(word)
		*l = limitValue{true, &count}
		return err
	}
	return nil
}

func (c *tenantLimitsCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	change := adminapi.LimitsChange{Tenants: c.Names, Defaults: c.Defaults, Values: map[quota.Limit]*uint32{}}
	for limit, flag := range map[quota.Limit]limitValue{quota.ActiveSeries: c.ActiveSeries, quota.RowsPerSecond: c.RowsPerSecond, quota.BurstRows: c.BurstRows} {
		if flag.given {
			change.Values[limit] = flag.value
		}
	}
	if len(change.Values) > 0 && c.Defaults == (len(c.Names) > 0) {
		return errors.New("give either tenants or --defaults, as in: stemma tenants limits acme --active-series 500000")
	}
	_, err := operate(tenants.operator, func(client *adminapi.Client) (adminapi.Limits, error) {
		if len(change.Values) == 0 {
			return client.Limits(ctx, c.Names...)
		}
		return client.SetLimits(ctx, change)
	})
	return err
}
