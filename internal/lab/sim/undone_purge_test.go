package sim_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

func TestAnUndonePurgeIsMadeGoodInAPartWithALastCopy(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.UndoSeries(s.takeBackAPurge(true)))
		s.unaided()
	}, partsOnly, func(s *sim.Settings) { s.SeriesDeletions = true })
}

// purgeALastCopy is takeBackAPurge, but the write that only a has had a row of the marker too.
func (s *story) purgeALastCopy() *sim.Deletion {
	s.saveParts(1, s.Hosts...)
	s.c.Kill()
	s.save(s.a)
	s.NoError(s.a.Flush())
	return s.purgeAndForgetIt()
}

func TestTheUndoOfAPurgeSaysThatRowsMayBeErased(t *testing.T) {
	play(t, func(s *story) {
		deletion := s.takeBackAPurge(false)
		s.NoError(s.Operate(func(ctx context.Context, n *node.Node) error {
			reply, err := n.Admin.UndoSeries(ctx, deletion.IDs[0])
			if err == nil && !strings.Contains(reply.Message, "do not come back") {
				return errors.New(reply.Message)
			}
			return err
		}))
		s.NoError(s.UndoSeries(deletion)) // for the ledger
	}, partsOnly, func(s *sim.Settings) { s.SeriesDeletions = true })
}

func TestKnownAnUndonePurgeMarksTheRowsThatItCannotBringBack(t *testing.T) {
	knownbug.Fails(t, "undone-purge-on-an-old-disk", `three copies, but only \[\] have .*leaked@`, func(t *testing.T) {
		play(t, func(s *story) {
			s.NoError(s.UndoSeries(s.purgeALastCopy()))
			s.unaided()
		}, partsOnly, func(s *sim.Settings) { s.SeriesDeletions = true })
	})
}
