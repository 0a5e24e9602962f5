package disk

import (
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// ReserveName is the file that keeps room for a directory. Only its size matters. No count of
// free bytes could do its job, because any other program may take those.
const ReserveName = "reserve"

// Full reports whether err means that a disk has no room.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// SetReserve has dir's reserve take size bytes of the disk.
func SetReserve(dir Dir, size int64) error {
	f, err := dir.Open(ReserveName)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = dir.Create(ReserveName)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	had, err := f.Size()
	if err != nil {
		return err
	}
	local, isLocal := f.(osFile)
	if size <= had {
		if err := f.Truncate(size); err != nil || !isLocal {
			return err
		}
	}
	if isLocal { // all of it, since a copy may have left holes
		err = local.call(func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
	} else {
		_, err = f.WriteAt(make([]byte, size-had), had)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), dir.Sync()) // or a power cut could give the room away
}

// ReserveRoom returns how much room dir's reserve keeps, given its size. That is less if a copy has left it sparse.
func ReserveRoom(dir Dir, size int64) int64 {
	const blockBytes = 512
	var stat unix.Stat_t
	if local, ok := dir.(osDir); ok && unix.Stat(local.path(ReserveName), &stat) == nil {
		return min(size, stat.Blocks*blockBytes)
	}
	return size
}

// ReserveSize returns the size of dir's reserve, or 0 if that cannot be told.
func ReserveSize(dir Dir) int64 {
	f, err := dir.Open(ReserveName)
	if err != nil {
		return 0
	}
	defer f.Close()
	size, _ := f.Size()
	return size
}

// HalveReserve gives half of dir's reserve back to the disk, unless less than keep would be left, and reports whether
// it did. Whoever filled the disk may take that room too, so it is not all given at once.
func HalveReserve(dir Dir, keep int64) bool {
	f, err := dir.Open(ReserveName)
	if err != nil {
		return false
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size == 0 || size/2 < keep {
		return false
	}
	// Freed blocks can be used again only once the journal has recorded that.
	return errors.Join(f.Truncate(size/2), f.Sync()) == nil
}
