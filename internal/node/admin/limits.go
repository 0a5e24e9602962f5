package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// Limits returns the defaults and the limits of the named tenants, or with no names of all that have any.
func (a *Admin) Limits(ctx context.Context, names ...string) (adminapi.Limits, error) {
	if err := a.checkLimitsCall(names); err != nil {
		return adminapi.Limits{}, err
	}
	settings, err := a.cfg.Quota.Load(ctx)
	if err != nil {
		return adminapi.Limits{}, err
	}
	list := adminapi.Limits{Defaults: map[quota.Limit]quota.Value{}, Tenants: map[string]map[quota.Limit]quota.Value{}, Warnings: settings.Warnings}
	maps.Copy(list.Defaults, settings.Values[quota.Defaults])
	if len(names) == 0 {
		maps.Copy(list.Tenants, settings.Values)
		delete(list.Tenants, quota.Defaults)
	}
	for _, name := range names {
		list.Tenants[name] = map[quota.Limit]quota.Value{}
		maps.Copy(list.Tenants[name], settings.Values[name])
	}
	return list, nil
}

// PrepareLimits is the first call of SetLimits. Its basis is the version of the change.
func (a *Admin) PrepareLimits(ctx context.Context, change adminapi.LimitsChange) (adminapi.Basis, error) {
	if err := a.checkLimitsChange(change); err != nil {
		return 0, err
	}
	version, err := a.cfg.Quota.Prepare(ctx)
	return adminapi.Basis(version), err
}

// SetLimits saves a change as rows are saved, and has every node that can be reached apply it.
func (a *Admin) SetLimits(ctx context.Context, version adminapi.Basis, change adminapi.LimitsChange) (adminapi.Limits, error) {
	if err := a.checkLimitsChange(change); err != nil {
		return adminapi.Limits{}, err
	}
	late, err := a.cfg.Quota.Set(ctx, uint64(version), phrase.Choose(change.Defaults, []string{quota.Defaults}, change.Tenants), change.Values)
	if errors.Is(err, quota.ErrUnprepared) {
		return adminapi.Limits{}, adminapi.ErrOvertaken
	} else if err != nil {
		return adminapi.Limits{}, err
	}
	a.cfg.Log.Info("changed limits", "tenants", phrase.Shortened(change.Tenants), "defaults", change.Defaults, "limits", change.ForLog())
	list, err := a.Limits(ctx, change.Tenants...)
	if list.Late = late; change.Defaults {
		clear(list.Tenants)
	}
	return list, err
}

func (a *Admin) checkLimitsChange(change adminapi.LimitsChange) error {
	switch err := a.checkLimitsCall(change.Tenants); {
	case err != nil:
		return err
	case change.Defaults == (len(change.Tenants) > 0):
		return adminapi.Refuse(http.StatusBadRequest, "name either some tenants or the defaults")
	case len(change.Values) == 0:
		return adminapi.Refuse(http.StatusBadRequest, "give at least one of the limits %v", quota.Names)
	}
	return nil
}

func (a *Admin) checkLimitsCall(names []string) error {
	if err := cmp.Or(checkTenantNames(names), a.cfg.View.Unready()); err != nil {
		return err
	}
	return nil
}

func (f *form) limitsChange() adminapi.LimitsChange {
	change := adminapi.LimitsChange{Tenants: f.tenants(), Defaults: optional(f, "defaults", strconv.ParseBool), Values: map[quota.Limit]quota.Value{}}
	for _, limit := range quota.Names {
		if f.Form.Has(string(limit)) {
			change.Values[limit] = optional(f, string(limit), func(text string) (quota.Value, error) {
				if text == adminapi.UnsetLimit {
					return "", nil
				}
				return quota.ParseValue(limit, text)
			})
		}
	}
	return change
}

func (a *Admin) prepareLimits(ctx context.Context, f *form) (adminapi.Basis, error) {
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
