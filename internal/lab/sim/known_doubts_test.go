package sim_test

import (
	"testing"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownNodesThatNeverRestartedAreNotInDoubt(t *testing.T) {
	const history = 163
	knownbug.MayFail(t, "needless-doubts", "no node has restarted", func(t *testing.T) {
		playSeed(t, history, func(s *story) {
			r := newRivalry(s, history)
			r.rage()
			s.Empty(s.Holes(s.a).Doubts, "no node has restarted")
			r.undoAll()
		}, namesakes, oneControl, patientControl)
	})
}
