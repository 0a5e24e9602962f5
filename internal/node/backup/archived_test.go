package backup_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// tiered is a bucket whose objects all have a class that may archive them.
type tiered struct {
	bucket.Bucket
	archived map[string]bool
	// refusal, if set, replaces the error of an archive.
	refusal error
}

func (b tiered) List(ctx context.Context) ([]disk.Entry, error) {
	entries, err := b.Bucket.List(ctx)
	for i := range entries {
		entries[i].Cold = true
	}
	return entries, err
}

func (b tiered) Open(ctx context.Context, name string) (bucket.Object, error) {
	if b.archived[name] {
		return nil, cmp.Or(b.refusal, fmt.Errorf("in an archive: %w", syscall.ENOMEDIUM))
	}
	return b.Bucket.Open(ctx, name)
}

func TestABackupWithAnArchivedFileIsNotWhole(t *testing.T) {
	ctx := context.Background()
	play(t, func(s *scene) {
		archived := map[string]bool{}
		s.place.Bucket = tiered{s.place.Bucket, archived, nil}
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.mustBackUp()
		again, err := source.backUp()
		s.NoError(err)
		s.Zero(again.Copied, "a class alone costs no copy")

		for _, f := range s.disk.Files(placeDir) {
			archived[f.Name] = strings.Contains(f.Name, "_"+firstDay.String())
		}
		listed, err := s.place.List(ctx)
		s.NoError(err)
		s.Equal(place.Damaged, listed.Backups[1].State)
		s.Contains(listed.Backups[1].Damage[0], "in an archive")
		_, err = target.restore("", "")
		s.ErrorContains(err, "is damaged")
		expired, err := s.place.Expire(ctx, place.Policy{Keep: 1})
		s.NoError(err)
		s.Empty(expired.Backups)

		made, err := source.backUp()
		s.NoError(err)
		s.Equal(place.Whole, made.State)
		s.Less(made.Copied, made.Bytes/2)
		target.mustRestore("")
		s.Equal(threeDays, target.rows["acme"])

		clear(archived)
		listed, err = s.place.List(ctx)
		s.NoError(err)
		s.Equal(place.Whole, listed.Backups[0].State, "its file has been brought back")
	})
}

func TestAnArchivedLastCopyOutlivesExpiries(t *testing.T) {
	play(t, func(s *scene) {
		archived := map[string]bool{}
		s.place.Bucket = tiered{s.place.Bucket, archived, nil}
		source := s.newCluster(threeDays...)
		source.mustBackUp()
		source.loseAll()
		for _, f := range s.disk.Files(placeDir) {
			archived[f.Name] = strings.Contains(f.Name, "_"+firstDay.String())
		}
		var last string
		for range 3 {
			last = source.mustBackUp()
			_, err := s.place.Expire(context.Background(), place.Policy{Keep: 1})
			s.NoError(err)
		}
		clear(archived)
		s.Equal(threeDays, s.allRowsOf(last)["acme"])
	})
}

func TestATierThatIsAwayStopsNoCommand(t *testing.T) {
	play(t, func(s *scene) {
		away, source := map[string]bool{}, s.newCluster()
		s.place.Bucket = tiered{s.place.Bucket, away, errors.New("503 Service Unavailable")}
		for day := firstDay; day < firstDay+40; day++ {
			source.saved = append(source.saved, day)
		}
		first := source.mustBackUp()
		for _, f := range s.disk.Files(placeDir) {
			away[f.Name] = strings.HasSuffix(f.Name, ".rows") && !strings.Contains(f.Name, "_"+firstDay.String())
		}
		listed, err := s.place.List(context.Background())
		s.NoError(err)
		s.Equal(place.Damaged, listed.Backups[0].State)
		target := s.newCluster()
		target.mustRestore(first)
		s.Equal(source.saved[:1], target.rows["acme"])
		s.Equal(source.saved, s.allRowsOf(source.mustBackUp())["acme"])
	})
}

func TestAPassingFaultOfThePlaceDropsNoLastCopy(t *testing.T) {
	ctx := context.Background()
	for _, suffix := range []string{".rows", ".backup"} {
		play(t, func(s *scene) {
			away := map[string]bool{}
			s.place.Bucket = tiered{s.place.Bucket, away, nil}
			source := s.newCluster(threeDays...)
			source.mustBackUp()
			source.loseAll()
			source.mustBackUp()
			_, err := s.place.Expire(ctx, place.Policy{Keep: 1})
			s.NoError(err)
			for _, f := range s.disk.Files(placeDir) {
				away[f.Name] = strings.HasSuffix(f.Name, suffix)
			}
			_, _ = s.place.Verify(ctx, "") // which marks what it cannot read
			source.mustBackUp()
			clear(away)
			last := source.mustBackUp()
			_, err = s.place.Expire(ctx, place.Policy{Keep: 1})
			s.NoError(err)
			s.Equal(threeDays, s.allRowsOf(last)["acme"], suffix)
		})
	}
}
