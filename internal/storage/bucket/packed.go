package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// ErrReadOnlyPack means that a part cannot be deleted from its pack, as when another user has copied that in. The pack can go as a whole.
var ErrReadOnlyPack = errors.New("the pack cannot be written")

// packed is a local bucket that shows each part in a pack as an object of its own.
// A file with the part's name comes first, so a good copy can be put in the place of a bad one.
type packed struct {
	local
	failedSyncs *atomic.Int64
}

// openPack is a pack and its table.
type openPack struct {
	disk.File
	*pack.Table
	failedSyncs *atomic.Int64
}

// Sync also fails if that of any pack did meanwhile. Parts of one pack are deleted side by side, and a failure loses the writes of all.
func (p openPack) Sync() error {
	before := p.failedSyncs.Load()
	if err := p.File.Sync(); err != nil {
		p.failedSyncs.Add(1)
		return err
	} else if p.failedSyncs.Load() != before {
		return fmt.Errorf("sync %s: another sync failed meanwhile", p.ID.Name())
	}
	return nil
}

func (b packed) openPack(id pack.ID) (openPack, error) {
	file, err := b.dir.Open(id.Name())
	if disk.BadInode(err) {
		return openPack{}, fmt.Errorf("%w: %w", pack.ErrDamaged, err)
	} else if err != nil {
		return openPack{}, err
	}
	table, err := readTable(file, id)
	if err != nil {
		_ = file.Close() // only read
		return openPack{}, fmt.Errorf("read %s: %w", id.Name(), err)
	}
	return openPack{file, table, b.failedSyncs}, nil
}

func readTable(file disk.File, id pack.ID) (*pack.Table, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return pack.Read(file, id, size)
}

func (b packed) Open(ctx context.Context, name string) (Object, error) {
	object, missing := b.local.Open(ctx, name)
	if !errors.Is(missing, fs.ErrNotExist) {
		return object, missing
	}
	day, id, isPart := part.ParseName(name)
	if !isPart {
		return nil, missing
	}
	p, err := b.openPack(pack.Of(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missing
	} else if err != nil {
		return nil, err
	}
	if m, ok := p.Find(day, id); ok {
		return disk.Section(p.File, m.Offset, m.Size), nil
	}
	_ = p.Close() // only read
	return nil, cmp.Or(partial(p.Table), missing)
}

// partial returns an error if a pack may have parts that its table lacks.
func partial(t *pack.Table) error {
	if t.Partial == nil {
		return nil
	}
	return fmt.Errorf("read %s: %w", t.ID.Name(), t.Partial)
}

// Delete fails for a part whose pack is damaged. Only the pack as a whole can then be deleted, by its own name.
func (b packed) Delete(ctx context.Context, names ...string) error {
	if err := b.local.Delete(ctx, names...); err != nil {
		return err
	}
	byPack := map[pack.ID][]lineage.PartID{}
	for _, name := range names {
		if _, id, isPart := part.ParseName(name); isPart {
			byPack[pack.Of(id)] = append(byPack[pack.Of(id)], id)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(byPack)) {
		if err := b.deleteFrom(ctx, from, byPack[from]); err != nil {
			return err
		}
	}
	return nil
}

// deleteFrom takes some parts out of their pack, if there is one. They share its syncs.
func (b packed) deleteFrom(ctx context.Context, from pack.ID, ids []lineage.PartID) error {
	p, err := b.openPack(from)
	if errors.Is(err, fs.ErrNotExist) {
		return b.dropUploadOf(from)
	} else if err != nil {
		return err
	}
	defer p.Close()
	if err := partial(p.Table); err != nil {
		return err
	}
	if p.HasOthers(ids...) {
		// A mark is written even if it is there, since its sync may have failed.
		if err := p.MarkDeleted(p, ids...); errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("%w: %w", ErrReadOnlyPack, err)
		} else if err := errors.Join(err, p.Sync()); err != nil {
			return err
		}
		// The others may have been deleted meanwhile.
		if p.Table, err = readTable(p.File, p.ID); err != nil {
			return err
		} else if p.Partial != nil || p.HasOthers(ids...) {
			return cmp.Or(partial(p.Table), p.clearGaps())
		}
	}
	return b.local.Delete(ctx, p.ID.Name())
}

// dropUploadOf removes what an abort may have failed to.
func (b packed) dropUploadOf(id pack.ID) error {
	if err := b.dir.Remove(id.Name() + uploadSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (b packed) List(ctx context.Context) ([]disk.Entry, error) {
	files, err := b.local.List(ctx)
	if err != nil {
		return nil, err
	}
	return withMembers(files, func(id pack.ID) (*pack.Table, error) {
		p, err := b.openPack(id)
		if err == nil {
			_ = p.Close() // only read
		}
		return p.Table, err
	}), nil
}

// withMembers puts into a listing the parts in its packs. A pack stays in it if it is empty, or
// else with Err set, if it may have parts that could not be found.
func withMembers(files []disk.Entry, tableOf func(pack.ID) (*pack.Table, error)) []disk.Entry {
	var members []disk.Entry
	objects := files[:0]
	for _, file := range files {
		id, isPack := pack.ParseName(file.Name)
		if !isPack {
			objects = append(objects, file)
			continue
		}
		table, err := tableOf(id)
		if errors.Is(err, fs.ErrNotExist) {
			continue // deleted since it was listed
		} else if err == nil {
			for m := range table.Members() {
				members = append(members, disk.Entry{Name: m.Name(), Size: m.Size})
			}
			err = partial(table)
		}
		if file.Err = err; err != nil || table.IsEmpty() {
			objects = append(objects, file)
		}
	}
	if len(members) == 0 {
		return objects
	}
	byName := func(a, b disk.Entry) int { return strings.Compare(a.Name, b.Name) }
	members = slices.DeleteFunc(members, func(m disk.Entry) bool {
		_, hasFile := slices.BinarySearchFunc(objects, m, byName)
		return hasFile
	})
	objects = append(objects, members...)
	slices.SortFunc(objects, byName)
	return objects
}
