package labelfile

import "io"

// HasTenant reports whether a section lists a series of the tenant.
func (f *File) HasTenant(from io.ReaderAt, described Section, tenant string) (bool, error) {
	s := f.open(from, described)
	set := s.newSet()
	s.addTerm(set, appendAllTerm(nil, tenant))
	return set.Any(), s.err
}
