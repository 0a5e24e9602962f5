package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestABackupKeepsAMarkThatARollbackTook(t *testing.T) { endAMark(t, false) }

func TestABackupDropsAMarkThatWasLiftedBeforeARestart(t *testing.T) { endAMark(t, true) }

func endAMark(t *testing.T, lifted bool) {
	t.Helper()
	playLibrary(t, func(l library) {
		at, putBack := l.NewPlace(), l.CopySite()
		l.Converge()
		from, times := quorum.Restore{Source: 1, Backup: "foreign"}, quorum.Lasting
		mark := quorum.Loss{MinTime: times.MinTime, MaxTime: times.MaxTime, Unrestored: &quorum.Unrestored{Restore: from, Keys: extent.Ranges{extent.All}}}
		_, err := l.a.Backups().Mark(context.Background(), &wire.MarkRequest{Add: []quorum.Loss{mark}})
		l.NoError(err)
		l.put("one", "g", "old")
		l.backUp(l.a, at, place.Whole)
		if lifted {
			_, err = l.a.Backups().Mark(context.Background(), &wire.MarkRequest{Lift: []quorum.Restored{{Restore: from, MaxTime: times.MaxTime}}})
			l.NoError(err)
			l.CopySite() // which restarts it
		} else {
			putBack()
		}
		l.Converge()
		l.backUp(l.a, at, place.Whole)
		l.restore(l.a, at)
		l.Sleep(5 * time.Second)
		texts, marked := l.read()
		l.Equal([]string{"one/g old"}, texts)
		l.Equal(!lifted, marked)
	})
}
