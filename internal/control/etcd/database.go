package etcd

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-telemetry/stemma/internal/control"
)

// A page of bbolt has a header, and then its elements. A branch's element ends with the number of a child page.
const (
	pageKindAt, pageCountAt, pageOverflowAt, pageHeaderBytes = 8, 10, 12, 16
	childAt, elementBytes                                    = 8, 16
	branchPage, leafPage                                     = 1, 2
)

// viewDatabase calls view with a database, and the pages of its list of buckets.
func viewDatabase(path string, view func(*bbolt.Tx, *pageSet) error) error {
	// In bbolt's map, a disk that fails to read looks like a file that is cut short. Here it gives an errno.
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		pageBytes := db.Info().PageSize
		pages := &pageSet{file, pageBytes, make([]bool, min(len(file), int(tx.Size()))/pageBytes)}
		if err := pages.addTree(tx.Cursor().Bucket()); err != nil {
			return err
		}
		return view(tx, pages)
	})
}

// readDatabase applies the revisions in etcd's database to kv, in order.
func readDatabase(path string, kv *control.MemoryKV) error {
	return viewDatabase(path, func(tx *bbolt.Tx, pages *pageSet) error {
		revisions := tx.Bucket(schema.Key.Name())
		if revisions == nil {
			return nil
		}
		if err := pages.addTree(revisions); err != nil {
			return err
		}
		return revisions.ForEach(func(revision, stored []byte) error {
			var pair mvccpb.KeyValue
			if err := proto.Unmarshal(stored, &pair); err != nil {
				return err
			}
			entry := control.Entry{Key: string(pair.Key)}
			if !mvcc.IsTombstone(revision) {
				entry.Value = bytes.Clone(pair.Value)
			}
			return kv.Commit(context.Background(), control.Entry{}, []control.Entry{entry})
		})
	})
}

// recordsIn returns the entries of kv that are control's.
func recordsIn(kv *control.MemoryKV) []control.Entry {
	entries, _ := kv.Load(context.Background()) // a map cannot fail
	return slices.DeleteFunc(entries, func(e control.Entry) bool { return e.Key == seededKey })
}

// pageSet has the pages of a file that are known to be in use.
type pageSet struct {
	file      []byte
	pageBytes int
	seen      []bool
}

func (p *pageSet) add(id uint64) error {
	if id >= uint64(len(p.seen)) || p.seen[id] {
		return fmt.Errorf("page %d is beyond the file, or has two parents", id)
	}
	p.seen[id] = true
	return nil
}

// addTree fails unless a bucket's pages form a tree of their own. bbolt would follow a cycle until memory ran out.
func (p *pageSet) addTree(bucket *bbolt.Bucket) error {
	if bucket.Root() == 0 { // it lies inside its parent's page
		return nil
	}
	for next := []uint64{uint64(bucket.Root())}; len(next) > 0; next = next[1:] {
		id := next[0]
		if err := p.add(id); err != nil {
			return err
		}
		page := p.file[int(id)*p.pageBytes:]
		for more := range uint64(binary.NativeEndian.Uint32(page[pageOverflowAt:])) {
			if err := p.add(id + 1 + more); err != nil {
				return err
			}
		}
		kind, count := binary.NativeEndian.Uint16(page[pageKindAt:]), int(binary.NativeEndian.Uint16(page[pageCountAt:]))
		if kind == leafPage {
			continue
		}
		if kind != branchPage || count == 0 || pageHeaderBytes+count*elementBytes > len(page) {
			return fmt.Errorf("page %d is neither a leaf nor a branch", id)
		}
		for i := range count {
			next = append(next, binary.NativeEndian.Uint64(page[pageHeaderBytes+i*elementBytes+childAt:]))
		}
	}
	return nil
}
