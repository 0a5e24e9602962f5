package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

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

func (d osDir) path(name string) string { return filepath.Join(string(d), name) }

func (d osDir) open(name string, flag int) (File, error) {
	f, err := os.OpenFile(d.path(name), flag, 0o640)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (d osDir) Create(name string) (File, error) {
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}
func (d osDir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }
func (d osDir) Remove(name string) error     { return os.Remove(d.path(name)) }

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

// namesPerTask is how many files one goroutine of List looks up. A start lists
// the whole bucket, and a size costs a system call.
const namesPerTask = 2048

func (d osDir) List() ([]Entry, error) {
	dir, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	entries, fd := make([]Entry, len(names)), int(dir.Fd())
	lookUp := func(first int) error {
		for i := first; i < min(first+namesPerTask, len(names)); i++ {
			var st unix.Stat_t
			switch err := unix.Fstatat(fd, names[i], &st, unix.AT_SYMLINK_NOFOLLOW); {
			case errors.Is(err, unix.EINTR):
				i--
			case errors.Is(err, fs.ErrNotExist): // removed since it was listed
			case Unreadable(err) && !errors.Is(err, fs.ErrPermission): // permission is the directory's
				entries[i] = Entry{Name: names[i], Err: &fs.PathError{Op: "stat", Path: d.path(names[i]), Err: err}}
			case err != nil:
				return &fs.PathError{Op: "stat", Path: d.path(names[i]), Err: err}
			case st.Mode&unix.S_IFMT == unix.S_IFREG:
				entries[i] = Entry{Name: names[i], Size: st.Size}
			}
		}
		return nil
	}
	tasks := (len(names) + namesPerTask - 1) / namesPerTask
	err = sched.Each(sched.Real, tasks, runtime.GOMAXPROCS(0), func(i int) error { return lookUp(i * namesPerTask) })
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Name == "" }), err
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
	info, err := f.Stat()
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
