package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// overrun fails if the backups have rows that the cluster cannot take, because a repeated deletion has purged their times.
func (r *restoration) overrun(ctx context.Context) (err error) {
	if !r.sameCluster() {
		return nil
	}
	for _, m := range r.sources {
		tenants := slices.DeleteFunc(r.from.Overrun(ctx, m, r.target.lines()), func(t string) bool { return r.req.Tenant != "" && t != r.req.Tenant })
		if n := len(tenants); n > 0 {
			err = errors.Join(err, fmt.Errorf("what some tenants saved after their reopening was not restored (%d: %s), because this cluster "+
				"has purged them again, and has no record of that reopening, as after a rollback. The place keeps it for one retention: "+
				"restore it into another cluster with --backup %s --tenant NAME --include-deleted", n, strings.Join(tenants[:min(n, maxNamed)], ", "), m.ID))
		}
	}
	return err
}

// incomplete says why a restore that has given all it can is not whole, if that is so.
func (r *restoration) incomplete() string {
	stands := func(g place.Gap) bool {
		_, missing := g.Without(r.marker.come)
		return missing && !g.Accepted && r.isSelected(g)
	}
	switch {
	case slices.ContainsFunc(r.manifest.Gaps, stands):
		return fmt.Sprintf("backup %s is partial, and the rows in its gaps were not restored", r.manifest.ID)
	case slices.ContainsFunc(r.report.Backup.Earlier, stands):
		return fmt.Sprintf("backup %s hands on gaps of earlier ones, and nothing shows that the rows in those were restored", r.manifest.ID)
	case r.sameCluster() && len(r.report.Deleted) > 0 && (r.req.Tenant == "" || slices.Contains(r.report.Deleted, r.req.Tenant)):
		return "the backup has rows that tenants saved after their purge, and those tenants are not reopened here"
	}
	return ""
}
