package query_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const filedDays, podsADay = 5, 200

// churn saves some days, each with pods of its own at one o'clock and others at noon, and has a index them.
func (s *story) churn() (all query.Request) {
	for day := range int64(filedDays) {
		for _, at := range []int64{noon - 11*hour, noon} {
			batch := &rows.Batch{}
			for pod := range podsADay / 2 {
				batch.Add(seriesOf("up", podAt(day, at)+pod), at+day*24*hour, 1, "")
			}
			s.save(batch)
		}
	}
	s.a.Flush()
	s.a.Index()
	return everything()
}

func podAt(day, at int64) int {
	if at == noon {
		return int(day*podsADay + podsADay/2)
	}
	return int(day * podsADay)
}

func (s *story) pods(req query.Request) []string {
	pods, gaps, err := s.a.Reader.LabelValues(context.Background(), req, "pod")
	require.NoError(s.t, err)
	require.Empty(s.t, gaps)
	return pods
}

func labelFiles(n *querytest.Node) (names []string) {
	for _, e := range n.Disk.Files("data") {
		if strings.HasSuffix(e.Name, labelfile.Suffix) {
			names = append(names, e.Name)
		}
	}
	return names
}

func withPod(req query.Request, pod int) query.Request {
	req.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(pod))}
	return req
}

func TestTheFirstQueryOfOnePodReadsOneBlockOfOnePart(t *testing.T) {
	play(t, func(s *story) {
		all, reads := s.churn(), 0
		opened := map[string]bool{}
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == "bucket" && op.Kind == simdisk.Read {
				opened[op.Name] = true
				reads++
			}
			return nil
		})
		require.Len(t, s.whole(s.a, withPod(all, 450)), 1)
		require.Len(t, opened, 1)
		require.LessOrEqual(t, reads, 2, "the footer and one block")
	})
}

func TestLabelCallsOverWholeDaysReadNoPart(t *testing.T) {
	play(t, func(s *story) {
		all := s.churn()
		onRead(s.a, func() { t.Error("a part was read") })
		require.Len(t, s.pods(all), filedDays*podsADay)
		require.Equal(t, []string{"7"}, s.pods(withPod(all, 7)))
		names, _, err := s.a.Reader.LabelNames(context.Background(), all)
		require.NoError(t, err)
		require.Equal(t, []string{"__name__", "pod"}, names)
		s.a.Disk.SetHook(nil)
	})
}

func TestALabelCallLeavesOutWhatAFileListsOutsideItsTimes(t *testing.T) {
	play(t, func(s *story) {
		req := s.churn()
		req.MinTime, req.MaxTime = noon-hour, noon+2*24*hour-hour
		pods := s.pods(req)
		require.Len(t, pods, 2*podsADay)
		require.Contains(t, pods, fmt.Sprint(podAt(0, noon)))
		require.NotContains(t, pods, fmt.Sprint(podAt(2, noon)))
	})
}

func TestLateRowsAreFoundBeforeAndAfterTheyAreIndexed(t *testing.T) {
	play(t, func(s *story) {
		all := s.churn()
		late := &rows.Batch{}
		late.Add(seriesOf("up", 5000), noon, 1, "")
		s.save(late)
		for _, step := range []func(){func() {}, s.a.Flush, s.a.Index} {
			step()
			require.Len(t, s.whole(s.a, withPod(all, 5000)), 1)
			require.Len(t, s.pods(all), filedDays*podsADay+1)
		}
		require.Len(t, labelFiles(s.a), filedDays+1, "a small file beside the day's large one")
	})
}

func TestADamagedLabelFileChangesNoAnswerAndIsRebuilt(t *testing.T) {
	harms := map[string]func(d *simdisk.Disk, name string){
		"deleted":   func(d *simdisk.Disk, name string) { d.Delete("data", name) },
		"cut short": func(d *simdisk.Disk, name string) { d.Put("data", name, d.Bytes("data", name)[:100]) },
		"rotten":    func(d *simdisk.Disk, name string) { d.Flip("data", name, 50) },
		"swapped": func(d *simdisk.Disk, name string) {
			files := slices.DeleteFunc(d.Files("data"), func(e disk.Entry) bool { return !strings.HasSuffix(e.Name, labelfile.Suffix) })
			d.Put("data", name, d.Bytes("data", files[1].Name))
		},
	}
	for kind, harm := range harms {
		t.Run(kind, func(t *testing.T) {
			play(t, func(s *story) {
				all := s.churn()
				harmed := labelFiles(s.a)[0]
				harm(s.a.Disk, harmed)
				require.Len(t, s.whole(s.a, withPod(all, 7)), 1)
				require.Len(t, s.pods(all), filedDays*podsADay)
				s.a.Index()
				require.NotContains(t, labelFiles(s.a), harmed)
				require.Len(t, labelFiles(s.a), filedDays)
			})
		})
	}
}

func TestTheLabelsOfADroppedWriteAreNotTakenFromItsFile(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 50, noon))
		s.a.Flush()
		unsaved := s.Write(scrape("up", 51, noon+1), s.a)[0]
		s.a.Flush()
		s.a.Index()
		dropped := extent.OfWrite(unsaved.Keys, unsaved.ID)
		require.NoError(t, s.a.Store.Drop(context.Background(), extent.ByDay{}.With(unsaved.Day, dropped)))
		require.NoError(t, s.a.Store.Disown(context.Background(), unsaved.Day, dropped))
		require.Len(t, s.pods(everything()), 50)
	})
}

func TestAnswersAreWholeWhenFilesListMoreThanAPageHolds(t *testing.T) {
	tell(t, querytest.Options{BlockBytes: 256, PageRows: 100}, func(s *story) {
		all := s.churn()
		require.Len(t, s.pods(all), filedDays*podsADay)
		all.MinTime = noon - hour
		require.Len(t, s.pods(all), filedDays*podsADay-podsADay/2)
		all.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "pod", "999")}
		require.Len(t, s.whole(s.a, all), filedDays*podsADay-podsADay/2-1)
	})
}
