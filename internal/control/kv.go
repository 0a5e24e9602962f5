package control

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
)

// ErrConflict says that a transaction's guard did not hold, and nothing was written.
var ErrConflict = errors.New("another controller has written since")

// Entry is a key and its value. A nil Value is a key that is absent.
type Entry struct {
	Key   string
	Value []byte
}

// KV is the durable, linearizable store that all control processes share.
type KV interface {
	// Leader returns the address of the process that should be active, or "" if
	// there is none. It does not block. It may be wrong; safety rests on Commit.
	Leader() string
	// Founding is a random number, drawn whenever the store begins anew from one disk or from none.
	Founding() uint64
	// Load returns every entry, sorted by key.
	Load(ctx context.Context) ([]Entry, error)
	// Commit writes all the entries at once if guard is an entry of the store.
	// After an error other than ErrConflict they may have been written, or be yet.
	Commit(ctx context.Context, guard Entry, entries []Entry) error
}

// MemoryKV is a KV for tests and the simulator. Several controllers may share one.
type MemoryKV struct {
	// Founded is what Founding returns.
	Founded uint64

	mu     sync.Mutex
	leader string
	values map[string][]byte
}

// NewMemoryKV returns a MemoryKV with the given entries and no leader.
func NewMemoryKV(entries ...Entry) *MemoryKV {
	m := &MemoryKV{values: map[string][]byte{}}
	m.put(entries)
	return m
}

// SetLeader sets what Leader returns.
func (m *MemoryKV) SetLeader(addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leader = addr
}

// Leader implements KV.
func (m *MemoryKV) Leader() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leader
}

// Founding implements KV.
func (m *MemoryKV) Founding() uint64 { return m.Founded }

// Load implements KV.
func (m *MemoryKV) Load(context.Context) ([]Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	entries := make([]Entry, 0, len(m.values))
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		entries = append(entries, Entry{key, m.values[key]})
	}
	return entries, nil
}

// Commit implements KV.
func (m *MemoryKV) Commit(_ context.Context, guard Entry, entries []Entry) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !bytes.Equal(m.values[guard.Key], guard.Value) {
		return ErrConflict
	}
	m.put(entries)
	return nil
}

func (m *MemoryKV) put(entries []Entry) {
	for _, e := range entries {
		if e.Value == nil {
			delete(m.values, e.Key)
		} else {
			m.values[e.Key] = e.Value
		}
	}
}
