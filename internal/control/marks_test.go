package control_test

import (
	"strings"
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

// Control could not be founded again with more than fits in a transaction.
func TestMarksThatControlCouldNotStoreAreRefused(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		large := func(at int64) wire.MarkRequest {
			u := &quorum.Unrestored{Pending: true, Keys: extent.Ranges{w.first().Keys}}
			return wire.MarkRequest{Add: []quorum.Loss{{MinTime: at, MaxTime: at, Reason: strings.Repeat("x", wire.MaxMarkBytes*2/3), Unrestored: u}}}
		}
		call(w, wire.Mark, large(10))
		call(w, wire.Mark, large(10)) // the same again adds nothing
		_, err := try(w, wire.Mark, large(20))
		require.ErrorIs(t, err, wire.ErrRefused)
		require.Len(t, w.first().Losses, 1)
		call(w, wire.Mark, wire.MarkRequest{Abandon: true})
		call(w, wire.Mark, large(20))
	})
}
