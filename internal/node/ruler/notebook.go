package ruler

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/alertnote"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// fileEvery is how often a node saves its notes if they have changed, or less often to keep to fileBytesPerSecond.
	fileEvery, fileBytesPerSecond = 2 * time.Second, 1 << 20
	// noteBytes is the memory of a note, beside its alerts.
	noteBytes = 128
)

// notebook has the latest note that a node has made or been given on each rule.
type notebook struct {
	memory *holdings

	mu      sync.Mutex
	byRule  map[uint64]alertnote.Note
	unsaved bool
}

// isCurrent reports whether a note is neither too old, nor from before the time was set back.
func isCurrent(n alertnote.Note, now int64) bool {
	return now <= n.Until && n.Slot <= now+time.Minute.Milliseconds()
}

func bytesOfNote(n alertnote.Note) int64 { return noteBytes + int64(len(n.Alerts)) }

// add keeps the notes that are news, as far as their tenant has memory.
func (b *notebook) add(notes []alertnote.Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range notes {
		var held int64
		old, found := b.byRule[n.Rule]
		if found {
			held = bytesOfNote(old)
		}
		if n.Slot >= old.Slot && (!found || old.Tenant == n.Tenant) && b.memory.change(n.Tenant, &held, bytesOfNote(n)) == nil {
			b.byRule[n.Rule], b.unsaved = n, true
		}
	}
}

// get returns the zero note if it has none.
func (b *notebook) get(tenant string, rule uint64) alertnote.Note {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := b.byRule[rule]; n.Tenant == tenant {
		return n
	}
	return alertnote.Note{}
}

func (b *notebook) all() []alertnote.Note {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Values(b.byRule))
}

// drop removes a note, unless a later one has replaced it.
func (b *notebook) drop(n alertnote.Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held := b.byRule[n.Rule]; held.Slot == n.Slot {
		b.memory.release(held.Tenant, new(bytesOfNote(held)))
		delete(b.byRule, n.Rule)
		b.unsaved = true
	}
}

func (b *notebook) swapUnsaved(to bool) (was bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was, b.unsaved = b.unsaved, to
	return was
}

func (r *Ruler) loadNotes() {
	notes, err := alertnote.Load(disk.Impatient(r.Dir, r.rt), r.rt)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err != nil {
		r.Log.Warn("could not read the notes on alerts; other nodes' notes and the alerts' rows take their place", "error", err)
	}
	r.notes.add(notes)
	r.notes.swapUnsaved(true) // so that nothing stays in the file that is not in memory
}

// keepNotes drops the notes that are old, deleted or purged, and saves the rest, until ctx has ended.
func (r *Ruler) keepNotes(ctx context.Context) {
	var failure error
	for wait, running := fileEvery, true; running; {
		running, wait = sched.Sleep(ctx, r.rt, wait), fileEvery
		now, doubt := r.View.Clock.Now()
		deleted := r.deletedVersions()
		for _, n := range r.notes.all() {
			if deleted[tenantVersion{n.Tenant, groups.Version(n.Version)}] || (doubt == nil && !isCurrent(n, now.UnixMilli())) || n.Slot < r.View.Tenant(n.Tenant).KeptFrom() {
				r.notes.drop(n)
			}
		}
		if !r.View.Active() || r.Store.RefusesCommits() || !r.notes.swapUnsaved(false) {
			continue
		}
		notes, bytes := r.notes.all(), int64(0)
		slices.SortFunc(notes, func(a, b alertnote.Note) int { return cmp.Compare(a.Rule, b.Rule) })
		for _, n := range notes {
			bytes += bytesOfNote(n)
		}
		err := alertnote.Save(r.Dir, r.rt, notes)
		if err != nil {
			if r.notes.swapUnsaved(true); failure == nil {
				r.Log.Warn("could not save the notes on alerts, and will go on trying", "error", err)
			}
		}
		failure, wait = err, max(wait, time.Duration(bytes/fileBytesPerSecond)*time.Second)
	}
}
