package backup_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// The blocks of the first read may have been erased by a purge that the site has lost by the next look.
func TestABackupTrustsNoLookAtASiteThatMayHaveBeenPutBack(t *testing.T) {
	play(t, func(s *scene) {
		source, reads := s.newCluster(firstDay), 0
		source.outline.Tenure = 1
		source.onRead = func() error {
			reads++
			source.outline.Tenure = 2
			return nil
		}
		made, err := source.backUp()
		s.NoError(err)
		s.Equal(place.Whole, made.State)
		s.Equal(2, reads)
	})
}

// doubting is a cluster whose node doubts the time, since its machine's clock has jumped ahead. The command runs there too.
type doubting struct {
	*cluster
	jump time.Duration
}

func (d doubting) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := d.cluster.Outline(ctx, req)
	outline.Now, outline.InDoubt = outline.Now-d.jump.Milliseconds(), true
	return outline, err
}

func TestABackupIsNotDatedByAClockThatHasJumped(t *testing.T) {
	play(t, func(s *scene) {
		const jump = 60 * 24 * time.Hour
		made, err := backup.Create(context.Background(), doubting{s.newCluster(firstDay), jump}, s.place, func(int64) {})
		s.NoError(err)
		s.WithinDuration(s.rt.Now().Add(-jump), made.Began, time.Minute)
	})
}
