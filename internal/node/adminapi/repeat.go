package adminapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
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
	Purged, DryRun  bool
}

// RepeatSeries gives the cluster the deletions of series that it lacks of a backup's, or of one tenant's, and returns those.
func (c *Client) RepeatSeries(ctx context.Context, of *place.Manifest, name string, dryRun bool) (SeriesDeletions, error) {
	repeated := SeriesDeletions{Deletions: []SeriesDeletion{}}
	present, err := c.SeriesDeletions(ctx, name)
	if err != nil {
		return repeated, err
	}
	states := map[tenant.DeletionID]string{}
	for _, d := range present.Deletions {
		states[d.ID] = d.State
	}
	for _, own := range of.SeriesDeletions() {
		for i, scope := range slices.Concat(own.Hidden, own.Purged) {
			purged := i >= len(own.Hidden)
			if state := states[scope.ID]; name != "" && name != own.Tenant || state == "purged" || state == "hidden" && !purged {
				continue
			}
			series, _ := json.Marshal(scope) // cannot fail
			one, err := command[SeriesDeletions](ctx, c, "series/repeat", url.Values{
				seriesParam: {string(series)}, "tenant": {own.Tenant}, "cluster": {of.Cluster.String()},
				"purged": {strconv.FormatBool(purged)}, "dry_run": {strconv.FormatBool(dryRun)},
			})
			if err != nil {
				return repeated, fmt.Errorf("repeat the deletion %v of %q: %w", scope.ID, own.Tenant, err)
			}
			repeated.Deletions = append(repeated.Deletions, one.Deletions...)
		}
	}
	repeated.Message = fmt.Sprintf("%s %s of series of backup %s. The cluster has any others.",
		phrase.Choose(dryRun, "Dry run, so nothing has changed. It would repeat", "Repeated"), phrase.Count(len(repeated.Deletions), "deletion"), of.ID)
	return repeated, nil
}
