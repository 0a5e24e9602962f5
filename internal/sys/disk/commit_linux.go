package disk

import (
	"io/fs"

	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
)

// Committed is the outcome of Commit. Each step is made only if those before it succeeded.
type Committed struct{ WriteErr, SyncErr, AfterErr error }

// Commit writes data at an offset, syncs the file, and then writes after behind data, without syncing that. Either may be empty.
func Commit(f File, data, after []byte, offset int64) Committed {
	switch f := f.(type) { // a method would also pass over the WriteAt of files that embed these
	case impatientFile:
		return Commit(f.File, data, after, offset)
	case osFile:
		return f.commit(data, after, offset)
	}
	return commitInSteps(f, data, after, offset)
}

func commitInSteps(f File, data, after []byte, offset int64) (c Committed) {
	if len(data) > 0 {
		if _, c.WriteErr = f.WriteAt(data, offset); c.WriteErr != nil {
			return c
		}
	}
	if c.SyncErr = f.Sync(); c.SyncErr == nil && len(after) > 0 {
		_, c.AfterErr = f.WriteAt(after, offset+int64(len(data)))
	}
	return c
}

// commit makes a write that was not whole again in the ordinary way, which finds out why.
func (f osFile) commit(data, after []byte, offset int64) (c Committed) {
	var outcome quiet.Outcome
	var made bool
	if quiet.On() && len(data) > 0 {
		_ = f.call(func(fd int) error {
			outcome, made = quiet.Commit{FD: fd, Offset: offset, Before: data, After: after}.Do()
			return nil
		})
	}
	switch {
	case !made || outcome.Before < len(data):
		return commitInSteps(f, data, after, offset)
	case outcome.SyncErrno != 0:
		c.SyncErr = &fs.PathError{Op: "sync", Path: f.Name(), Err: outcome.SyncErrno}
	case outcome.After < len(after):
		_, c.AfterErr = f.WriteAt(after, offset+int64(len(data)))
	}
	return c
}

// InMemory returns dir, which must be on a tmpfs, with cheaper writes to the files that it creates.
func InMemory(dir Dir) Dir { return memoryDir{dir} }

type memoryDir struct{ Dir }

func (d memoryDir) Create(name string) (File, error) {
	file, err := d.Dir.Create(name)
	if own, ok := file.(osFile); ok {
		return memoryFile{own}, nil
	}
	return file, err
}

type memoryFile struct{ osFile }

func (f memoryFile) WriteAt(p []byte, offset int64) (n int, err error) {
	if quiet.Suits(p) {
		_ = f.call(func(fd int) error {
			n = quiet.WriteMemory(fd, p, offset)
			return nil
		})
		if n == len(p) {
			return n, nil
		}
	}
	return f.osFile.WriteAt(p, offset)
}
