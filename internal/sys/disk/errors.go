package disk

import (
	"errors"
	"slices"
	"syscall"
)

// shortages are the errors that tell of the call, the process or the machine, and nothing of the file.
var shortages = []syscall.Errno{
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EINTR,
	syscall.ENOSPC, syscall.EDQUOT, syscall.EINVAL, syscall.EOPNOTSUPP,
}

// Unreadable reports whether err is the file system's refusal to read a file that exists. File systems differ
// in what they call that, so any error of the kernel counts unless it is a shortage. It may still pass.
func Unreadable(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errno != syscall.ENOENT && !slices.Contains(shortages, errno)
}

// BadInode reports whether ext4 or XFS has found its own record of a file to be corrupt. That does not pass.
func BadInode(err error) bool {
	return errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}
