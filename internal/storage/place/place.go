// Package place keeps the backups of one cluster in a bucket. docs/formats/backup.md gives the names and bytes.
//
// Rows lie in immutable parts that backups share, and each backup has a manifest that lists all that it needs.
// Only the backups of one history share files (history.go).
// Nothing is locked. Backups only add files, and an expiry first raises a floor, which a backup
// looks at after it has written its manifest. So at least one of the two sees the other (draft.go, expire.go).
package place

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// filesAtOnce is how many files are read or deleted side by side, since each may be a round trip to S3.
const filesAtOnce = 16

// writeAttempts is how often a file is written while expiries clear it away.
const writeAttempts = 3

// Place is where backups are kept.
type Place struct {
	Runtime sched.Runtime
	Bucket  bucket.Bucket
}

// listing is the names in a place at about one moment, or those of one history.
type listing struct {
	sizes map[string]int64
	// unknown says why some files could not be looked up, or be had from an archive.
	unknown map[string]error
	// cold has the files of rows that may be in an archive.
	cold []string
	// names, clusters and backups are sorted.
	names, clusters []string
	// backups are those that have not expired, finished or not.
	backups []ID
	// headless is the newest finished backup, if its manifest is gone. The one before it must not pass for the newest.
	headless ID
	// histories are all of the place's, sorted. floors has for each the backup before which all of it has expired.
	histories []History
	floors    map[History]ID
	// floor is that of the one history, or else the highest.
	floor ID
}

func (p Place) list(ctx context.Context) (*listing, error) {
	entries, err := p.Bucket.List(ctx)
	if slices.ContainsFunc(entries, func(e disk.Entry) bool { return e.Err != nil }) {
		entries, err = p.Bucket.List(ctx)
	}
	if err != nil {
		return nil, err
	}
	l := &listing{sizes: make(map[string]int64, len(entries)), unknown: map[string]error{}, floors: map[History]ID{}}
	var lastDone, lastWriter ID
	for _, e := range entries {
		l.names, l.sizes[e.Name] = append(l.names, e.Name), e.Size
		if e.Err != nil {
			l.unknown[e.Name] = e.Err
		}
		if writer, _, isRows := parseRowsName(e.Name); isRows {
			if lastWriter = max(lastWriter, writer); e.Cold {
				l.cold = append(l.cold, e.Name)
			}
		}
		if cluster, ok := strings.CutSuffix(e.Name, clusterSuffix); ok {
			l.clusters = append(l.clusters, cluster)
		}
		if id, ok := idIn(e.Name, floorSuffix); ok {
			l.floor, l.floors[id.History()] = max(l.floor, id), max(l.floors[id.History()], id)
		}
		if writer, ok := writerOf(e.Name); ok && !slices.Contains(l.histories, writer.History()) {
			l.histories = append(l.histories, writer.History())
		}
		for _, suffix := range []string{manifestSuffix, begunSuffix} {
			if id, ok := idIn(e.Name, suffix); ok {
				l.backups = append(l.backups, id)
			}
		}
		if id, ok := idIn(e.Name, doneSuffix); ok {
			lastDone = id
		}
	}
	// Release 0.7.0 and earlier did not say that a backup was done. One that has files, and is no longer begun, was.
	if lastDone == "" && !l.has(string(lastWriter)+begunSuffix) {
		lastDone = lastWriter
	}
	if lastDone != "" && !slices.ContainsFunc(l.backups, func(id ID) bool { return id >= lastDone && l.finished(id) }) {
		l.headless, l.backups = lastDone, append(l.backups, lastDone)
		slices.Sort(l.backups)
	}
	l.backups = slices.DeleteFunc(slices.Compact(l.backups), func(id ID) bool { return id < l.floors[id.History()] })
	slices.Sort(l.histories)
	return l, nil
}

func (l *listing) has(name string) bool {
	_, ok := l.sizes[name]
	return ok
}

// finished goes by a file that is added, since a copy of the place may miss a deletion. Release 0.7.0 and earlier added none.
func (l *listing) finished(id ID) bool {
	return id == l.headless || l.has(string(id)+manifestSuffix) && (l.has(string(id)+doneSuffix) || !l.has(string(id)+begunSuffix))
}

// fault says what a listing shows to be wrong with a file, if anything.
func (l *listing) fault(f File) string {
	switch {
	case !l.has(f.Name):
		return f.Name + " is missing"
	case l.unknown[f.Name] != nil:
		return unreadable(f.Name, l.unknown[f.Name]).Error()
	case l.sizes[f.Name] != f.Size:
		return fmt.Sprintf("%s has %d bytes, not %d", f.Name, l.sizes[f.Name], f.Size)
	case l.has(f.Name + damagedSuffix):
		return f.Name + " is damaged"
	}
	return ""
}

// despiteExpiry writes a file, and again if it vanished unfinished: an expiry that saw no backup under way clears such files.
func despiteExpiry(write func() error) (err error) {
	for range writeAttempts {
		if err = write(); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func (p Place) put(ctx context.Context, name string, content []byte) error {
	return despiteExpiry(func() error { return p.putOnce(ctx, name, content) })
}

func (p Place) putOnce(ctx context.Context, name string, content []byte) error {
	upload, err := p.Bucket.Create(ctx, name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	if _, err := upload.Write(content); err != nil {
		return err
	}
	return upload.Commit()
}

// maxUnanswered is how many reads in a row may fail before the rest are not tried, since each may wait for its timeout.
const maxUnanswered = 256

var errNotTried = errors.New("too many others of its storage class have failed")

// findArchived reads a byte of each file that may be in an archive, and notes in the listing those that cannot be had.
// A listing looks the same for an object that has been brought back, or that a tiering class has yet to move.
func (p Place) findArchived(ctx context.Context, l *listing) error {
	refusals := make([]error, len(l.cold))
	var unanswered atomic.Int64
	var failure sched.FirstError
	err := failure.Each(p.Runtime, len(l.cold), filesAtOnce, func(i int) error {
		if unanswered.Load() > maxUnanswered {
			refusals[i] = errNotTried
		} else if refusals[i] = p.get(ctx, l.cold[i], make([]byte, 1)); refusals[i] == nil || disk.Unreadable(refusals[i]) {
			unanswered.Store(0)
		} else {
			unanswered.Add(1)
		}
		return ctx.Err()
	})
	for i, refusal := range refusals {
		if refusal != nil {
			l.unknown[l.cold[i]] = refusal
		}
	}
	return err
}
