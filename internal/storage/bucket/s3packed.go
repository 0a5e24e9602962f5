package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tablesAtOnce is how many packs' tables a listing reads side by side.
const tablesAtOnce = 16

// s3Packed is packed for S3, which has packs only if they were copied there from a directory. An
// object cannot be changed, so to delete one part of a pack, it gives all the others objects of their own.
type s3Packed struct {
	*s3
	// unpacking is held to take a pack apart, and to list the bucket.
	unpacking *sched.Semaphore

	mu sync.Mutex
	// tables has the packs that have been seen, and members those of their parts that have no object of their own.
	tables  map[pack.ID]*pack.Table
	members map[string]pack.Member
	// failures says why the last listing could not read the other packs' tables.
	failures map[pack.ID]error
}

func newS3Packed(b *s3) *s3Packed {
	return &s3Packed{s3: b, unpacking: sched.NewSemaphore(sched.Real, 1), tables: map[pack.ID]*pack.Table{}, members: map[string]pack.Member{}}
}

// List waits for any unpacking, during which a part could be missed in both of its places.
// A pack that the server fails to give is listed with that error, as on a disk, so that it keeps no other object from use.
func (b *s3Packed) List(ctx context.Context) ([]disk.Entry, error) {
	if err := b.unpacking.Acquire(ctx); err != nil {
		return nil, err
	}
	defer b.unpacking.Release()
	files, err := b.s3.List(ctx)
	if err != nil {
		return nil, err
	}
	tables, failures := b.readTables(ctx, files)
	if err := ctx.Err(); err != nil {
		return nil, b.fail("list", "", err)
	}
	members := map[string]pack.Member{}
	for table := range maps.Values(tables) {
		for m := range table.Members() {
			members[m.Name()] = m
		}
	}
	for _, file := range files {
		delete(members, file.Name)
	}
	b.mu.Lock()
	b.tables, b.members, b.failures = tables, members, failures
	b.mu.Unlock()
	return withMembers(files, func(id pack.ID) (*pack.Table, error) { return tables[id], failures[id] }), nil
}

func (b *s3Packed) readTables(ctx context.Context, files []disk.Entry) (map[pack.ID]*pack.Table, map[pack.ID]error) {
	tables, failures := map[pack.ID]*pack.Table{}, map[pack.ID]error{}
	packs := slices.DeleteFunc(slices.Clone(files), func(file disk.Entry) bool {
		_, isPack := pack.ParseName(file.Name)
		return !isPack
	})
	var mu sync.Mutex
	_ = sched.Each(sched.Real, len(packs), tablesAtOnce, func(i int) error {
		id, _ := pack.ParseName(packs[i].Name)
		table, err := pack.Read(b.object(ctx, id.Name()), id, packs[i].Size)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failures[id] = err
		} else {
			tables[id] = table
		}
		return nil
	})
	return tables, failures
}

// Open makes no request.
func (b *s3Packed) Open(ctx context.Context, name string) (Object, error) {
	if _, _, isPart := part.ParseName(name); !isPart {
		return b.s3.Open(ctx, name)
	}
	return packedObject{b.closable(name), b}, nil
}

// packedObject is a part, which may move from a pack to an object of its own between two reads.
type packedObject struct {
	*s3Object
	packs *s3Packed
}

func (o packedObject) ReadAt(p []byte, offset int64) (int, error) {
	b := o.packs
	b.mu.Lock()
	m, packed := b.members[o.name]
	b.mu.Unlock()
	if !packed {
		if n, err := o.s3Object.ReadAt(p, offset); !errors.Is(err, fs.ErrNotExist) {
			return n, err
		}
		var err error
		if m, packed, err = b.find(o.ctx, o.name); err != nil {
			return 0, err
		}
	}
	if packed {
		if n, err := io.NewSectionReader(b.object(o.ctx, pack.Of(m.ID).Name()), m.Offset, m.Size).ReadAt(p, offset); !errors.Is(err, fs.ErrNotExist) {
			return n, err
		}
	}
	return o.s3Object.ReadAt(p, offset) // its pack may have been taken apart meanwhile
}

// find looks for a part in a pack that no listing has shown.
func (b *s3Packed) find(ctx context.Context, name string) (m pack.Member, found bool, err error) {
	day, id, _ := part.ParseName(name)
	ctx, cancel := withTimeout(ctx, 0)
	defer cancel()
	files, err := b.list(ctx, pack.Of(id).Name())
	if err != nil || len(files) == 0 || files[0].Name != pack.Of(id).Name() {
		return m, false, err
	}
	table, err := pack.Read(b.object(ctx, files[0].Name), pack.Of(id), files[0].Size)
	if errors.Is(err, fs.ErrNotExist) {
		return m, false, nil
	} else if err != nil {
		return m, false, err
	}
	if m, found = table.Find(day, id); !found {
		err = partial(table)
	}
	return m, found, err
}

func (b *s3Packed) Delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		if _, id, isPart := part.ParseName(name); isPart {
			if err := b.unpack(ctx, pack.Of(id), name); err != nil {
				return err
			}
		}
	}
	return b.s3.Delete(ctx, names...)
}

// unpack gives the parts of a pack, but for one, objects of their own, and deletes the pack.
func (b *s3Packed) unpack(ctx context.Context, id pack.ID, except string) error {
	if table, err := b.tableOf(id); table == nil {
		return err
	}
	if err := b.unpacking.Acquire(ctx); err != nil {
		return err
	}
	defer b.unpacking.Release()
	table, err := b.tableOf(id)
	if table == nil {
		return err
	} else if err := partial(table); err != nil {
		return err
	}
	members := slices.Collect(table.Members())
	err = sched.Each(sched.Real, len(members), tablesAtOnce, func(i int) error {
		b.mu.Lock()
		m, packed := b.members[members[i].Name()]
		b.mu.Unlock()
		if !packed || m.Name() == except {
			return nil
		}
		if err := Unpack(ctx, b, m.Name(), m.Size); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil // someone has deleted the pack
	})
	if err == nil {
		err = b.s3.Delete(ctx, id.Name())
	}
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.tables, id)
	for _, m := range members {
		delete(b.members, m.Name())
	}
	return nil
}

// tableOf returns nil and no error if there is no such pack.
func (b *s3Packed) tableOf(id pack.ID) (*pack.Table, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.failures[id]; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return b.tables[id], nil
}
