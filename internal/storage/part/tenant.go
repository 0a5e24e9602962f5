package part

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// HasRows reports whether the part has a row of a tenant between two times, both inclusive. It reads no further than the first.
func (r *Reader) HasRows(tenant string, minT, maxT int64) (bool, error) {
	if !slices.Contains(r.footer.Tenants, tenant) {
		return false, nil
	}
	keys := rows.TenantRange(tenant)
	var names Borrower
	var samples rows.Samples
	for _, b := range r.footer.BlocksIn(keys) {
		if !b.During(minT, maxT) {
			continue
		}
		contents, err := r.Block(b)
		if err != nil {
			return false, err
		}
		for i := contents.Search(keys.First); i < contents.Len() && keys.Contains(contents.Key(i)); i++ {
			series, err := names.Borrow(contents, i)
			if err != nil {
				return false, err
			}
			if series.Tenant != tenant {
				continue
			}
			if has, err := contents.HasRows(i, minT, maxT, &samples); has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}
