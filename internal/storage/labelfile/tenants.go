package labelfile

import "io"

// HasTenant reports whether a section lists a series of the tenant.
func (f *File) HasTenant(from io.ReaderAt, described Section, tenant string) (bool, error) {
	s := f.open(from, described)
	found := s.appendTerm(nil, appendAllTerm(nil, tenant))
	return len(found) > 0, s.err
}
