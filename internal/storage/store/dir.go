package store

import "github.com/corvane-telemetry/stemma/internal/sys/disk"

// Dir returns the directory of the log and the index, in which other parts of a node keep small files too.
func (s *Store) Dir() disk.Dir { return s.cfg.Dir }
