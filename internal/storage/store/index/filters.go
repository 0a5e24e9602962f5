package index

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Parts and Lost are stored as arrays, which cannot gain a field. Their tenants
// are stored beside them, in Day.Filters: first those of Parts, then those of Lost.

// withFiltersApart returns a copy of the edit that is ready to be encoded.
func (e *Edit) withFiltersApart() *Edit {
	stored := *e
	stored.Days = slices.Clone(e.Days)
	for i := range stored.Days {
		d := &stored.Days[i]
		for _, filter := range d.filters() {
			d.Filters = append(d.Filters, *filter)
		}
	}
	return &stored
}

// attachFilters undoes withFiltersApart. An edit of an earlier release has none.
func (e *Edit) attachFilters() {
	for i := range e.Days {
		d := &e.Days[i]
		if places := d.filters(); len(places) == len(d.Filters) {
			for j, place := range places {
				*place = d.Filters[j]
			}
		}
		d.Filters = nil
	}
}

func (d *Day) filters() []*tenant.Filter {
	all := make([]*tenant.Filter, 0, len(d.Parts)+len(d.Lost))
	for i := range d.Parts {
		all = append(all, &d.Parts[i].Tenants)
	}
	for i := range d.Lost {
		all = append(all, &d.Lost[i].Tenants)
	}
	return all
}
