package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// OpenDir returns the operating system's directory at path, creating it durably if needed.
func OpenDir(path string) (Dir, error) {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return osDir(path), err
	}
	parent, err := OpenDir(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(path, 0o750); err != nil {
		return nil, err
	}
	return osDir(path), parent.Sync()
}

type osDir string

// osCalls limits the wait for a look-up or a removal, by path. Until one that was left behind returns, the name
// cannot be opened or given to another file: the removal would then take a file that counts as a copy.
var osCalls = newWaiter(sched.Real)

// Tests replace these calls, since only a failing disk makes them hang.
var (
	statAt        = unix.Fstatat
	readNames     = (*os.File).Readdirnames
	unlink        = os.Remove
	fdatasync     = unix.Fdatasync
	syncFileRange = unix.SyncFileRange
	sendfile      = unix.Sendfile
)

func (d osDir) path(name string) string { return filepath.Join(string(d), name) }

func (d osDir) open(name string, flag int) (File, error) {
	if err := osCalls.busy("open", d.path(name)); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(d.path(name), flag, 0o640)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (d osDir) Create(name string) (File, error) {
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (d osDir) Rename(from, to string) error {
	if err := osCalls.busy("rename", d.path(from), d.path(to)); err != nil {
		return err
	}
	return os.Rename(d.path(from), d.path(to))
}

func (d osDir) Remove(name string) error {
	return osCalls.call("remove", d.path(name), func() error { return unlink(d.path(name)) })
}

func (d osDir) Open(name string) (File, error) {
	file, refusal := d.open(name, os.O_RDWR)
	if !errors.Is(refusal, fs.ErrPermission) && !errors.Is(refusal, unix.EROFS) {
		return file, refusal
	}
	file, err := d.open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file.(osFile), refusal}, nil
}

func (d osDir) Sync() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (d osDir) Space() (free, total int64, err error) {
	var st unix.Statfs_t
	err = unix.Statfs(string(d), &st)
	return int64(st.Bavail) * st.Bsize, int64(st.Blocks-st.Bfree+st.Bavail) * st.Bsize, err
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	var info fs.FileInfo
	err := osCalls.call("stat", f.Name(), func() (err error) {
		info, err = f.Stat()
		return err
	})
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// readOnlyFile answers every change with the reason why it could not be opened for writing.
type readOnlyFile struct {
	osFile
	refusal error
}

func (f readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, f.refusal }
func (f readOnlyFile) Truncate(int64) error               { return f.refusal }

// Together reports whether two directories are known to be on one file system.
func Together(a, b Dir) bool {
	first, ok := deviceOf(a)
	second, alsoOK := deviceOf(b)
	return ok && alsoOK && first == second
}

func deviceOf(dir Dir) (device uint64, ok bool) {
	var stat unix.Stat_t
	local, ok := dir.(osDir)
	if !ok || unix.Stat(string(local), &stat) != nil {
		return 0, false
	}
	return stat.Dev, true
}

// ReplaceFile durably replaces a file of the operating system in one step, so
// that a crash or a reader finds either the old contents or the new.
func ReplaceFile(path string, data []byte, mode fs.FileMode) error {
	dir, err := OpenDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), path), dir.Sync())
}
