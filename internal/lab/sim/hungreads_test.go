package sim_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

func TestReadsThatS3HangsOnKeepNoPlacesOnceTheirQueriesHaveEnded(t *testing.T) {
	play(t, func(s *story) {
		const queries = 24
		s.saveParts(3, s.Hosts...)
		s.Sleep(time.Minute)
		all := query.Request{Tenant: s.Series[0].Tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
		recent := all
		recent.MinTime = s.a.Process.Now().Add(-30 * time.Second).UnixMilli()
		s.save(s.a)

		s.lifts = append(s.lifts, s.a.HangObject(s.a.Parts()[0].Name))
		answered := 0
		for range queries {
			s.a.Process.Go(func() {
				if _, err := s.a.Node.Reader.Select(context.Background(), all); err == nil {
					answered++
				}
			})
		}
		s.Sleep(time.Second)
		s.Zero(answered, "they have not met the part")
		s.Sleep(2 * time.Second)
		s.Equal(queries, answered, "by another replica")
		s.within(time.Second, func() { s.NoError(s.Query(s.a, recent)) })
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}
