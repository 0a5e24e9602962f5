package disk

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// withFiles runs a test on virtual time, in a directory with the empty files a, b and c. Calls that wait for wake hang until that is closed.
func withFiles(t *testing.T, test func(t *testing.T, dir Dir, wake chan struct{})) {
	path := t.TempDir()
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	}
	defer func() { statAt, unlink, readNames = unix.Fstatat, os.Remove, (*os.File).Readdirnames }()
	synctest.Test(t, func(t *testing.T) { test(t, osDir(path), make(chan struct{})) })
}

func TestAListingGoesAroundALookUpThatHangs(t *testing.T) {
	withFiles(t, func(t *testing.T, dir Dir, wake chan struct{}) {
		var hung atomic.Int64
		statAt = func(fd int, name string, st *unix.Stat_t, flags int) error {
			if name == "b" {
				hung.Add(1)
				<-wake
			}
			return unix.Fstatat(fd, name, st, flags)
		}
		began := time.Now()
		for range 3 {
			entries, err := dir.List()
			require.NoError(t, err)
			require.Len(t, entries, 3)
			require.Equal(t, []Entry{{Name: "a"}, {Name: "c"}}, []Entry{entries[0], entries[2]})
			require.True(t, Unreadable(entries[1].Err), entries[1].Err)
		}
		require.Equal(t, 2*Patience, time.Since(began))
		require.EqualValues(t, 2, hung.Load(), "each keeps a thread")

		close(wake)
		synctest.Wait()
		entries, err := dir.List()
		require.NoError(t, err)
		require.Equal(t, []Entry{{Name: "a"}, {Name: "b"}, {Name: "c"}}, entries)
	})
}

func TestAListingThatHangsFailsAndASlowOneDoesNot(t *testing.T) {
	withFiles(t, func(t *testing.T, dir Dir, wake chan struct{}) {
		var calls atomic.Int64
		readNames = func(dir *os.File, _ int) ([]string, error) {
			if calls.Add(1) == 2 {
				<-wake
			} else {
				time.Sleep(Patience / 2)
			}
			return dir.Readdirnames(1)
		}
		for range 3 {
			entries, err := dir.List()
			require.Empty(t, entries, "some of the names would pass for all")
			require.True(t, Hung(err) && !Unreadable(err), err)
		}
		require.EqualValues(t, 2, calls.Load(), "each keeps a thread")

		close(wake)
		synctest.Wait()
		entries, err := dir.List()
		require.NoError(t, err)
		require.Len(t, entries, 3)
	})
}

func TestARemovalThatHangsIsLeftBehindAndTakesNoLaterFile(t *testing.T) {
	withFiles(t, func(t *testing.T, dir Dir, wake chan struct{}) {
		unlink = func(path string) error {
			if filepath.Base(path) == "b" {
				<-wake
			}
			return os.Remove(path)
		}
		require.True(t, Hung(dir.Remove("b")))
		require.NoError(t, dir.Remove("a"))
		_, opening := dir.Open("b")
		_, creating := dir.Create("b")
		for _, err := range []error{opening, creating, dir.Rename("c", "b"), dir.Remove("b")} {
			require.True(t, Hung(err), err)
		}

		close(wake)
		synctest.Wait()
		require.NoError(t, dir.Rename("c", "b"))
	})
}

func TestBackgroundWorkGivesUpAFileWhoseWriteHangs(t *testing.T) {
	for name, hang := range map[string]func(wait func() error){
		"a sync":       func(wait func() error) { fdatasync = func(int) error { return wait() } },
		"a write-back": func(wait func() error) { syncFileRange = func(int, int64, int64, int) error { return wait() } },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() { fdatasync, syncFileRange = unix.Fdatasync, unix.SyncFileRange }()
			withFiles(t, func(t *testing.T, dir Dir, wake chan struct{}) {
				defer close(wake)
				var hangs atomic.Bool
				hang(func() error {
					if hangs.Load() {
						<-wake
					}
					return nil
				})
				ctx := pace.New(pace.Config{Runtime: sched.Real}).For(t.Context(), pace.Flush)
				write := func(name string) error {
					hangs.Store(name == "hung")
					file, err := dir.Create(name)
					require.NoError(t, err)
					file = Bulk(ctx, file)
					if _, err = file.WriteAt(make([]byte, 1<<20), 0); err == nil {
						err = file.Sync()
					}
					return errors.Join(err, file.Close())
				}
				began := time.Now()
				require.True(t, Hung(write("hung")))
				require.NoError(t, write("healthy"))
				require.Less(t, time.Since(began), 2*Patience)
			})
		})
	}
}
