package compact

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
)

func keys(first, last uint64) extent.Range {
	return extent.Range{First: extent.Key{Lo: first}, Last: extent.Key{Lo: last}}
}

// story builds a day's parts, numbered from 1, within the shards 0-99 and 100-199.
type story struct {
	policy
	parts []*candidate
}

func newStory() *story {
	return &story{policy: policy{maxPartBytes: 1000, maxJobBytes: math.MaxInt64, shards: []extent.Range{keys(0, 99), keys(100, 199)}}}
}

// add adds an hour-old part that holds one write.
func (s *story) add(write uint32, r extent.Range, bytes int64) *candidate {
	c := &candidate{
		id: lineage.PartID(len(s.parts) + 1), extent: extent.OfWrite(r, extent.WriteID{Stream: 1, Seq: write}),
		keys: extent.Ranges{r}, bytes: bytes, age: time.Hour,
	}
	s.parts = append(s.parts, c)
	return c
}

// flush adds n parts over the first shard, each with a write of its own.
func (s *story) flush(n int, bytes int64) []*candidate {
	for range n {
		s.add(uint32(len(s.parts)+1000), keys(0, 99), bytes)
	}
	return s.parts[len(s.parts)-n:]
}

// slices adds n disjoint parts of one write that tile the first shard.
func (s *story) slices(write uint32, n uint64, bytes int64) []*candidate {
	for i := range n {
		s.add(write, keys(i*100/n, (i+1)*100/n-1), bytes)
	}
	return s.parts[len(s.parts)-int(n):]
}

