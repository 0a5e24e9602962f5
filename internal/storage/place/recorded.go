package place

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Record is what a place knows of the rows that some deletions of series took.
type Record struct {
	Scopes tenant.Scopes
	// After is the first backup that has the deletions. It claims the writes that came before them.
	After *Manifest
	// Unerased is the latest backup up to that one which still has the rows of its writes. It may be empty.
	Unerased *Manifest
}

// Records divides some of a cluster's deletions among as few records as it can.
func (p Place) Records(ctx context.Context, cluster quorum.ClusterID, scopes tenant.Scopes) (records []Record, _ error) {
	l, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	var all []*Manifest
	for _, id := range l.backups {
		if !l.finished(id) {
			continue
		}
		if m, err := p.manifest(ctx, l, id); err == nil && m.Cluster == cluster {
			all = append(all, m)
		} else if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	for left := scopes; len(left) > 0; {
		var latest int
		for _, s := range left {
			first := slices.IndexFunc(all, func(m *Manifest) bool { return m.records(s) })
			if first < 0 {
				return nil, fmt.Errorf("no backup that can be read records the deletion %v", s.ID)
			}
			latest = max(latest, first)
		}
		r := Record{After: all[latest], Unerased: new(Manifest)}
		r.Scopes = slices.DeleteFunc(slices.Clone(left), func(s *tenant.Scope) bool { return !r.After.records(s) })
		left = slices.DeleteFunc(slices.Clone(left), r.After.records)
		known := r.After.Known()
		for _, m := range all[:latest+1] {
			if known[m.ID] && !slices.ContainsFunc(r.Scopes, func(s *tenant.Scope) bool { return hasScope(m.Purges, s) }) {
				r.Unerased = m
			}
		}
		records = append(records, r)
	}
	return records, nil
}

func (m *Manifest) records(s *tenant.Scope) bool { return hasScope(m.Cuts, s) || hasScope(m.Purges, s) }

func hasScope(cuts []Cut, s *tenant.Scope) bool {
	return slices.ContainsFunc(cuts, func(c Cut) bool { return c.Series != nil && c.Series.ID == s.ID })
}
