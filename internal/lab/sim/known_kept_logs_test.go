package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAnIntactLogOfACrashHoldsUpNoPurge(t *testing.T) {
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
			knownbug.Fails(t, "intact-log-keeps-a-deleted-tenant", "the log of the crash stays", func(t *testing.T) {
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
				}, namesakes, oneControl, partsOnly)
			})
		})
	}
}
