package sim_test

import (
	"testing"
	"time"
)

func TestShortBytesAreThoseOfTheShortWrites(t *testing.T) {
	for name, harm := range map[string]func(*story){
		"a member is down":  func(s *story) { s.a.Kill() },
		"a member is empty": func(s *story) { s.drop(calls(s.a, "repair.offer")); s.a.Wipe(); s.a.AwaitServing() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(1, s.a, s.b, s.c)
				size := s.b.Parts()[0].Size
				harm(s)
				s.Sleep(30 * time.Second)
				for range 100 { // these have three copies
					s.NoError(s.Write(s.b, s.NewRows(s.World.Now(), s.Series[0])))
					s.Sleep(time.Second)
				}
				s.InEpsilon(size, s.Status(s.b).BytesOnTwoCopies, 0.1)
				s.a.Start()
			}, nodes(6), patient)
		})
	}
}
