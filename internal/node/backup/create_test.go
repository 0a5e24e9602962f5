package backup_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestABackupCopiesTheRowsThatEndAGapWhileItRuns(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays[:2]...)
		source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: threeDays[2].End()}}}
		source.onRead = func() error { // a salvage settles the doubt
			source.saved, source.doubts, source.onRead = threeDays, nil, nil
			return errors.New("connection reset")
		}
		made, err := source.backUp()
		s.NoError(err)
		s.Equal(place.Whole, made.State)
		s.Equal(threeDays, s.allRowsOf(string(made.ID))["acme"])
	})
}

func TestABackupBesideALastingGapLeavesLaterWritesToTheNext(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(firstDay)
		source.lost, source.doubts = source.saved, []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End()}}}
		source.onRead = func() error {
			source.saved = append(source.saved, source.saved[len(source.saved)-1]+1)
			return nil
		}
		made, err := source.backUp()
		s.NoError(err)
		s.Equal(place.Partial, made.State)
		s.Zero(made.Bytes)
	})
}

func TestAFileThatIsTooLargeForThePlaceIsAGap(t *testing.T) {
	play(t, func(s *scene) {
		s.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && strings.Contains(op.Name, "_"+firstDay.String()) {
				return syscall.EFBIG
			}
			return nil
		})
		made, err := s.newCluster(threeDays...).backUp()
		s.NoError(err)
		s.Equal(place.Partial, made.State)
		s.Len(made.Gaps, 1)
		s.Equal(firstDay.Start(), made.Gaps[0].MinTime)
	})
}
