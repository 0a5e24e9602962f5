package etcd

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"go.etcd.io/bbolt"

	"github.com/corvane-telemetry/stemma/internal/control"
)

// A learner is sent the leader's database as it is. etcd walks every page of that, and
// panics at damage in pages that the leader itself never reads. So the leader walks them first.

const (
	// copyFile, in the member's directory, is the copy that is being checked.
	copyFile = "checked.db"
	// copyCheckedFor is how long a check holds. An applicant asks many times a second.
	copyCheckedFor = time.Second
)

// checkCopy notes damage to the database that a learner would be sent. The caller holds Store.admitting.
func (m *member) checkCopy() error {
	if time.Since(m.copyChecked).Abs() < copyCheckedFor {
		return nil
	}
	path := filepath.Join(m.etcd.Config().Dir, copyFile)
	defer os.Remove(path)
	if m.writeCopy(path) != nil {
		return nil // a full disk must not keep others out
	}
	err := checkDatabase(path)
	if _, unread := errors.AsType[syscall.Errno](err); err != nil && !unread {
		m.damaged.Store(true)
		return fmt.Errorf("this member's database is damaged: %w", err)
	}
	m.copyChecked = time.Now()
	return nil
}

func (m *member) writeCopy(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	snapshot := m.server.Backend().Snapshot()
	_, err = snapshot.WriteTo(file)
	return errors.Join(err, snapshot.Close(), file.Close())
}

// checkDatabase fails unless all the pages of a database are in order, and its revisions add up to sound entries.
func checkDatabase(path string) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	err = viewDatabase(path, func(tx *bbolt.Tx, pages *pageSet) error {
		return errors.Join(checkOrder(tx.Cursor().Bucket()), tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			if bucket == nil {
				return fmt.Errorf("%q is not a bucket", name)
			}
			if err := pages.addTree(bucket); err != nil {
				return err
			}
			return checkOrder(bucket)
		}))
	})
	if err != nil {
		return err
	}
	kv := control.NewMemoryKV()
	if err := readDatabase(path, kv); err != nil {
		return err
	}
	_, err = control.Serial(recordsIn(kv))
	return err
}

// checkOrder fails unless a bucket's keys ascend, and its branches lead to each.
func checkOrder(bucket *bbolt.Bucket) error {
	var last []byte
	seeker := bucket.Cursor()
	return bucket.ForEach(func(key, _ []byte) error {
		if found, _ := seeker.Seek(key); bytes.Compare(last, key) >= 0 || !bytes.Equal(found, key) {
			return fmt.Errorf("the key %.20x is out of order", key)
		}
		last = key
		return nil
	})
}
