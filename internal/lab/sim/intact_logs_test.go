package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestAnIntactLogOfACrashHoldsUpNoPurge(t *testing.T) {
	for name, befall := range map[string]func(*story){
		"a loss of other rows is accepted": func(s *story) {
			rotAll(s.Hosts...)
			s.Converge()
			s.NotEmpty(s.Holes(s.a).Accepted)
		},
		"a forgotten node has no successor": func(s *story) {
			s.c.Destroy()
			s.Forget(s.c.ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveAged(3 * oneDay)
				for _, h := range s.Hosts {
					s.NoError(h.Flush())
					h.Node.Store.DropLog()
				}
				s.Sleep(10 * time.Second)
				s.save(s.a)
				s.a.Kill()
				logs := logsOf(s.a)
				s.a.AwaitServing()
				befall(s)
				s.NoError(s.DeleteTenant(deleteNow))
				s.Sleep(10 * time.Minute)
				s.NotContains(logsOf(s.a), logs[0], "the log of the crash stays")
				for !s.c.Running() && len(s.Hosts) < 6 { // the sixth is in its zone
					s.AddHost().AwaitServing()
				}
			}, namesakes, oneControl, partsOnly)
		})
	}
}

func TestALossAfterANodeHasCaughtUpKeepsNoIntactLog(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.a.Kill()
		logs := logsOf(s.a)
		s.a.AwaitServing()
		s.Sleep(time.Minute)
		s.Contains(logsOf(s.a), logs[0])

		s.a.Stop()
		s.NoError(s.Write(s.b, s.NewRows(s.World.Now().AddDate(0, 0, -1), s.Series...)))
		for _, h := range s.allBut(s.a) {
			s.NoError(h.Flush())
			h.Node.Store.DropLog()
		}
		s.Sleep(10 * time.Second)
		rotAll(s.b, s.c)
		s.a.AwaitServing()
		s.Converge()
		s.NotEmpty(s.Holes(s.a).Accepted)
		s.NoError(s.a.Flush())
		s.Sleep(10 * time.Minute)
		s.NotContains(logsOf(s.a), logs[0])
	}, func(s *sim.Settings) { s.Tuning.KeepLog = 5 * time.Minute })
}
