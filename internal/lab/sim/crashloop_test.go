package sim_test

import (
	"testing"
	"time"
)

func TestANodeInACrashLoopGetsStandIns(t *testing.T) {
	for name, upFor := range map[string]time.Duration{"at its start": 0, "after some heartbeats": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.b)
				for start := range 24 {
					s.a.Kill()
					s.Sleep(5 * time.Second)
					s.a.AwaitServing()
					if s.Sleep(upFor); start > 10 {
						s.Zero(s.seats(s.a), "nobody stands in for a node in a crash loop")
					}
				}
				s.soon(time.Minute, "a start that lasts has the seats back", func() bool { return s.seated(s.a) })
			}, nodes(6), settled)
		})
	}
}
