package index

import (
	"errors"
	"io/fs"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// replacing is the directory as one who replaces the index sees it.
type replacing struct {
	disk.Dir
	file *File
}

// Rename puts a new index in the place of the old. An unread one is moved aside at the last moment, so that
// the directory is hardly ever without one. One whose inode is corrupt cannot be moved or replaced, so the new one takes the next name.
func (d replacing) Rename(from, _ string) error {
	f := d.file
	if f.unread {
		if err := d.Dir.Rename(f.name(), UnreadName); err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
			return err
		}
		f.unread = false
	}
	err := d.Dir.Rename(from, f.name())
	if disk.BadInode(err) && disk.HasBadInode(d.Dir, f.name()) {
		f.spare++
		err = d.Dir.Rename(from, f.name())
	}
	return err
}

func (f *File) name() string { return disk.SpareName(FileName, f.spare) }
