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

// Selected returns up to most entries, in order, of the tenant's series in a section that any of some deletions selects.
func (f *File) Selected(from io.ReaderAt, described Section, name string, scopes tenant.Scopes, most int) (entries []Entry, _ error) {
	if len(scopes) == 0 {
		return nil, nil
	}
	s := f.open(from, described)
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
	for _, scope := range scopes {
		for _, matchers := range scope.Matchers(valuesOf) {
			sel, one := Selector{Tenant: name, Matchers: matchers}, f.open(from, described)
			if steps, possible := one.plan(sel); possible {
				set := one.tenantSet(name)
				one.match(set, sel, steps, 0)
				all.InPlaceUnion(set)
			}
			one.close()
			s.fail(one.err)
		}
	}
	for n := range all.EachSet() {
		if entries = append(entries, s.entry(int(n))); len(entries) == most {
			break
		}
	}
	return entries, s.err
}
