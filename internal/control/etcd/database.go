package etcd

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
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
	pageKindAt, pageCountAt, pageHeaderBytes = 8, 10, 16
	childAt, elementBytes                    = 8, 16
	branchPage, leafPage                     = 1, 2
)

// readDatabase applies the revisions in etcd's database to kv, in order.
func readDatabase(path string, kv *control.MemoryKV) error {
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
		if err := checkTree(file, db.Info().PageSize, tx.Cursor().Bucket()); err != nil {
			return err
		}
		revisions := tx.Bucket(schema.Key.Name())
		if revisions == nil {
			return nil
		}
		if err := checkTree(file, db.Info().PageSize, revisions); err != nil {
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

// checkTree fails unless a bucket's pages form a tree. bbolt would follow a cycle until memory ran out.
func checkTree(file []byte, pageBytes int, bucket *bbolt.Bucket) error {
	if bucket.Root() == 0 { // it lies inside its parent's page
		return nil
	}
	seen := make([]bool, len(file)/pageBytes)
	for next := []uint64{uint64(bucket.Root())}; len(next) > 0; next = next[1:] {
		id := next[0]
		if id >= uint64(len(seen)) || seen[id] {
			return fmt.Errorf("page %d is beyond the file, or has two parents", id)
		}
		seen[id] = true
		page := file[int(id)*pageBytes:]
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
