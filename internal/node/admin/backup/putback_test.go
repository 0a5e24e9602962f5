package backup_test

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

var everyRow = map[string][]extent.Day{"acme": threeDays, "other": threeDays}

// afterAPurge returns a cluster that was backed up, and has then purged two days of a tenant.
func (s *scene) afterAPurge() *cluster {
	source := s.newCluster(threeDays...)
	source.mustBackUp()
	source.purge("acme", (firstDay + 2).Start())
	return source
}

// putBack has the whole site start from a copy that is older than its purges.
func (c *cluster) putBack() { c.outline.Purges, c.outline.Cuts = nil, nil }

func TestBackupsOfASiteThatWasPutBackHaveTheRowsThatHadBeenPurged(t *testing.T) {
	for name, afterPurge := range map[string]func(*cluster){
		"the older backup stays": func(c *cluster) { c.mustBackUp() },
		"the older backup expires": func(c *cluster) {
			c.mustBackUp()
			c.NoError(c.expireToOne())
		},
		"the backup is interrupted": func(c *cluster) {
			c.disk.SetHook(func(op simdisk.Op) error {
				if strings.Contains(op.Name, ".backup") && op.Kind == simdisk.Write {
					return syscall.EIO
				}
				return nil
			})
			_, err := c.backUp()
			c.Error(err)
			c.disk.SetHook(nil)
		},
		"the manifest is damaged": func(c *cluster) {
			made := c.mustBackUp()
			c.NoError(c.expireToOne())
			c.disk.Flip(placeDir, made+".backup", 9)
		},
		"the rows cannot be had at first": func(c *cluster) {
			c.mustBackUp()
			c.NoError(c.expireToOne())
			c.putBack()
			c.lost = threeDays
			made, err := c.backUp()
			c.NoError(err)
			c.Equal(place.Partial, made.State)
			c.lost = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				source := s.afterAPurge()
				afterPurge(source)
				source.putBack()
				s.Equal(everyRow, s.allRowsOf(source.mustBackUp()))
				for range 2 {
					made, err := source.backUp()
					s.NoError(err)
					s.Zero(made.Copied, "they are copied once")
					s.NoError(s.expireToOne())
					s.Equal(everyRow, s.allRowsOf(string(made.ID)))
				}
				verified, err := s.place.Verify(context.Background(), "")
				s.NoError(err)
				s.Equal(place.Whole, verified.Backups[0].State)
			})
		})
	}
}

func TestLastCopiesOutliveASiteThatIsPutBack(t *testing.T) {
	for expired, want := range map[bool][]extent.Day{false: threeDays, true: threeDays[2:]} {
		play(t, func(s *scene) {
			source := s.afterAPurge()
			if source.mustBackUp(); expired {
				s.NoError(s.expireToOne())
			}
			source.putBack()
			source.loseAll()
			for range 2 {
				made := source.mustBackUp()
				s.NoError(s.expireToOne())
				s.Equal(map[string][]extent.Day{"acme": want, "other": threeDays}, s.allRowsOf(made))
			}
		})
	}
}
