package blocks

import (
	"encoding/gob"
	"io"
	"os"
)

// spool keeps requests in a temporary file, so that the export that they come from need not wait for a tenant's rate. The zero value is empty.
type spool struct {
	file    *os.File
	encoder *gob.Encoder
	count   int
}

func (s *spool) add(req request) error {
	if s.file == nil {
		file, err := os.CreateTemp("", "stemma-rows-")
		if err != nil {
			return err
		}
		s.file, s.encoder = file, gob.NewEncoder(file)
		if err := os.Remove(file.Name()); err != nil { // so that a killed import leaves nothing
			return err
		}
	}
	s.count++
	return s.encoder.Encode(req)
}

func (s *spool) each(visit func(request) error) error {
	if s.count == 0 {
		return nil
	}
	if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	decoder := gob.NewDecoder(s.file)
	for range s.count {
		var req request
		if err := decoder.Decode(&req); err != nil {
			return err
		}
		if err := visit(req); err != nil {
			return err
		}
	}
	return nil
}

// close leaves it empty.
func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // its contents are given up
	}
	*s = spool{}
}
