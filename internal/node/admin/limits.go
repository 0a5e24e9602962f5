package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// unsetLimit is the value that removes a limit, so that the default holds again.
const unsetLimit = "default"

// Limits lists those that are set for the whole cluster. Zero means no limit.
type Limits struct {
	Defaults map[quota.Limit]uint32            `json:"defaults"`
	Tenants  map[string]map[quota.Limit]uint32 `json:"tenants"`
	// Late has the nodes that did not confirm a change.
	Late []quorum.NodeID `json:"late,omitempty"`
	// Warnings name the accepted losses that may have undone changes.
	Warnings []string `json:"warnings,omitempty"`
}

// LimitsChange sets limits of some tenants, or the defaults. A nil value unsets one.
type LimitsChange struct {
	Tenants  []string
	Defaults bool
	Values   map[quota.Limit]*uint32
}

// Limits returns the defaults and the limits of the named tenants, or with no names of all that have any.
func (a *Admin) Limits(ctx context.Context, names ...string) (Limits, error) {
	if err := a.checkLimitsCall(names); err != nil {
		return Limits{}, err
	}
	settings, err := a.cfg.Quota.Load(ctx)
	if err != nil {
		return Limits{}, err
	}
	list := Limits{Defaults: map[quota.Limit]uint32{}, Tenants: map[string]map[quota.Limit]uint32{}, Warnings: settings.Warnings}
	for _, name := range names {
		list.Tenants[name] = map[quota.Limit]uint32{}
	}
	for s, value := range settings.Values {
		switch own := list.Tenants[s.Tenant]; {
		case s.Tenant == quota.Defaults:
			list.Defaults[s.Limit] = value
		case own != nil:
			own[s.Limit] = value
		case len(names) == 0:
			list.Tenants[s.Tenant] = map[quota.Limit]uint32{s.Limit: value}
		}
	}
	return list, nil
}

// PrepareLimits is the first call of SetLimits. Its basis is the version of the change.
func (a *Admin) PrepareLimits(ctx context.Context, change LimitsChange) (Basis, error) {
	if err := a.checkLimitsChange(change); err != nil {
		return 0, err
	}
	version, err := a.cfg.Quota.Prepare(ctx)
	return Basis(version), err
}

// SetLimits saves a change as rows are saved, and has every node that can be reached apply it.
func (a *Admin) SetLimits(ctx context.Context, version Basis, change LimitsChange) (Limits, error) {
	if err := a.checkLimitsChange(change); err != nil {
		return Limits{}, err
	}
	late, err := a.cfg.Quota.Set(ctx, uint64(version), choose(change.Defaults, []string{quota.Defaults}, change.Tenants), change.Values)
	if errors.Is(err, quota.ErrUnprepared) {
		return Limits{}, errOvertaken
	} else if err != nil {
		return Limits{}, err
	}
	a.cfg.Log.Info("changed limits", "tenants", shortened(change.Tenants), "defaults", change.Defaults, "limits", change.values().Encode())
	list, err := a.Limits(ctx, change.Tenants...)
	if list.Late = late; change.Defaults {
		clear(list.Tenants)
	}
	return list, err
}

func (a *Admin) checkLimitsChange(change LimitsChange) error {
	switch err := a.checkLimitsCall(change.Tenants); {
	case err != nil:
		return err
	case change.Defaults == (len(change.Tenants) > 0):
		return refuse(http.StatusBadRequest, "name either some tenants or the defaults")
	case len(change.Values) == 0:
		return refuse(http.StatusBadRequest, "give at least one of the limits %v", quota.Limits)
	}
	return nil
}

func (a *Admin) checkLimitsCall(names []string) error {
	if err := cmp.Or(checkTenantNames(names), a.cfg.View.Unready()); err != nil {
		return err
	}
	if err := a.cfg.Quota.Enabled(); err != nil {
		return refuse(http.StatusConflict, "%v", err)
	}
	return nil
}

func (f *form) limitsChange() LimitsChange {
	change := LimitsChange{Tenants: f.tenants(), Defaults: optional(f, "defaults", strconv.ParseBool), Values: map[quota.Limit]*uint32{}}
	for _, limit := range quota.Limits {
		if f.Form.Has(string(limit)) {
			change.Values[limit] = optional(f, string(limit), parseLimit)
		}
	}
	return change
}

func (a *Admin) prepareLimits(ctx context.Context, f *form) (Basis, error) {
	change := f.limitsChange()
	if f.err != nil {
		return 0, f.err
	}
	return a.PrepareLimits(ctx, change)
}

func (a *Admin) postLimits(ctx context.Context, f *form) (any, error) {
	change := f.limitsChange()
	if f.err != nil {
		return nil, f.err
	}
	return a.SetLimits(ctx, *basisOf(ctx), change)
}

func parseLimit(text string) (*uint32, error) {
	if text == unsetLimit {
		return nil, nil
	}
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, fmt.Errorf("%.40q is neither a whole number under 2^32 nor %s", text, unsetLimit)
	}
	return new(uint32(value)), nil
}

func (c LimitsChange) values() url.Values {
	form := url.Values{}
	for limit, value := range c.Values {
		if form.Set(string(limit), unsetLimit); value != nil {
			form.Set(string(limit), fmt.Sprint(*value))
		}
	}
	return form
}

// Limits returns the defaults and the limits of the named tenants, or with no names of all that have any.
func (c *Client) Limits(ctx context.Context, names ...string) (Limits, error) {
	return getByNames(ctx, c, "tenants/limits", names, func(all *Limits, more Limits) { maps.Copy(all.Tenants, more.Tenants) })
}

// SetLimits changes limits for the whole cluster.
func (c *Client) SetLimits(ctx context.Context, change LimitsChange) (Limits, error) {
	form := change.values()
	if form.Set("defaults", strconv.FormatBool(change.Defaults)); len(change.Tenants) > 0 {
		form.Set("tenant", strings.Join(change.Tenants, ","))
	}
	return command[Limits](ctx, c, "tenants/limits", form)
}

// Print writes a table, with the defaults first.
func (l Limits) Print(w io.Writer) {
	table := newTable(w, "TENANT", "ACTIVE SERIES", "ROWS/S", "BURST ROWS")
	row := func(name string, values map[quota.Limit]uint32, unset string) {
		cells := []any{name}
		for _, limit := range quota.Limits {
			value, set := values[limit]
			cells = append(cells, choose(set, choose(value == 0, "none", fmt.Sprint(value)), unset))
		}
		table.row(cells...)
	}
	row("[defaults]", l.Defaults, "not set")
	for _, name := range slices.Sorted(maps.Keys(l.Tenants)) {
		row(name, l.Tenants[name], unsetLimit)
	}
	table.flush()
	for _, line := range l.Warnings {
		fmt.Fprintln(w, "warning:", line)
	}
	if len(l.Late) > 0 {
		fmt.Fprintf(w, "The change is saved. %v did not confirm it, and will apply it within seconds of being back.\n", l.Late)
	}
}
