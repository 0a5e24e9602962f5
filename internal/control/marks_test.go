package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestALateRestoreMarksNothingThatALaterOneHasLifted(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		pending := []quorum.Loss{{MaxTime: quorum.Lasting.MaxTime, Unrestored: &quorum.Unrestored{Pending: true, Keys: extent.Ranges{extent.All}}}}
		first := wire.MarkRequest{Add: pending, Basis: &call(w, wire.GetOverview, wire.Empty{}).Epoch}
		call(w, wire.Mark, wire.MarkRequest{Add: []quorum.Loss{{MinTime: 1, MaxTime: quorum.Lasting.MaxTime, Unrestored: pending[0].Unrestored}}})
		call(w, wire.Mark, first) // other changes do not stop it
		call(w, wire.Mark, wire.MarkRequest{Lift: []quorum.Restored{{MaxTime: quorum.Lasting.MaxTime, Ended: []string{""}, Keys: extent.Ranges{extent.All}}}})
		_, err := try(w, wire.Mark, first)
		require.ErrorIs(t, err, wire.ErrLate)
		require.Empty(t, w.first().Losses)
	})
}
