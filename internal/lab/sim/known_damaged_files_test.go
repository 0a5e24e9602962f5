package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// purgeBesideADamagedFile deletes a tenant that has rows in a part which no node can read. It returns the copies of that part.
func (s *story) purgeBesideADamagedFile() (files []sim.PartFile) {
	s.saveParts(1, s.Hosts...)
	for _, h := range s.Hosts {
		files = append(files, h.Parts()[0])
		h.Parts()[0].RotFooter()
		h.Kill()
		h.AwaitServing()
	}
	s.Sleep(5 * time.Minute)
	s.acceptEverything()
	s.NoError(s.SetRetention(sim.Doomed, 0)) // no node can read its name any more
	s.NoError(s.DeleteTenant(deleteNow))
	s.Sleep(2 * sim.Deadline)
	return files
}

func TestKnownADamagedFileKeepsNoDeletedTenant(t *testing.T) {
	knownbug.Fails(t, "purged-rows-stay-in-a-damaged-file", `may still have in \S+\.part`, func(t *testing.T) {
		play(t, func(s *story) {
			s.purgeBesideADamagedFile()
			s.NotContains(s.warnings(), "may still have")
		}, namesakes, oneControl, partsOnly)
	})
}

func TestDeletingADamagedFileByHandEndsAPurge(t *testing.T) {
	play(t, func(s *story) {
		for _, f := range s.purgeBesideADamagedFile() {
			f.Delete()
		}
		s.Sleep(2 * sim.Deadline)
		s.NotContains(s.warnings(), "may still have")
	}, namesakes, oneControl, partsOnly)
}
