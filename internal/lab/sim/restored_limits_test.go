package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestLimitsFromAPartialBackupRejectNothingUntilTheyAreSettled(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.StartLimits().Set(s.a))
		tell := func(req wire.MarkRequest) {
			_, err := s.a.Backups().Mark(context.Background(), &req)
			s.NoError(err)
			s.Sleep(5 * time.Second)
		}
		for _, partial := range []bool{false, true} {
			gap := &quorum.Unrestored{Restore: quorum.Restore{Source: 1, Backup: "1"}, Keys: extent.Ranges{extent.All}, Unaccepted: partial}
			tell(wire.MarkRequest{Add: []quorum.Loss{{MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(), Unrestored: gap}}})
			s.Equal(!partial, s.confirms(s.b))
		}
		tell(wire.MarkRequest{Settle: true})
		s.True(s.confirms(s.b))
	})
}
