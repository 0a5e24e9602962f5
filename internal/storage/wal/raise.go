package wal

// Raise durably rewrites the file's header with a later version, so that a release which cannot read that one refuses the
// file. The header lies in one sector, so a power cut leaves the old or the new. After an error the Writer is Broken.
func (w *Writer) Raise(magic Magic, version uint32) error {
	if w.header.version >= version {
		return nil
	}
	if w.broken != nil {
		return w.broken
	}
	header := w.header
	header.version = version
	if _, w.broken = w.file.WriteAt(header.append(nil, magic), 0); w.broken == nil {
		w.broken = w.file.Sync()
	}
	if w.broken == nil {
		w.header = header
	}
	return w.broken
}
