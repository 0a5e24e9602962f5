package backup_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// failReads makes some files of the place unreadable, and all others readable.
func (s *scene) failReads(names ...string) {
	s.disk.SetHook(func(op simdisk.Op) error {
		if slices.Contains(names, op.Name) {
			return syscall.EIO
		}
		return nil
	})
}

func TestAnUnreadLastCopyOutlivesABackupWithAGap(t *testing.T) {
	lastDay := threeDays[2]
	for name, gap := range map[string]query.Gap{
		"on another day": {Shard: extent.All, MinTime: lastDay.Start(), MaxTime: lastDay.End(), Cause: "an operator accepted their loss", Accepted: true},
		"that passes":    {Shard: extent.All, MaxTime: lastDay.End(), Cause: "no member answered"},
	} {
		for earlier := range 2 {
			for nights := range 3 {
				t.Run(fmt.Sprint(name, earlier, nights), func(t *testing.T) {
					play(t, func(s *scene) {
						site := s.newCluster(threeDays...)
						for range earlier {
							site.mustBackUp()
						}
						manifest, file := site.mustBackUp()+".backup", s.firstDaysFile()
						s.NoError(s.expireToOne())
						site.saved, site.doubts = threeDays[1:], []query.Lack{{Gap: gap}}
						s.failReads(manifest, file)
						site.mustBackUp()
						site.doubts = nil
						for range nights {
							s.failReads(file)
							site.mustBackUp()
						}
						s.failReads()
						if err := s.expireToOne(); gap.Accepted || nights > 0 {
							s.ErrorContains(err, file)
						}
						s.Equal(file, s.firstDaysFile(), "the last copy is gone")

						last := site.mustBackUp()
						s.NoError(s.expireToOne())
						s.Equal(threeDays, s.allRowsOf(last)["acme"])
					})
				})
			}
		}
	}
}

func TestAnUnreadFileGoesIfTheClusterHadItsRows(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		manifest, file := site.mustBackUp()+".backup", s.firstDaysFile()
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: threeDays[2].Start(), MaxTime: threeDays[2].End(), Accepted: true}}}
		s.failReads(manifest, file)
		site.mustBackUp()
		s.failReads()
		s.NoError(s.expireToOne())
		s.Equal(len(threeDays), s.filesWith("acme"))
	})
}
