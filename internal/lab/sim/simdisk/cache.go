package simdisk

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// sectorBytes is the unit in which unsynced bytes reach the platter out of order.
const sectorBytes = 512

// A backlog is the changes that are not durable yet, oldest first. Positions
// count from the first change ever, so a sync covers only what came before it began.
type backlog[T any] struct {
	first   int
	changes []T
}

func (b *backlog[T]) add(change T) { b.changes = append(b.changes, change) }
func (b *backlog[T]) end() int     { return b.first + len(b.changes) }

// settle removes and returns the changes before position end.
func (b *backlog[T]) settle(end int) []T {
	n := max(end-b.first, 0)
	settled := b.changes[:n]
	b.first, b.changes = b.first+n, b.changes[n:]
	return settled
}

// An inode is a file. Unless a sync has failed, cached is synced with dirty applied.
type inode struct {
	cached, synced []byte
	dirty          backlog[edit]
	// spoiled, if set, says how the inode itself is corrupt. Images of the disk share it, and so are mended together.
	spoiled *error
	// in is the directory that names it, if any.
	in *directory
}

func (f *inode) setCached(data []byte) {
	if f.in != nil {
		f.in.bytes += int64(len(data) - len(f.cached))
	}
	f.cached = data
}

// fault returns the error of every look-up of the file, if it has one.
func (f *inode) fault() error {
	if f.spoiled == nil {
		return nil
	}
	return *f.spoiled
}

// onPlatter returns what a read that goes round the cache finds. It first writes back what is dirty.
func (f *inode) onPlatter() []byte {
	if len(f.dirty.changes) == 0 {
		return f.synced
	}
	data := slices.Clone(f.synced)
	for _, e := range f.dirty.changes {
		data = e.apply(data)
	}
	return data
}

// An edit writes data at offset or, if data is nil, sets the size to offset.
type edit struct {
	offset int64
	data   []byte
}

func (e edit) apply(file []byte) []byte {
	if grow := int(e.offset) + len(e.data) - len(file); grow > 0 {
		file = append(file, make([]byte, grow)...)
	}
	if e.data == nil {
		return file[:e.offset]
	}
	copy(file[e.offset:], e.data)
	return file
}

func (f *inode) change(e edit) {
	f.setCached(e.apply(f.cached))
	f.dirty.add(e)
}

// lucky draws which of the changes reach the platter: none, all, a prefix, or any subset.
func lucky[T any](luck *rand.Rand, changes []T) []T {
	if luck == nil || len(changes) == 0 {
		return nil
	}
	switch luck.IntN(4) {
	case 0:
		return nil
	case 1:
		return changes
	case 2:
		return changes[:luck.IntN(len(changes)+1)]
	}
	return slices.DeleteFunc(slices.Clone(changes), func(T) bool { return luck.IntN(2) == 0 })
}

// tear applies a random part of edits to file. Appended bytes may stop anywhere.
func tear(luck *rand.Rand, file []byte, edits []edit) []byte {
	var sectors []edit
	for _, e := range edits {
		for room := sectorBytes - e.offset%sectorBytes; int64(len(e.data)) > room; room = sectorBytes {
			sectors = append(sectors, edit{e.offset, e.data[:room]})
			e = edit{e.offset + room, e.data[room:]}
		}
		sectors = append(sectors, e)
	}
	before := len(file)
	for _, e := range lucky(luck, sectors) {
		file = e.apply(file)
	}
	if len(file) > before && luck.IntN(4) == 0 {
		file = file[:before+luck.IntN(len(file)-before)]
	}
	return file
}

// A directory maps names to files. Names is synced with dirty applied.
type directory struct {
	names, synced map[string]*inode
	dirty         backlog[link]
	// bytes adds up the files in names.
	bytes int64
}

// name gives a name to a file that has none, or with nil takes it away.
func (d *directory) name(name string, f *inode) {
	if old := d.names[name]; old != nil {
		old.in, d.bytes = nil, d.bytes-int64(len(old.cached))
		delete(d.names, name)
	}
	if f != nil {
		d.names[name], f.in, d.bytes = f, d, d.bytes+int64(len(f.cached))
	}
}

// A link atomically removes the name from and gives file the name to. Either may be empty.
type link struct {
	from, to string
	file     *inode
}

func (l link) apply(names map[string]*inode) {
	delete(names, l.from)
	if l.to != "" {
		names[l.to] = l.file
	}
}

func (d *directory) change(l link) {
	d.name(l.from, nil)
	d.name(l.to, l.file)
	d.dirty.add(l)
}

func (d *directory) list() []disk.Entry {
	entries := make([]disk.Entry, 0, len(d.names))
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		entries = append(entries, disk.Entry{Name: name, Size: int64(len(d.names[name].cached))})
	}
	return entries
}

// survivor returns a copy of the directory as a power cut might leave it.
func (d *directory) survivor(luck *rand.Rand) *directory {
	names := maps.Clone(d.synced)
	for _, l := range lucky(luck, d.dirty.changes) {
		l.apply(names)
	}
	left := &directory{names: make(map[string]*inode, len(names))}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		data := tear(luck, slices.Clone(names[name].synced), names[name].dirty.changes)
		left.name(name, &inode{cached: data, synced: slices.Clone(data), spoiled: names[name].spoiled})
	}
	left.synced = maps.Clone(left.names)
	return left
}

// FlipAbove inverts one bit of a byte in the cache alone, as bad memory would.
func (d *Disk) FlipAbove(dir, name string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.directory(dir).names[name]; f != nil && offset < int64(len(f.cached)) {
		f.cached[offset] ^= 1 << d.rand.IntN(8)
	}
}

// Evict is for disk.Evicter. A file with changes that are not synced stays in the cache.
func (h *fileHandle) Evict() {
	h.in.disk.mu.Lock()
	defer h.in.disk.mu.Unlock()
	if f := h.inode; len(f.dirty.changes) == 0 {
		f.setCached(slices.Clone(f.synced))
	}
}
