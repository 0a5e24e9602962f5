package test

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// randomSource is a directory of blocks, with what an import of it must give.
type randomSource struct {
	*rand.Rand
	f        *fixture
	dir      string
	began    time.Time
	from, to int
	// rows describes each row, and is reckoned from what was appended, not from the blocks.
	rows map[string]bool
}

const randomSteps = 400

func (s *randomSource) at(step int) time.Time {
	return s.began.Add(time.Duration(step) * 15 * time.Second)
}

func (s *randomSource) steps() (first, last int) {
	a, b := s.IntN(randomSteps), s.IntN(randomSteps)
	return min(a, b), max(a, b)
}

func newRandomSource(f *fixture, seed uint64, count int) *randomSource {
	s := &randomSource{
		Rand: rand.New(rand.NewPCG(seed, 0)), f: f, dir: f.t.TempDir(), rows: map[string]bool{},
		began: time.Now().AddDate(0, 0, -2).Truncate(24 * time.Hour).Add(-time.Hour + time.Second),
	}
	s.from, s.to = s.IntN(randomSteps/2), randomSteps/2+s.IntN(randomSteps/2)
	for range count {
		s.addBlock()
	}
	return s
}

func (s *randomSource) addBlock() {
	f, replica := s.f, fmt.Sprint(s.IntN(2))
	first, last := s.IntN(randomSteps/2), randomSteps/2+s.IntN(randomSteps/2)
	deleted := map[int][][2]int{}
	path := writeBlock(f.t, f.t.TempDir(), func(a storage.Appender) {
		for pod := range 8 {
			for range s.IntN(4) {
				from, to := s.steps()
				deleted[pod] = append(deleted[pod], [2]int{from, min(to, from+60)})
			}
			own := labels.FromStrings("__name__", "m", "pod", fmt.Sprint(pod), "cluster", []string{"", "own"}[s.IntN(2)])
			sent := labels.FromStrings("__name__", "m", "pod", fmt.Sprint(pod), "__replica__", replica,
				"cluster", map[string]string{"": "prod", "own": "own"}[own.Get("cluster")])
			for step := first; step <= last; step++ {
				var err error
				t, v := s.at(step).UnixMilli(), float64(pod) // steady values give chunks of one size
				if h := tsdbutil.GenerateTestHistogram(int64(step)); pod == 7 {
					v = h.Sum
					_, err = a.AppendHistogram(0, own, t, h, nil)
				} else {
					_, err = a.Append(0, own, t, v)
				}
				f.must(err)
				if s.from <= step && step <= s.to && !slices.ContainsFunc(deleted[pod], func(d [2]int) bool { return d[0] <= step && step <= d[1] }) {
					s.rows[fmt.Sprint(sent, " ", t, v)] = true
				}
			}
		}
	})
	// Written again, it has several files of chunks.
	compactor, err := tsdb.NewLeveledCompactorWithOptions(f.ctx, nil, slog.New(slog.DiscardHandler), []int64{1}, nil, tsdb.LeveledCompactorOptions{MaxBlockChunkSegmentSize: 500})
	f.must(err)
	ids, err := compactor.Compact(s.dir, []string{path}, nil)
	f.must(err)
	block, err := tsdb.OpenBlock(nil, filepath.Join(s.dir, ids[0].String()), nil, nil)
	f.must(err)
	for pod, ranges := range deleted {
		for _, d := range ranges {
			f.must(block.Delete(f.ctx, s.at(d[0]).UnixMilli(), s.at(d[1]).UnixMilli(), labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(pod))))
		}
	}
	f.must(block.Close())
	amendMeta(f, block.Dir(), `{"labels": {"cluster": "prod", "__replica__": "`+replica+`"}}`)
}

// importAs requires that an import saves no wrong row, and every right one unless it fails. It reports whether it succeeded.
func (s *randomSource) importAs(tenant, dir string) bool {
	cmd := s.f.importCommand(dir, "--tenant", tenant, "--from", s.at(s.from).Format(time.RFC3339), "--to", s.at(s.to).Format(time.RFC3339))
	cmd.Stderr = io.Discard
	output, err := cmd.Output()
	var count int
	for name, samples := range s.f.rowsOf(tenant) {
		for i, t := range samples.Times {
			row := fmt.Sprint(name, " ", t, math.Float64frombits(samples.Values[i]))
			require.True(s.f.t, s.rows[row], "%s has the wrong row %s", tenant, row)
			count++
		}
	}
	if err == nil {
		require.Len(s.f.t, s.rows, count, "%s: %s", tenant, output)
	}
	return err == nil
}

func TestRandomBlocksImportExactly(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	for seed := range uint64(8) {
		s := newRandomSource(f, seed, 3)
		require.True(t, s.importAs(fmt.Sprint("seed-", seed), s.dir), "seed %d", seed)
	}
}

func TestADamagedBlockImportsWholeOrFails(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	s := newRandomSource(f, 1, 1)
	var trials int
	try := func(path string, damage func(content []byte) []byte) {
		dir := t.TempDir()
		f.must(os.CopyFS(dir, os.DirFS(s.dir)))
		path = filepath.Join(dir, strings.TrimPrefix(path, s.dir))
		content, err := os.ReadFile(path)
		f.must(err)
		f.must(os.Remove(path))
		if damage != nil {
			f.must(os.WriteFile(path, damage(content), 0o600))
		}
		trials++
		s.importAs(fmt.Sprint(trials, "-", filepath.Base(path)), dir)
	}
	for _, path := range slices.Sorted(maps.Keys(harness.FileSizes(s.dir))) {
		try(path, nil)
		try(path, func(content []byte) []byte { return content[:s.IntN(len(content))] })
		// Nothing bears out the external labels, which come first in meta.json.
		try(path, func(content []byte) []byte {
			from := max(0, strings.Index(string(content), `"ulid"`))
			content[from+s.IntN(len(content)-from)] ^= 1 << s.IntN(8)
			return content
		})
		if filepath.Base(path) != "meta.json" {
			continue
		}
		for field, steps := range map[string][]int{"minTime": {randomSteps / 2, s.to + 1}, "maxTime": {randomSteps / 2, s.from - 1}} {
			for _, step := range steps {
				try(path, func(content []byte) []byte {
					var meta map[string]json.RawMessage
					f.must(json.Unmarshal(content, &meta))
					return []byte(strings.Replace(string(content), string(meta[field]), fmt.Sprint(s.at(step).UnixMilli()), 1))
				})
			}
		}
	}
}
