package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// UnsetLimit is the value that removes a limit, so that the default holds again.
const UnsetLimit = "default"

// Limits lists those that are set for the whole cluster.
type Limits struct {
	Defaults map[quota.Limit]quota.Value            `json:"defaults"`
	Tenants  map[string]map[quota.Limit]quota.Value `json:"tenants"`
	// Late has the nodes that did not confirm a change.
	Late []quorum.NodeID `json:"late,omitempty"`
	// Warnings name the accepted losses that may have undone changes.
	Warnings []string `json:"warnings,omitempty"`
}

// LimitsChange sets limits of some tenants, or the defaults. An empty value unsets one.
type LimitsChange struct {
	Tenants  []string
	Defaults bool
	Values   map[quota.Limit]quota.Value
}

// Form returns the change as the parameters of a call.
func (c LimitsChange) Form() url.Values {
	form := url.Values{}
	for limit, value := range c.Values {
		if form.Set(string(limit), UnsetLimit); value != "" {
			form.Set(string(limit), string(value))
		}
	}
	return form
}

// ForLog describes the change without the text of its lists, which may name what a tenant has leaked.
func (c LimitsChange) ForLog() string {
	form := c.Form()
	for limit, value := range c.Values {
		if strings.HasPrefix(value.Text(), "[") {
			form.Set(string(limit), "list")
		}
	}
	return form.Encode()
}

// Limits returns the defaults and the limits of the named tenants, or with no names of all that have any.
func (c *Client) Limits(ctx context.Context, names ...string) (Limits, error) {
	return getByNames(ctx, c, "tenants/limits", names, func(all *Limits, more Limits) { maps.Copy(all.Tenants, more.Tenants) })
}

// SetLimits changes limits for the whole cluster.
func (c *Client) SetLimits(ctx context.Context, change LimitsChange) (Limits, error) {
	form := change.Form()
	if form.Set("defaults", strconv.FormatBool(change.Defaults)); len(change.Tenants) > 0 {
		form.Set("tenant", strings.Join(change.Tenants, ","))
	}
	return command[Limits](ctx, c, "tenants/limits", form)
}

// Print writes a table of the limits that most tenants have, with the defaults first, and then a line for each other limit that is set.
func (l Limits) Print(w io.Writer) {
	table := newTable(w, "TENANT", "ACTIVE SERIES", "ROWS/S", "BURST ROWS")
	columns := []quota.Limit{quota.ActiveSeries, quota.RowsPerSecond, quota.BurstRows}
	var others []string
	row := func(name string, values map[quota.Limit]quota.Value, unset string) {
		cells := []any{name}
		for _, limit := range quota.Names {
			text := values[limit].Text()
			if slices.Contains(columns, limit) {
				cells = append(cells, cmp.Or(text, unset))
			} else if text != "" {
				others = append(others, fmt.Sprintf("%s has %s: %s", name, limit, text))
			}
		}
		table.row(cells...)
	}
	row("[defaults]", l.Defaults, "not set")
	for _, name := range slices.Sorted(maps.Keys(l.Tenants)) {
		row(name, l.Tenants[name], UnsetLimit)
	}
	table.flush()
	for _, line := range others {
		fmt.Fprintln(w, Printable(line))
	}
	for _, line := range l.Warnings {
		fmt.Fprintln(w, "warning:", line)
	}
	if len(l.Late) > 0 {
		fmt.Fprintf(w, "The change is saved. %v did not confirm it, and will apply it within seconds of being back.\n", l.Late)
	}
}
