package query_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func onePod(pod string) query.Request {
	req := only("up", noon, noon+hour)
	req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, "pod", pod))
	return req
}

// onRead calls f before each read of one of a node's parts.
func onRead(n *querytest.Node, f func()) {
	n.Disk.SetHook(func(op simdisk.Op) error {
		if op.Dir == "bucket" && op.Kind == simdisk.Read {
			f()
		}
		return nil
	})
}

func TestAFlushListsOnlyNewSeriesAndTheFirstQueryReadsOneBlock(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5000, noon))
		s.a.Flush()
		s.save(scrape("up", 5100, noon+1))
		s.a.Flush()
		files := labelFiles(s.a)
		require.Len(t, files, 2)
		require.Less(t, 20*len(s.a.Disk.Bytes("data", files[1])), len(s.a.Disk.Bytes("data", files[0])))
		reads := 0
		onRead(s.a, func() { reads++ })
		require.Len(t, s.whole(s.a, onePod("5099")), 1)
		require.LessOrEqual(t, reads, 3, "the footer, in two reads, and one block")
	})
}

// withoutIndex gives a a large part, and takes its label file away.
func (s *story) withoutIndex() {
	s.save(scrape("up", 20_000, noon))
	s.a.Flush()
	s.a.Disk.Delete("data", labelFiles(s.a)[0])
}

func TestAReplicaThatLacksItsIndexPassesTheReadOnAtOnce(t *testing.T) {
	tell(t, querytest.Options{BlockBytes: 8192}, func(s *story) {
		s.withoutIndex()
		onRead(s.a, func() { sched.Sleep(context.Background(), s.rt, 100*time.Microsecond) })
		elsewhere, began := func() int { return s.count(s.b, "pages") + s.count(s.c, "pages") }, s.rt.Uptime()
		require.Len(t, s.whole(s.a, onePod("1")), 1)
		require.Less(t, s.rt.Uptime()-began, time.Millisecond)
		require.Equal(t, 1, elsewhere())

		s.a.Index()
		require.Len(t, s.whole(s.a, onePod("1")), 1)
		require.Equal(t, 1, elsewhere())
	})
}

// Pods come and go, and some share their keys. Flushes build on each other's files, parts are merged, and files are lost.
func TestAnswersAreExactUnderChurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clashing := rapid.Bool().Draw(t, "keys clash")
		tell(t, querytest.Options{BlockBytes: 128}, func(s *story) {
			var saved []*rows.Batch
			now, merger := int64(noon), compact.New(compact.Config{Runtime: s.rt, Store: s.a.Store})
			for range rapid.IntRange(10, 60).Draw(t, "steps") {
				switch rapid.SampledFrom([]string{"query", "write", "flush", "follow", "query", "write", "merge", "lose", "index"}).Draw(t, "step") {
				case "write":
					batch, first := &rows.Batch{}, rapid.IntRange(0, 12).Draw(t, "first pod")
					interned := rapid.Bool().Draw(t, "interned")
					for pod := range rapid.IntRange(1, 12).Draw(t, "pods") {
						series := seriesOf("up", first+pod)
						var name rows.Name = s.a.Table.Intern(series.Tenant, series.Labels)
						if clashing && first+pod >= 8 {
							series.Key, name = seriesOf("up", (first+pod)%8).Key, series
						} else if !interned {
							name = series
						}
						batch.Add(name, now, uint64(first+pod), "")
					}
					s.Write(batch)
					saved, now = append(saved, batch), now+rapid.SampledFrom([]int64{1, 100_000}).Draw(t, "pause")
				case "flush":
					s.a.Flush()
				case "follow":
					s.a.Follow()
				case "merge":
					require.NoError(t, merger.All(context.Background()))
				case "index":
					s.a.Index()
				case "lose":
					if files := labelFiles(s.a); len(files) > 0 {
						s.a.Disk.Delete("data", rapid.SampledFrom(files).Draw(t, "file"))
					}
				case "query":
					req := onePod(fmt.Sprint(rapid.IntRange(0, 16).Draw(t, "pod")))
					req.Matchers[1].Type = rapid.SampledFrom([]labels.MatchType{labels.MatchEqual, labels.MatchNotEqual}).Draw(t, "type")
					req.MinTime = rapid.Int64Range(noon, now).Draw(t, "from")
					req.MaxTime = now - rapid.Int64Range(0, now-req.MinTime).Draw(t, "before")
					s.checkRequest(s.a, req, saved)
				}
			}
		})
	})
}

