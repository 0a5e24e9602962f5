package index

import (
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

// The format's version in the file's header is the node's record of the cluster version.
// It keeps a release that does not support that out of the whole directory.

func formatAt(v compat.Version) uint32 {
	switch {
	case v >= compat.V8:
		return wal.IndexFormatV8
	case v == compat.V7:
		return wal.IndexFormatV7
	}
	return wal.IndexFormatUnheard
}

func versionOf(format uint32) compat.Version {
	switch format {
	case wal.IndexFormatV8:
		return compat.V8
	case wal.IndexFormatV7:
		return compat.V7
	}
	return compat.Unheard
}

// Raise has the file say that the cluster is at version v, before any edit of a later Commit is in it.
func (f *File) Raise(v compat.Version) { f.format = max(f.format, formatAt(v)) }
