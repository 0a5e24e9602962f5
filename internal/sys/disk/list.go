package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// namesPerTask is how many files one goroutine of List looks up. A start lists
// the whole bucket, and a size costs a system call.
const namesPerTask = 512

// namesPerStep is how many are read from the directory within one time limit.
const namesPerStep = 4096

func (d osDir) List() ([]Entry, error) {
	dir, names, err := d.names()
	if err != nil {
		return nil, err
	}
	defer dir.Close() // the descriptor outlives a look-up that was left behind
	slices.Sort(names)
	batches := slices.Collect(slices.Chunk(names, namesPerTask))
	found := make([][]Entry, len(batches))
	err = sched.Each(sched.Real, len(batches), sched.Processors(), func(i int) (err error) {
		found[i], err = d.lookUpAll(dir, batches[i])
		return err
	})
	return slices.Concat(found...), err
}

// names opens the directory and reads it. Each step has a time limit of its own, so a large one may take as long as it needs.
func (d osDir) names() (*os.File, []string, error) {
	var dir *os.File
	var names []string
	var failure error
	step := func() {
		if dir == nil {
			if dir, failure = os.Open(string(d)); failure != nil {
				return
			}
		}
		var more []string
		more, failure = readNames(dir, namesPerStep)
		names = append(names, more...)
	}
	closeDir := func() { _ = dir.Close() } // it was only read, and may be nil
	for {
		switch err := osCalls.await("list", string(d), step, closeDir); {
		case err != nil: // closing it now would free the buffer that the call still has
			return nil, nil, &fs.PathError{Op: "list", Path: string(d), Err: errListHung}
		case errors.Is(failure, io.EOF):
			return dir, names, nil
		case failure != nil:
			closeDir()
			return nil, nil, failure
		}
	}
}

// lookUpAll goes around a file whose look-up hangs. It waits for all at once, and only if that fails for each in turn.
func (d osDir) lookUpAll(dir *os.File, names []string) (entries []Entry, err error) {
	if len(names) > 1 && !slices.ContainsFunc(names, d.isBusy) {
		if entries, err = d.lookUp(dir, d.path(names[0])+" and others", names); !Hung(err) {
			return entries, err
		}
	}
	for i, name := range names {
		switch found, err := d.lookUp(dir, d.path(name), names[i:i+1]); {
		case errors.Is(err, errHung):
			entries = append(entries, Entry{Name: name, Err: err})
		case err != nil:
			return nil, err
		default:
			entries = append(entries, found...)
		}
	}
	return entries, nil
}

func (d osDir) isBusy(name string) bool {
	return osCalls.anyHung() && osCalls.busy("stat", d.path(name)) != nil
}

// lookUp returns those of the names that are regular files, unless that takes too long.
func (d osDir) lookUp(dir *os.File, what string, names []string) ([]Entry, error) {
	entries := make([]Entry, 0, len(names))
	err := osCalls.call("stat", what, func() error {
		return osFile{dir}.call(func(fd int) error {
			for i := 0; i < len(names); i++ {
				var st unix.Stat_t
				switch err := statAt(fd, names[i], &st, unix.AT_SYMLINK_NOFOLLOW); {
				case errors.Is(err, unix.EINTR):
					i--
				case errors.Is(err, fs.ErrNotExist): // removed since it was listed
				case Unreadable(err) && !errors.Is(err, fs.ErrPermission): // permission is the directory's
					entries = append(entries, Entry{Name: names[i], Err: &fs.PathError{Op: "stat", Path: d.path(names[i]), Err: err}})
				case err != nil:
					return &fs.PathError{Op: "stat", Path: d.path(names[i]), Err: err}
				case st.Mode&unix.S_IFMT == unix.S_IFREG:
					entries = append(entries, Entry{Name: names[i], Size: st.Size})
				}
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}
