package control

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// etcd's database has no checksums: a flipped bit can hide an entry, or only its latest value.
func TestAnEntryThatVanishesOrGoesBackIsDamage(t *testing.T) {
	d, sums, kv := formed(4), checksumsOf(nil), NewMemoryKV()
	commit := func() []Entry {
		guard := Entry{headKey, d.guard}
		entries, next := d.finish(sums)
		require.NoError(t, kv.Commit(t.Context(), guard, entries))
		d = next.draft(0)
		all, err := kv.Load(t.Context())
		require.NoError(t, err)
		_, err = Serial(all)
		require.NoError(t, err)
		return all
	}
	before := commit()
	d.editNode("n3").Draining = true
	after := commit()
	at := slices.IndexFunc(after, func(e Entry) bool { return e.Key == nodeKey("n3") })

	for name, entries := range map[string][]Entry{
		"vanished":  slices.Delete(slices.Clone(after), at, at+1),
		"gone back": slices.Replace(slices.Clone(after), at, at+1, before[at]),
	} {
		_, err := Serial(entries)
		require.ErrorContains(t, err, "not those that its head was written with", name)
		require.Error(t, Dump(io.Discard, entries), name)
	}
}
