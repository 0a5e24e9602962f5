package backup_test

import (
	"context"
	"math"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// A tenant is purged up to firstFloor and reopened, and saves rows on two more days. laterFloor is past those.
var firstFloor, laterFloor = firstDay.Start() + 5, (firstDay + 2).Start() + 5

// reopenAt has the cluster purge and reopen a tenant at each floor.
func (c *cluster) reopenAt(floors ...int64) {
	c.purge("acme", floors[len(floors)-1])
	c.outline.Deletions = place.Deletions{"acme": append([]int64{0}, floors...)}
}

func (s *scene) expireSuperseded() error {
	expired, err := s.place.Expire(context.Background(), place.Policy{Keep: 1, Superseded: true})
	s.NoError(err)
	return expired.Err()
}

func TestADeletionThatIsRepeatedAfterAPutBackCostsNoLastCopy(t *testing.T) {
	for name, lastBackup := range map[string]func(*cluster){
		"it is whole": func(c *cluster) { c.mustBackUp() },
		"release 0.7.0 made it": func(c *cluster) {
			c.outline.Deletions = nil
			c.mustBackUp()
		},
		"a retention has raised the floor": func(c *cluster) {
			c.purge("acme", (firstDay + 1).Start())
			c.mustBackUp()
		},
		"it is interrupted": func(c *cluster) {
			c.disk.SetHook(failManifests)
			_, err := c.backUp()
			c.Error(err)
			c.disk.SetHook(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				source := s.newCluster(threeDays...)
				source.reopenAt(firstFloor)
				lastBackup(source)
				source.saved = threeDays[:1]
				source.reopenAt(laterFloor)
				source.mustBackUp()

				_, err := source.restore("", "")
				s.ErrorContains(err, "was not restored (1: acme)")
				s.Equal(map[string][]extent.Day{"other": threeDays}, source.rows)
				source.saved = threeDays
				source.mustBackUp()
				s.ErrorContains(s.expireSuperseded(), "the only copy")
				s.Equal(2, s.filesWith("acme"))

				source.outline.Cuts = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
				source.mustBackUp()
				s.NoError(s.expireSuperseded())
				s.Zero(s.filesWith("acme"))
			})
		})
	}
}

func TestASecondDeletionErasesWhatWasSavedSinceTheFirst(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.reopenAt(firstFloor)
		first := place.ID(source.mustBackUp())
		source.reopenAt(firstFloor, laterFloor)
		source.mustRestore("")
		s.Equal(first.History(), place.ID(source.mustBackUp()).History())
		s.NoError(s.expireToOne())
		s.Zero(s.filesWith("acme"))
	})
}

func TestARestoreOfAPartialBackupIsIncomplete(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.lost = threeDays[:1]
		restored, err := s.newCluster().restore(source.mustBackUp(), "")
		s.NoError(err)
		s.Contains(restored.Incomplete, "is partial")

		source.lost = nil
		restored, err = s.newCluster().restore(source.mustBackUp(), "")
		s.NoError(err)
		s.Empty(restored.Incomplete)
	})
}

func TestADeletionThatAnEarlierControlMayHaveRepeatedCostsNoLastCopy(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.purge("acme", firstFloor)
		source.mustBackUp()
		source.purge("acme", laterFloor)
		_, err := source.restore("", "")
		s.ErrorContains(err, "was not restored (1: acme)")
		source.mustBackUp()
		s.ErrorContains(s.expireSuperseded(), "the only copy")
		s.Equal(2, s.filesWith("acme"))
	})
}

func TestASecondDeletionErasesTheGroupsThatWereLoadedSinceTheFirst(t *testing.T) {
	play(t, func(s *scene) {
		source := annexed{s.newCluster(firstDay, extent.LastingDay), "acme", extent.LastingDay.Start()}
		var histories []place.History
		for i, floors := range [][]int64{{firstFloor}, {firstFloor, laterFloor}} {
			source.reopenAt(floors...)
			groups := place.Cut{Tenant: rows.AnnexOf("acme"), Before: extent.LastingDay.Start() - 5 + 10*int64(i)} // its one row is between the two
			source.outline.Purges = append(source.outline.Purges, groups)
			made, err := backup.Create(context.Background(), source, s.place, func(int64) {})
			s.NoError(err)
			histories = append(histories, made.ID.History())
		}
		s.Equal(histories[0], histories[1])
		source.mustRestore("")
	})
}

func TestAReopeningIsFoundWithoutItsManifest(t *testing.T) {
	for _, isFirst := range []bool{false, true} {
		play(t, func(s *scene) {
			source := s.newCluster(threeDays...)
			if !isFirst {
				source.mustBackUp()
			}
			source.reopenAt(firstFloor)
			s.disk.Flip(placeDir, source.mustBackUp()+".backup", 9)
			found, err := s.place.Reopening(context.Background(), "acme")
			s.NoError(err)
			s.Equal(firstFloor, found.Floor)
			s.Equal(source.outline.Cluster.String(), found.Cluster)
			_, err = s.place.Reopening(context.Background(), "other")
			s.ErrorContains(err, "cannot be read")
		})
	}
}
