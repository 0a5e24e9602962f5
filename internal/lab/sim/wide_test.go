package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// The simulator has no limit on CPU. A bucket that takes nothing stands in for a slow flush.
func TestWideSeriesLeaveTheLastOfTheHeadsToOtherTenants(t *testing.T) {
	const maxHeadBytes, seconds, perSecond, perWrite = 1 << 20, 20, 5, 20
	for name, coordinatorsBytes := range map[string]int64{"all fill": maxHeadBytes, "the coordinator has room": 0} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.a.Tuning.MaxHeadBytes = coordinatorsBytes
				s.a.Kill()
				s.a.Start()
				s.Converge()
				flushes := false
				for _, h := range s.Hosts {
					h.Disk.SetHook(func(op simdisk.Op) error {
						if !flushes && op.Dir == sim.BucketDir && op.Kind == simdisk.Write {
							return errors.New("503 Slow Down")
						}
						return nil
					})
				}
				sent, refused, wide := 0, 0, s.Series[0].Tenant
				small := s.otherTenantOfTheShard()
				outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(i int) error {
					if i%perSecond == 0 {
						return s.Write(s.b, s.NewRows(s.World.Now(), small))
					}
					series := make([]*rows.Series, perWrite)
					for j := range series {
						sent++
						series[j] = rows.NewSeries(wide, rows.EncodeLabels(labels.FromStrings("__name__", "m", "text", strings.Repeat(fmt.Sprintf("%09d", sent), 100))))
					}
					if s.Write(s.a, s.NewRows(s.World.Now(), series...)) != nil {
						refused++
					}
					return nil
				})
				for i, o := range outcomes {
					s.NoError(o.err, "request %d", i)
				}
				s.Positive(refused, "the heads never filled")
				flushes = true
			}, onS3, func(s *sim.Settings) { s.Tenants, s.SeriesPerTenant, s.Tuning.MaxHeadBytes = 200, 1, maxHeadBytes })
		})
	}
}
