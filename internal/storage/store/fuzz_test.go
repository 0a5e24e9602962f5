package store_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// stopped returns a killed node whose disk has an index, a part and a segment.
func (w *world) stopped() *node {
	n := w.started(store.Config{})
	n.write(1)
	n.flush()
	n.write(2)
	n.kill()
	return n
}

func (n *node) dump(name string, dump func(io.Writer, disk.File) error) string {
	file, err := n.disk.Dir(n.main, "data").Open(name)
	require.NoError(n.t, err)
	var text strings.Builder
	require.NoError(n.t, dump(&text, file))
	return text.String()
}

func TestDumps(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.stopped()
		require.Contains(t, n.dump(index.FileName, index.Dump), `"kind":"flush"`)
		n.disk.Flip("data", segment.Name(1), 300)
		text := n.dump(segment.Name(1), segment.Dump)
		require.Contains(t, text, "commit=3 write=7:3 day=2024-10-04")
		require.Contains(t, text, "damaged")
	})
}

// fuzzRecord appends to one file a copy of one of its records, patched and
// under good checksums. The store must start on that, and go on working.
func fuzzRecord(f *testing.F, name string, magic wal.Magic, dump func(io.Writer, disk.File) error) {
	for record := range uint8(4) {
		f.Add(record, uint16(9), []byte{1})
		f.Add(record, uint16(80), []byte{0xff, 0})
	}
	f.Fuzz(func(t *testing.T, record uint8, at uint16, patch []byte) {
		startAfterForgery(t, name, magic, dump, record, func(payload []byte) { copy(payload[int(at)%len(payload):], patch) })
	})
}

func startAfterForgery(t *testing.T, name string, magic wal.Magic, dump func(io.Writer, disk.File) error, record uint8, patch func([]byte)) {
	simulate(t, 1, func(w *world) {
		n := w.stopped()
		file, err := wal.Scanner{Magic: magic, Runtime: w.main}.Open(n.disk.Dir(w.main, "data"), name, 0)
		require.NoError(t, err)
		r := file.Records[int(record)%len(file.Records)]
		body, err := file.Body(r.Location, new([]byte))
		require.NoError(t, err)
		payload := slices.Concat(r.Head, body)
		patch(payload)
		writer, err := file.Resume()
		require.NoError(t, err)
		_, err = writer.Add(payload[:len(r.Head)], payload[len(r.Head):])
		require.NoError(t, err)
		require.NoError(t, writer.Commit())

		require.NotEmpty(t, n.dump(name, dump))
		n.start()
		n.write(1)
		_ = n.Flush(ctx, extent.All) // rows may now lie outside their write's keys
		_, _ = n.Scrub(ctx)          // and claims may contradict the index
		w.sleep(time.Second)
		_, err = n.Close(ctx)
		require.NoError(t, err)
	})
}

func TestAnIndexWhosePartHasUnknownWritesIsRebuilt(t *testing.T) {
	startAfterForgery(t, index.FileName, index.Magic, index.Dump, 19, func(flush []byte) {
		stream := []byte{7: 7}
		flush[bytes.LastIndex(flush, stream)+len(stream)] = 48 // the part's one write
	})
}

func FuzzIndex(f *testing.F) { fuzzRecord(f, index.FileName, index.Magic, index.Dump) }

func FuzzLog(f *testing.F) { fuzzRecord(f, segment.Name(1), segment.Magic, segment.Dump) }
