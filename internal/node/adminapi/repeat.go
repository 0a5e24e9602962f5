package adminapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// These calls repeat the deletions that a backup records.

// RepeatPurge purges and reopens a tenant as a backup records it. Its deletions of series take as many calls as they need.
func (c *Client) RepeatPurge(ctx context.Context, name string, as place.Reopening, dryRun bool) (all Tenants, err error) {
	for rest := as.Series; ; as.Floor, as.AnnexFloor = 0, 0 {
		n := min(len(rest), 1)
		for size := 0; n < len(rest); n++ {
			if size += rest[n].Bytes(); size+rest[0].Bytes() > tenant.MaxSelectorBytes {
				break
			}
		}
		series, _ := json.Marshal(rest[:n]) // cannot fail
		said := all.Message
		all, err = command[Tenants](ctx, c, "tenants/repeat-purge", url.Values{
			seriesParam: {string(series)},
			"tenant":    {name}, "cluster": {as.Cluster}, "dry_run": {strconv.FormatBool(dryRun)},
			"floor": {strconv.FormatInt(as.Floor, 10)}, "annex_floor": {strconv.FormatInt(as.AnnexFloor, 10)},
		})
		if said != "" {
			all.Message = said + "\n" + all.Message
		}
		if rest = rest[n:]; err != nil || len(rest) == 0 {
			return all, err
		}
	}
}

// RepeatRequest is one deletion of series, as a backup of some cluster records it.
type RepeatRequest struct {
	Cluster, Tenant string
	Scope           *tenant.Scope
	// Held only hides the rows, until the call is made again without it.
	Purged, Held, DryRun bool
}

func (c *Client) repeatOne(ctx context.Context, req RepeatRequest) ([]SeriesDeletion, error) {
	series, _ := json.Marshal(req.Scope) // cannot fail
	one, err := command[SeriesDeletions](ctx, c, "series/repeat", url.Values{
		seriesParam: {string(series)}, "tenant": {req.Tenant}, "cluster": {req.Cluster},
		"purged": {strconv.FormatBool(req.Purged)}, "held": {strconv.FormatBool(req.Held)}, "dry_run": {strconv.FormatBool(req.DryRun)},
	})
	if err != nil {
		return nil, fmt.Errorf("repeat the deletion %v of %q: %w", req.Scope.ID, req.Tenant, err)
	}
	return one.Deletions, nil
}

// Repetition is the deletions that a command repeats from a place.
type Repetition struct {
	Client *Client
	From   place.Place
	DryRun bool

	spared backup.Spared
}

// Purge is Client.RepeatPurge, which spares the rows of deleted series that were saved since the rollback.
func (r *Repetition) Purge(ctx context.Context, name string, as place.Reopening) (Tenants, error) {
	would, err := r.Client.RepeatPurge(ctx, name, as, true)
	if err != nil || r.DryRun {
		return would, err
	}
	present, err := r.present(ctx, name)
	if err == nil {
		as.Series, err = r.spareNewRows(ctx, as.Cluster, name, as.Series, present)
	}
	if err != nil {
		return Tenants{}, err
	}
	var done Tenants
	if as.Floor != 0 || len(as.Series) > 0 {
		done, err = r.Client.RepeatPurge(ctx, name, as, false)
	}
	done.Message += r.saying()
	return done, cmp.Or(err, r.doubt())
}

// Series gives the cluster the deletions of series that it lacks of a backup's, or of one tenant's, and returns those.
func (r *Repetition) Series(ctx context.Context, of *place.Manifest, name string) (SeriesDeletions, error) {
	repeated := SeriesDeletions{Deletions: []SeriesDeletion{}}
	present, err := r.present(ctx, name)
	if err != nil {
		return repeated, err
	}
	outline, err := r.Client.Backups().Outline(ctx, new(backup.Inquiry))
	if err != nil {
		return repeated, err
	}
	rolledBack := outline.Cluster == of.Cluster
	for _, own := range of.SeriesDeletions() {
		scopes := slices.DeleteFunc(slices.Concat(own.Hidden, own.Purged), func(s *tenant.Scope) bool {
			d := present[s.ID]
			return name != "" && name != own.Tenant || d.State == "purged" || d.State == "hidden" && own.Purged.Find(s.ID) == nil && (!rolledBack || !d.Held)
		})
		if rolledBack && !r.DryRun {
			if scopes, err = r.spareNewRows(ctx, of.Cluster.String(), own.Tenant, scopes, present); err != nil {
				return repeated, err
			}
		}
		for _, s := range scopes {
			req := RepeatRequest{Cluster: of.Cluster.String(), Tenant: own.Tenant, Scope: s, Purged: own.Purged.Find(s.ID) != nil, DryRun: r.DryRun}
			one, err := r.Client.repeatOne(ctx, req)
			if err != nil {
				return repeated, err
			}
			repeated.Deletions = append(repeated.Deletions, one...)
		}
	}
	repeated.Message = fmt.Sprintf("%s %s of series of backup %s. The cluster has any others.%s",
		phrase.Choose(r.DryRun, "Dry run, so nothing has changed. It would repeat", "Repeated"), phrase.Count(len(repeated.Deletions), "deletion"), of.ID, r.saying())
	return repeated, r.doubt()
}

func (r *Repetition) present(ctx context.Context, name string) (map[tenant.DeletionID]SeriesDeletion, error) {
	list, err := r.Client.SeriesDeletions(ctx, name)
	present := map[tenant.DeletionID]SeriesDeletion{}
	for _, d := range list.Deletions {
		present[d.ID] = d
	}
	return present, err
}

// spareNewRows holds those of some deletions that the site has forgotten, and makes its newer rows exempt. It returns all that may go on.
// A deletion that blocks would have rejected such rows.
func (r *Repetition) spareNewRows(
	ctx context.Context, cluster, name string, scopes tenant.Scopes, present map[tenant.DeletionID]SeriesDeletion,
) (tenant.Scopes, error) {
	forgotten := slices.DeleteFunc(slices.Clone(scopes), func(s *tenant.Scope) bool {
		d, has := present[s.ID]
		return s.Blocks || has && !d.Held
	})
	if len(forgotten) == 0 {
		return scopes, nil
	}
	for _, s := range forgotten {
		if _, err := r.Client.repeatOne(ctx, RepeatRequest{Cluster: cluster, Tenant: name, Scope: s, Held: true}); err != nil {
			return nil, err
		}
	}
	spared, err := backup.Spare(ctx, r.From, r.Client.Backups(), name, forgotten)
	if err != nil {
		return nil, fmt.Errorf("the deletions of %q hide their rows and any that were saved since the rollback, and purge none until this is run again: %w", name, err)
	}
	r.spared.Rows, r.spared.Doubtful = r.spared.Rows+spared.Rows, append(r.spared.Doubtful, spared.Doubtful...)
	return slices.DeleteFunc(slices.Clone(scopes), func(s *tenant.Scope) bool { return slices.Contains(spared.Doubtful, s.ID) }), nil
}

func (r *Repetition) saying() string {
	return phrase.Choose(r.spared.Rows > 0, " The matching rows that were saved since the rollback stay.", "")
}

func (r *Repetition) doubt() error {
	if len(r.spared.Doubtful) == 0 {
		return nil
	}
	return fmt.Errorf("all else is repeated, but the deletions %v hide rows that may have been saved since the rollback, and so do not purge them. "+
		"Send again any matching rows that you have sent since then, and call clean_tombstones. `stemma series undo` shows them all", r.spared.Doubtful)
}