// String returns the plan, such as "merge 1-8; split 9".
func (s *story) String() string {
	var lines []string
	for _, j := range s.plan(s.parts) {
		var ids extent.IDs
		for _, c := range j.inputs {
			ids = ids.Add(extent.WriteID{Seq: uint32(c.id)})
		}
		line := string(j.kind)
		for _, run := range ids.Runs() {
			line += strings.TrimSuffix(fmt.Sprintf(" %d-%d", run.First, run.Last), fmt.Sprintf("-%d", run.First))
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "; ")
}

func each(parts []*candidate, change func(*candidate)) {
	for _, c := range parts {
		change(c)
	}
}

func TestMergesWaitForEnoughLayersOfLikeSize(t *testing.T) {
	s := newStory()
	s.flush(1, 900)
	s.flush(7, 10)
	require.Empty(t, s.String())
	s.flush(1, 10)
	require.Equal(t, "merge 2-9", s.String())
	s.effort = regardless
	require.Equal(t, "merge 1-9", s.String())
	s.maxJobBytes = 50
	require.Equal(t, "merge 5-9", s.String(), "a fuller disk gets smaller merges")
}

func TestBarrierKeepsWhatAPartnerLacksApart(t *testing.T) {
	s := newStory()
	s.flush(5, 10)
	missed := s.flush(5, 10)
	each(missed, func(c *candidate) { c.lacking = 1 })
	require.Empty(t, s.String())
	s.pastDay = true
	require.Equal(t, "merge 1-5; merge 6-10", s.String())
	each(missed, func(c *candidate) { c.age = maxBarrierTime })
	require.Equal(t, "merge 1-10", s.String())
}

func TestBarrierGivesWayInACrowdedCell(t *testing.T) {
	s := newStory()
	for i, c := range s.flush(maxLayers+1, 10) {
		c.lacking = uint32(i)
	}
	require.Empty(t, s.plan(s.parts[1:]))
	jobs := s.plan(s.parts)
	require.Len(t, jobs, 1)
	require.Len(t, jobs[0].inputs, maxFanIn)
	require.True(t, jobs[0].urgent)
}

func TestFetchedSlicesCountAsOneLayer(t *testing.T) {
	s := newStory()
	fetched := slices.Concat(s.slices(1, 50, 2), s.slices(2, 33, 3))
	each(fetched, func(c *candidate) { c.fetched = true })
	s.flush(5, 100)
	require.Empty(t, s.String(), "88 parts, but only 7 layers")
	s.flush(1, 100)
	require.Equal(t, "merge 1-89", s.String())
	each(fetched, func(c *candidate) { c.age = time.Second })
	require.Empty(t, s.String(), "repair may still be fetching")
}

func TestFinishedDayIsMergedButNotForEachLateRow(t *testing.T) {
	s := newStory()
	s.pastDay = true
	s.slices(1, 2, 700)
	s.flush(1, 5)
	require.Empty(t, s.String())
	late := s.flush(1, 5)
	require.Equal(t, "merge 3-4", s.String())
	late[0].bytes = 200
	require.Equal(t, "merge 1-4", s.String())
	late[0].age = time.Minute
	require.Empty(t, s.String(), "more may be coming")
}

func TestSmallNeighboursAreJoinedOnlyWithinAShardOnAFinishedDay(t *testing.T) {
	s := newStory()
	s.slices(1, 5, 300)
	s.add(2, keys(100, 199), 1)
	s.add(3, keys(200, 299), 1)
	s.add(4, keys(300, 399), 1)
	require.Empty(t, s.String())
	s.pastDay = true
	require.Equal(t, "join 1-2; join 3-4", s.String())
}

func TestAPatchIsNotJoinedToItsPartUnasked(t *testing.T) {
	s := newStory()
	s.pastDay = true
	s.add(1, keys(0, 89), 500)
	s.add(1, keys(90, 99), 5)
	each(s.parts, func(c *candidate) { c.age = finishedRest })
	require.Empty(t, s.String())
	s.effort = thorough
	require.Equal(t, "join 1-2", s.String())
}

func TestSplits(t *testing.T) {
	s := newStory()
	straddler := s.add(1, keys(0, 199), 10)
	require.Empty(t, s.String(), "shards share an old part")
	s.flush(1, 10)
	require.Equal(t, "split 1", s.String(), "until it is in the way of merges")

	s.parts = s.parts[:1]
	straddler.keys, straddler.bytes = extent.Ranges{keys(0, 99)}, 1001
	require.Equal(t, "split 1", s.String())
	straddler.indivisible = true
	require.Empty(t, s.String())
}

func TestASmallPartOfAFinishedDayIsCutAtTheShelvesEdges(t *testing.T) {
	s := newStory()
	shared := s.add(1, keys(50, 150), 100)
	require.Empty(t, s.String())
	s.pastDay = true
	require.Equal(t, "split 1", s.String())
	shared.bytes, s.maxPartBytes = coarseBytes, coarseBytes
	require.Empty(t, s.String())
}

func TestSmallPartsThatCrossShelvesAreCutTogether(t *testing.T) {
	s := newStory()
	s.pastDay = true
	late := func(n int) {
		for range n {
			s.add(uint32(len(s.parts)+1), keys(0, 199), 10).age = time.Second
		}
	}
	late(fanIn - 1)
	require.Empty(t, s.String(), "more may be coming")
	s.parts[0].age = finishedRest
	require.Equal(t, "merge 1-7", s.String())
	late(maxFanIn + 1)
	require.Equal(t, "merge 1-32; merge 33-40", s.String())

	each(s.parts[:10], func(c *candidate) { c.lacking = 1 })
	require.Equal(t, "merge 1-10; merge 11-40", s.String(), "the barrier holds")
	s.parts[39].bytes = coarseBytes
	require.Equal(t, "split 40; merge 1-10; merge 11-39", s.String())
	s.parts, s.maxJobBytes = s.parts[:2], 15
	require.Equal(t, "split 1; split 2", s.String(), "a full disk has room for one at a time")
}

func TestWriteAmplificationAndLayersStayLow(t *testing.T) {
	for flushes, want := range map[int]struct{ rewrites, layers int }{144: {3, 16}, 1440: {4, 22}} {
		s := newStory()
		s.maxPartBytes = math.MaxInt64 / 2
		var written int64
		for range flushes {
			s.flush(1, 1)
			require.LessOrEqual(t, len(s.parts), want.layers)
			for jobs := s.plan(s.parts); len(jobs) > 0; jobs = s.plan(s.parts) {
				s.parts = slices.DeleteFunc(s.parts, func(c *candidate) bool { return slices.Contains(jobs[0].inputs, c) })
				s.flush(1, jobs[0].bytes())
				written += jobs[0].bytes()
			}
		}
		t.Logf("%d flushes: each byte was rewritten %.2f times, and %d layers are left", flushes, float64(written)/float64(flushes), len(s.parts))
		require.LessOrEqual(t, written, int64(want.rewrites*flushes))
	}
}

// BenchmarkPlan plans one day of a full node: 40 shards of 6 settled parts.
func BenchmarkPlan(b *testing.B) {
	s := newStory()
	s.effort, s.shards = regardless, nil
	for shard := range uint64(40) {
		s.shards = append(s.shards, keys(shard*60, shard*60+59))
		for i := range uint64(6) {
			s.add(uint32(shard+1), keys(shard*60+i*10, shard*60+i*10+9), 700)
		}
	}
	for b.Loop() {
		require.Empty(b, s.plan(s.parts))
	}
}
