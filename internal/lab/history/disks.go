package history

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
)

func holdsParts(path string) bool {
	return strings.HasSuffix(path, part.Suffix) || strings.HasSuffix(path, pack.Suffix)
}

// spoilParts has a share of a running node's parts fail to open. Each becomes a link to itself,
// which gives an error that is neither EIO nor ENOENT, to any user.
func (b *blow) spoilParts() (err error) {
	share := b.random.Float64()
	var links []string
	for _, path := range filesUnder(b.node.Bucket) {
		if holdsParts(path) && b.random.Float64() < share {
			link := path + ".link"
			err = errors.Join(err, os.Symlink(filepath.Base(path), link), os.Rename(link, path))
			links = append(links, path)
		}
	}
	b.hold()
	err = errors.Join(err, b.scrub())
	for _, path := range links {
		if failure := os.Remove(path); !errors.Is(failure, fs.ErrNotExist) { // the node may have deleted it
			err = errors.Join(err, failure)
		}
	}
	return err
}

// noDescriptors lets a node open no file and take no connection.
func (b *blow) noDescriptors() error {
	pid := dirlock.Holder(b.node.Dir)
	if pid == 0 { // it is still starting
		b.hold(b.node)
		return nil
	}
	var usual unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual); err != nil {
		return err
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: usual.Max}, nil); err != nil {
		return err
	}
	b.hold() // it is not down: its open connections and its log go on working
	return unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil)
}
