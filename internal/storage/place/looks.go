package place

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A holder may have erased blocks and not know of their purge. So a file is unchecked until a look at the members, begun after
// its blocks were read, has named the purges. An unchecked file is kept for its rows, but nothing relies on its claim:
// a later backup copies those writes again, and a restore fills no hole with it.

// Look numbers one backup's looks, from 1.
type Look uint32

// noLook is awaited by a copy of another backup's unchecked file. The site may have been put back since that was read.
const noLook Look = math.MaxUint32

// Unchecked reports whether a purge that the place does not name may have erased the file.
func (f File) Unchecked() bool { return f.Awaits != 0 }

// CopyAwaits returns the Awaits of a slice that is taken from the file.
func (f File) CopyAwaits() Look {
	if f.Unchecked() {
		return noLook
	}
	return 0
}

// Checked returns a copy of files without the unchecked ones.
func Checked(files []File) []File { return slices.DeleteFunc(slices.Clone(files), File.Unchecked) }

// NextLook returns the first look that can check blocks which have been read by now.
func (d *Draft) NextLook() Look {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.awaited = d.begun + 1
	return d.awaited
}

// AwaitsLook reports whether blocks have been read that no look has checked.
func (d *Draft) AwaitsLook() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.awaited > d.recorded
}

// BeginLook is called before the members are asked. If they name all purges, the caller passes those to end.
// Looks must not overlap each other.
func (d *Draft) BeginLook() (end func(context.Context, []Cut)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.begun++
	n := d.begun
	return func(ctx context.Context, purges []Cut) { d.endLook(ctx, n, purges) }
}

func (d *Draft) endLook(ctx context.Context, n Look, purges []Cut) {
	d.mu.Lock()
	d.purges.add(purges)
	for i, f := range d.manifest.Files {
		if d.wrote(f) && f.Awaits <= n {
			d.manifest.Files[i].Awaits = 0
		}
	}
	record := Manifest{ID: d.manifest.ID, Cluster: d.manifest.Cluster, Purges: d.purges.list()}
	previous, needed := d.recorded, d.awaited > d.recorded
	d.mu.Unlock()

	// The record serves only if the manifest is never written, or is lost. Without it, the files are copied again.
	if encoded, err := record.encode(); !needed || err != nil || d.place.put(ctx, lookName(record.ID, n), encoded) != nil {
		return
	}
	d.mu.Lock()
	d.recorded = n
	d.mu.Unlock()
	if previous > 0 {
		_ = d.place.Bucket.Delete(ctx, lookName(record.ID, previous)) // otherwise an expiry does
	}
}

func (d *Draft) wrote(f File) bool {
	writer, _ := writerOf(f.Name)
	return writer == d.manifest.ID
}

// check clears the Awaits of each file that a recorded look has checked, and adds the look's purges to its own.
func (p Place) check(ctx context.Context, l *listing, files []File) {
	waiting := map[ID][]*File{}
	for i, f := range files {
		if f.Unchecked() {
			writer, _ := writerOf(f.Name)
			waiting[writer] = append(waiting[writer], &files[i])
		}
	}
	for _, name := range l.names {
		writer, n, ok := parseLookName(name)
		if !ok || len(waiting[writer]) == 0 {
			continue
		}
		record, err := p.readManifest(ctx, l, name)
		if err != nil || record.ID != writer {
			continue
		}
		for _, f := range waiting[writer] {
			if f.Unchecked() && f.Awaits <= n {
				f.Awaits, f.purges = 0, slices.Concat(f.purges, reaching(record.Purges, f.Day, f.Extent))
			}
		}
	}
}

// spareLooks returns the records of expired backups' looks whose files are all among the names that go.
func (l *listing) spareLooks(going []string) (names []string) {
	left := map[ID]int{}
	count := func(names []string, each int) {
		for _, name := range names {
			if writer, _, isRows := parseRowsName(name); isRows {
				left[writer] += each
			}
		}
	}
	count(l.names, 1)
	count(going, -1)
	for _, name := range l.names {
		if writer, _, ok := parseLookName(name); ok && writer < l.floor && left[writer] == 0 {
			names = append(names, name)
		}
	}
	return names
}

func lookName(writer ID, n Look) string { return fmt.Sprint(writer, "_", n, lookSuffix) }

func parseLookName(name string) (ID, Look, bool) {
	stem, isLook := strings.CutSuffix(name, lookSuffix)
	if !isLook {
		return "", 0, false
	}
	writer, isID := writerOf(stem)
	n, err := strconv.ParseUint(strings.TrimPrefix(stem, string(writer)+"_"), 10, 32)
	return writer, Look(n), isID && err == nil && Look(n) != noLook
}
