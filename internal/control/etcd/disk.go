package etcd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The subdirectories of a control process's directory.
const (
	// currentDir is the running member's.
	currentDir = "etcd"
	// keptDir is an earlier member's, kept until the running one is whole.
	keptDir = "etcd-earlier"
)

// copyOnDisk is what a stopped member's files hold, with every transaction in its
// log applied, whether or not the member knew it to be committed.
type copyOnDisk struct {
	serial   uint64
	moves    uint64
	identity quorum.ClusterID
	entries  []control.Entry
}

// ReadDir returns the entries in the directory of a control process that is not running.
func ReadDir(dir string) ([]control.Entry, error) {
	held, _, err := readBest(dir)
	if held.entries == nil && err == nil {
		err = fmt.Errorf("%s holds no control data", dir)
	}
	return held.entries, err
}

// readBest returns the more advanced of the two copies, and its name. Its error is about one that was left out.
func readBest(dir string) (*copyOnDisk, string, error) {
	current, currentErr := readCopy(filepath.Join(dir, currentDir))
	kept, keptErr := readCopy(filepath.Join(dir, keptDir))
	if current.serial > kept.serial {
		return current, currentDir, keptErr
	}
	return kept, keptDir, errors.Join(currentErr, keptErr)
}

// keepBest moves the more advanced copy to keptDir, and returns it. A damaged copy counts as empty.
func keepBest(dir string, log *slog.Logger) (*copyOnDisk, error) {
	held, name, err := readBest(dir)
	// A copy that counts as empty is soon deleted, so a failure to read is not taken for damage.
	if _, ok := errors.AsType[syscall.Errno](err); ok {
		return nil, fmt.Errorf("cannot read control's data (if its disk has failed, start on an empty directory): %w", err)
	}
	if errors.Is(err, control.ErrLaterVersion) {
		return nil, fmt.Errorf("control's data is left as it is; start the release that wrote it: %w", err)
	}
	if err != nil {
		log.Error("ignoring a damaged copy of control's data", "err", err)
	}
	if name == keptDir {
		return held, nil
	}
	parent, err := disk.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	if err := os.RemoveAll(filepath.Join(dir, keptDir)); err != nil {
		return nil, err
	}
	return held, errors.Join(parent.Rename(currentDir, keptDir), parent.Sync())
}

// dropKept removes the earlier copy, once the name of the running member's directory is durable.
func dropKept(dir string, log *slog.Logger) {
	for _, path := range []string{filepath.Join(dir, currentDir), dir} {
		d, err := disk.OpenDir(path)
		if err == nil {
			err = d.Sync()
		}
		if err != nil {
			log.Warn("keeping the earlier copy of control's data", "err", err)
			return
		}
	}
	if err := os.RemoveAll(filepath.Join(dir, keptDir)); err != nil {
		log.Warn("could not remove the earlier copy of control's data", "err", err)
	}
}

// readCopy never returns a nil copy: one that is missing, unseeded or damaged is empty.
func readCopy(dir string) (held *copyOnDisk, err error) {
	held = &copyOnDisk{}
	if _, err := os.Stat(datadir.ToWALDir(dir)); errors.Is(err, fs.ErrNotExist) {
		return held, nil
	}
	// bbolt maps its file and trusts what it finds there.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		} else if errors.Is(err, fs.ErrNotExist) {
			err = errors.New(err.Error()) // a missing file is damage, so it carries no errno
		}
		if err != nil {
			held, err = &copyOnDisk{}, fmt.Errorf("%s: %w", dir, err)
		}
	}()
	// A snapshot that was received but not yet installed is newer than the database.
	databases, _ := filepath.Glob(filepath.Join(datadir.ToSnapDir(dir), "*.snap.db"))
	for _, database := range append(databases, datadir.ToBackendFileName(dir)) {
		kv := control.NewMemoryKV()
		if err := errors.Join(readDatabase(database, kv), replayLog(datadir.ToWALDir(dir), kv)); err != nil {
			return nil, err
		}
		entries := recordsIn(kv)
		serial, err := control.Serial(entries)
		if err != nil {
			return nil, err
		}
		if serial > held.serial {
			held = &copyOnDisk{serial, control.Moves(entries), control.ClusterOf(entries), entries}
		}
	}
	return held, nil
}

// replayLog applies the log's transactions. Those that the database already has fail their guards.
func replayLog(dir string, kv *control.MemoryKV) error {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return err
	}
	if len(snapshots) == 0 {
		return errors.New("the log has no starting point")
	}
	log, err := wal.OpenForRead(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return err
	}
	defer log.Close()
	_, _, records, err := log.ReadAll()
	if err != nil {
		return err
	}
	for _, record := range records {
		var request pb.InternalRaftRequest
		if record.GetType() != raftpb.EntryNormal || proto.Unmarshal(record.Data, &request) != nil || request.Txn == nil {
			continue
		}
		guard, entries := decodeTxn(request.Txn)
		_ = kv.Commit(context.Background(), guard, entries)
	}
	return nil
}

// barFile has the name that 0.2.0 and 0.3.0 gave to keptDir. They take records of a later version for damage, and
// delete them, but stop without a change if they cannot open that directory.
const barFile = "etcd-kept"

const barText = "A later release than 0.3.0 has used this directory. This file keeps earlier ones from deleting its records.\n"

// barEarlierReleases takes over the copy that an earlier release had kept, if any, and puts barFile in its place.
func barEarlierReleases(dir string) error {
	parent, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, barFile)
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return nil
	} else if err == nil {
		if err := parent.Rename(barFile, keptDir); err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(path, []byte(barText), 0o600), parent.Sync())
}

// checkStart is control.CheckStart for this process. A disk that cannot be read counts as empty here, and keepBest reports it.
func (s *Store) checkStart(ctx context.Context) error {
	held, _, _ := readBest(s.cfg.Dir)
	others := slices.DeleteFunc(slices.Clone(s.cfg.Peers), func(addr string) bool { return addr == s.cfg.Addr })
	return control.CheckStart(ctx, wire.Client{Runtime: sched.Real, Endpoint: s.cfg.Endpoint, Addrs: others}, held.entries)
}
