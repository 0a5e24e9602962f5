package bucket

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"hash"
	"io"
	"io/fs"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// maxSpoolMemoryBytes is the most of one upload that stays in memory. A larger
// one goes to a file. Slices from repair are smaller, so they touch no disk.
const maxSpoolMemoryBytes = 17 << 20

// spool gathers the bytes of one upload.
type spool struct {
	dir  disk.Dir
	left *leftovers
	name string

	memory []byte    // the bytes, until there is a file
	file   disk.File // never synced: a crash abandons the upload
	size   int64
	sum    hash.Hash
	err    error // set by a failed write, and by close
}

func (s *spool) Write(p []byte) (int, error) {
	if s.err == nil {
		s.err = s.store(p)
	}
	if s.err != nil {
		return 0, s.err
	}
	s.size += int64(len(p))
	return s.sum.Write(p)
}

func (s *spool) store(p []byte) (err error) {
	if s.file == nil {
		if len(s.memory)+len(p) <= maxSpoolMemoryBytes {
			s.memory = append(s.memory, p...)
			return nil
		}
		if s.file, err = s.dir.Create(s.name); err != nil {
			return err
		}
		if _, err = s.file.WriteAt(s.memory, 0); err != nil {
			return err
		}
		s.memory = nil
	}
	_, err = s.file.WriteAt(p, s.size)
	return err
}

func newSpool(dir disk.Dir, left *leftovers, name string) spool {
	return spool{dir: dir, left: left, name: name, sum: md5.New()}
}

func (s *spool) md5Base64() string { return base64.StdEncoding.EncodeToString(s.sum.Sum(nil)) }

func (s *spool) reader() (*io.SectionReader, error) {
	if s.file != nil {
		return io.NewSectionReader(s.file, 0, s.size), s.err
	}
	return io.NewSectionReader(bytes.NewReader(s.memory), 0, s.size), s.err
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
		s.left.remove(s.dir, s.name)
	}
	s.memory, s.file, s.err = nil, nil, fs.ErrClosed
}
