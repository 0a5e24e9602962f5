package disk

import (
	"path"
	"strconv"
	"strings"
)

// A file whose inode is corrupt can be neither replaced nor removed until the file system has been
// repaired. One that must be rewritten goes on under a spare name: NAME.1, then NAME.2, and so on.

// SpareName returns the nth spare name of a file, or for 0 its own.
func SpareName(name string, n int) string {
	if n == 0 {
		return name
	}
	return name + "." + strconv.Itoa(n)
}

// LastSpare returns the number of the last spare name of a file that is in a listing, or 0.
func LastSpare(entries []Entry, name string) (last int) {
	for _, e := range entries {
		if n, err := strconv.Atoi(strings.TrimPrefix(e.Name, name+".")); err == nil && n > last && e.Name == SpareName(name, n) {
			last = n
		}
	}
	return last
}

// HasBadInode reports whether opening a file gives a BadInode.
func HasBadInode(dir Dir, name string) bool {
	file, err := dir.Open(name)
	if err == nil {
		_ = file.Close() // never used
	}
	return BadInode(err)
}

// CreateTemp creates a file that is soon renamed or removed, and returns its name. If a crash has left one called
// name whose inode is corrupt, that is a spare name with the same extension.
func CreateTemp(dir Dir, name string) (file File, temp string, err error) {
	const attempts = 16
	extension := path.Ext(name)
	for n := range attempts {
		temp = SpareName(strings.TrimSuffix(name, extension), n) + extension
		if file, err = dir.Create(temp); !BadInode(err) {
			break
		}
	}
	return file, temp, err
}