func TestAMemberWaitsBrieflyForAWriteInFlight(t *testing.T) {
	for late, passed := range map[time.Duration]int{time.Millisecond: 0, time.Second: 1} {
		play(t, func(s *story) {
			s.save(scrape("up", 5, noon))
			writes := s.save(scrape("up", 5, noon+1), s.b, s.c)
			arrival := sched.NewGroup(s.rt)
			arrival.Go(func() {
				sched.Sleep(context.Background(), s.rt, late)
				s.a.Commit(writes)
			})
			require.Less(t, s.exact(s.a), 5*time.Millisecond)
			require.Equal(t, passed, s.count(s.b, "pages")+s.count(s.c, "pages"))
			arrival.Wait()
		})
	}
}

func TestAReplicaThatLacksItsIndexIsReadIfNoOtherCanBe(t *testing.T) {
	tell(t, querytest.Options{BlockBytes: 8192}, func(s *story) {
		s.withoutIndex()
		onRead(s.a, func() { sched.Sleep(context.Background(), s.rt, 50*time.Millisecond) })
		s.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				return errors.New("input/output error")
			}
			return nil
		}
		require.Len(t, s.whole(s.a, onePod("1")), 1)
	})
}

// stranger is a tenant whose name has the same hash as tenant's.
const stranger = "twin-e904bcb5"

// The index lets a scan take a part's hit for a head's series without reading its labels.
func TestSeriesThatShareAKeyAreNotTakenForEachOther(t *testing.T) {
	own := seriesOf("up", 1)
	foreign, forged := rows.NewSeries(stranger, own.Labels), seriesOf("up", 1000)
	require.Equal(t, own.Key, foreign.Key)
	forged.Key = own.Key
	for _, other := range []*rows.Series{foreign, forged} {
		for _, at := range []int64{noon - 24*hour, noon} {
			for _, flushed := range []bool{false, true} {
				play(t, func(s *story) {
					s.save(scrape("up", 50, noon))
					batch := &rows.Batch{}
					batch.Add(other, at, 7, "")
					if flushed {
						s.Write(batch)
					}
					s.a.Flush()
					if s.save(scrape("up", 50, noon+1)); !flushed {
						s.Write(batch)
					}
					req := onePod("1")
					req.MinTime = at
					for range 3 {
						require.Len(t, s.whole(s.a, req), 2)
					}
				})
			}
		}
	}
}

func TestAFlushEndsThoughAnEarlierLabelFileHangs(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 500, noon))
		s.a.Flush()
		hung := labelFiles(s.a)[0]
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Name == hung && op.Kind == simdisk.Read {
				sched.Sleep(context.Background(), s.rt, 10*time.Minute)
			}
			return nil
		})
		s.save(scrape("up", 600, noon+1))
		began := s.rt.Uptime()
		s.a.Flush()
		require.Less(t, s.rt.Uptime()-began, time.Minute)
		require.Len(t, s.whole(s.a, onePod("1")), 2)
		sched.Sleep(context.Background(), s.rt, 10*time.Minute)
	})
}

// Two parts on different keys share a file, whose first series with a word are dead and lie at the keys of a part that has lost its own file.
func TestALabelIsFoundThoughItsFirstWitnessesLieInAPartThatIsReadWhole(t *testing.T) {
	play(t, func(s *story) {
		var rare []*rows.Series
		first := scrape("up", 200, noon)
		for pod := range 100 {
			rare = append(rare, rows.NewSeries(tenant, rows.EncodeLabels(labels.FromStrings("__name__", "up", "pod", fmt.Sprint(pod), "rare", "yes"))))
			first.Add(rare[pod], noon, 1, "")
		}
		s.Write(first)
		s.a.Flush()
		slices.SortFunc(rare, rows.Compare)
		live, members := rare[50], s.Nodes[:3]
		s.Publish(members, querytest.Record(extent.UpTo(live.Key.Prev()), members...), querytest.Record(extent.Range{First: live.Key, Last: extent.All.Last}, members...))
		second := scrape("up", 230, noon+hour)
		second.Add(live, noon+hour, 1, "")
		s.Write(second)
		require.NoError(t, s.a.Store.Flush(context.Background(), extent.UpTo(live.Key.Prev())))
		s.a.Flush()
		s.Publish(members, querytest.Record(extent.All, members...))
		req, lower := only("up", noon+hour, noon+hour), labelFiles(s.a)[1]
		s.checkRequest(s.a, req, []*rows.Batch{second})
		s.a.Disk.Delete("data", lower)
		names, _, err := s.a.Reader.LabelNames(context.Background(), req)
		require.NoError(t, err)
		require.Contains(t, names, "rare")
	})
}
