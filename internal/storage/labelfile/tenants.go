package labelfile

import (
	"io"
	"iter"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// HasTenant reports whether a section lists a series of the tenant.
func (f *File) HasTenant(from io.ReaderAt, described Section, tenant string) (bool, error) {
	s := f.open(from, described)
	found := s.appendTerm(nil, appendAllTerm(nil, tenant))
	return len(found) > 0, s.err
}

// selection names a section and a deletion of series.
type selection struct {
	head piece
	id   tenant.DeletionID
}

// MaySelect reports whether a deletion of series selects any of a section, or that cannot be read. It searches only the first time.
func (f *File) MaySelect(from io.ReaderAt, described Section, p tenant.Purge) bool {
	key := selection{described.headAt, p.Series.ID}
	if selects, known := f.selects.Load(key); known {
		return selects.(bool)
	}
	entries, err := f.Selected(from, described, p, 1)
	if err == nil {
		f.selects.Store(key, len(entries) > 0)
	}
	return len(entries) > 0 || err != nil
}

// Selected returns up to most entries, in order, of the series in a section that a deletion of series selects.
func (f *File) Selected(from io.ReaderAt, described Section, p tenant.Purge, most int) (entries []Entry, _ error) {
	s, name := f.open(from, described), p.Tenant
	defer s.close()
	valuesOf := func(label string) iter.Seq[string] {
		return func(yield func(string) bool) {
			for value := range s.wordsAfter(appendValuePrefix(nil, name, label)) {
				if !yield(fields.View(value)) {
					return
				}
			}
		}
	}
	all := s.newSet()
	for _, matchers := range p.Series.Matchers(valuesOf) {
		sel, one := Selector{Tenant: name, Matchers: matchers}, f.open(from, described)
		if steps, possible := one.plan(sel); possible {
			set := one.tenantSet(name)
			one.match(set, sel, steps, 0)
			all.InPlaceUnion(set)
		}
		one.close()
		s.fail(one.err)
	}
	for n := range all.EachSet() {
		if entries = append(entries, s.entry(int(n))); len(entries) == most {
			break
		}
	}
	return entries, s.err
}
