package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestDumpReadsEveryFileOfARunningStore(t *testing.T) {
	root := t.TempDir()
	data, err := disk.OpenDir(filepath.Join(root, "data"))
	require.NoError(t, err)
	seal, err := disk.OpenDir(filepath.Join(root, "seal"))
	require.NoError(t, err)
	parts, err := bucket.Open(filepath.Join(root, "bucket"), "", "")
	require.NoError(t, err)
	s, err := store.Open(t.Context(), store.Config{Runtime: sched.Real, Dir: data, Seal: seal, Bucket: parts})
	require.NoError(t, err)
	require.NoError(t, s.Begin(t.Context(), store.Start{Disk: 1}))
	defer s.Close(t.Context())

	batch := new(rows.Batch)
	batch.Add(&parttest.Workload(1, 0, 1)[0].Series, parttest.Day.Start(), 0, "")
	commit := s.Append([]rows.Write{{ID: extent.WriteID{Stream: 1, Seq: 1}, Keys: extent.All, Day: parttest.Day, Batch: batch.Pack()}})
	<-commit.Done()
	require.NoError(t, commit.Err())
	require.NoError(t, s.Flush(t.Context(), extent.All))
	labels := labelindex.NewBuilder(labelindex.BuilderConfig{
		Closed: func(extent.Day) bool { return true },
		Index:  labelindex.New(labelindex.Config{Runtime: sched.Real, Dir: data}), Store: s, MinBytes: 1,
		Owned: func(extent.Day) extent.Ranges { return extent.Ranges{extent.All} }, Healing: func() bool { return false },
	})
	labels.Step(t.Context())
	labels.Step(t.Context())

	for pattern, want := range map[string]string{
		"data/*.labels": `"__name__"="http_server_requests_total": 1`,
		"bucket/*.part": "http_server_requests_total", "data/*.log": "STLG", "data/index": "STIX", "seal/mirror": "STSL",
	} {
		files, err := filepath.Glob(filepath.Join(root, pattern))
		require.NoError(t, err)
		var out strings.Builder
		require.NoError(t, (&dumpCmd{Files: files, Rows: true}).dumpAll(&out))
		require.Contains(t, out.String(), want, pattern)
	}
}

func TestDumpNamesEachFileThatItCannotRead(t *testing.T) {
	text := filepath.Join(t.TempDir(), "notes")
	require.NoError(t, os.WriteFile(text, []byte("hello"), 0o600))
	err := (&dumpCmd{Files: []string{text, text + ".absent", filepath.Dir(text)}}).dumpAll(new(strings.Builder))
	require.ErrorContains(t, err, "notes: not a log segment")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorContains(t, err, "holds no control data")
}
