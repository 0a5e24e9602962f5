package sim_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// replaceByAnother puts in a file's place an intact part of the same size, with another id.
func (s *story) replaceByAnother(h *sim.Host, f sim.PartFile) {
	var file bytes.Buffer
	w, footer := part.NewWriter(&file, 0), *f.Footer
	s.NoError(w.AddBlocks(f.Blocks, h.Disk.Bytes(sim.BucketDir, f.Name)[:part.Bytes(f.Blocks)]))
	footer.ID++
	_, err := w.Finish(footer)
	s.NoError(err)
	s.EqualValues(f.Size, file.Len())
	f.RotFooter() // so that the ledger expects the damage
	h.Disk.Put(sim.BucketDir, f.Name, file.Bytes())
}

func TestASourceFindsTheDamageThatItHasSent(t *testing.T) {
	harms := map[string]func(*story, sim.PartFile){
		"a block":      func(_ *story, f sim.PartFile) { f.RotBlock(len(f.Blocks) / 2) },
		"a footer":     func(_ *story, f sim.PartFile) { f.RotFooter() },
		"cut short":    func(_ *story, f sim.PartFile) { f.Truncate() },
		"another part": func(s *story, f sim.PartFile) { s.replaceByAnother(s.a, f) },
	}
	for how, sent := range map[string]struct {
		series            int
		least, cycleBytes int64
	}{"tiny": {series: 40}, "with its footer": {series: 1000, least: store.MinSentBytes}, "in slices": {series: 40, cycleBytes: 500}} {
		for name, harm := range harms {
			t.Run(how+"/"+name, func(t *testing.T) {
				play(t, func(s *story) {
					s.c.Stop()
					s.saveParts(1, s.a, s.b)
					file := s.a.Parts()[0]
					s.GreaterOrEqual(file.Size, sent.least)
					harm(s, file)
					offers := calls(s.c, "repair.offer")
					lift := s.drop(func(p simnet.Packet) bool { return offers(p) && p.To == s.b.Addr })
					s.drop(fetches(s.a))
					s.c.AwaitServing()
					s.Sleep(15 * time.Second)
					s.True(slices.ContainsFunc(s.a.Node.Store.Parts(), func(p store.PartStatus) bool { return p.File == file.Name && p.Quarantined }))
					s.CheckDisks()
					lift()
					s.unaided()
				}, partsOnly, idleCompactor, patientControl, func(set *sim.Settings) {
					set.SeriesPerTenant, set.Tuning.RepairCycleBytes = sent.series, sent.cycleBytes
				})
			})
		}
	}
}
