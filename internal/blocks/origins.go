package blocks

import (
	"context"
	"fmt"
	"sync"

	"github.com/prometheus/prometheus/storage"
)

// origin is a series of a block, with the times of its rows other than stale markers.
type origin struct {
	// source stands for its own labels, and for those of its server.
	source [2]seriesID
	ref    storage.SeriesRef
	times  interval
	// markers are the times of its stale markers before and after those.
	markers []int64
}

// origins has the series of some blocks that each series of the cluster is made of.
type origins map[seriesID][]origin

// neighbourhood is what a span shares with the others of its tenant that have some of its time.
type neighbourhood struct {
	// near includes the span itself.
	near []*span
	// mu is the tenant's. It guards the fields below.
	mu *sync.Mutex
	// admitted is kept until all that are near have ended.
	admitted origins
	ended    bool
	// recall is set for a span of an earlier run, and fills admitted.
	recall func() error
}

// introduce tells each of a tenant's spans which are near.
func introduce(spans []*span) {
	mu := new(sync.Mutex)
	for _, s := range spans {
		s.mu, s.admitted = mu, origins{}
		for _, other := range spans {
			if overlap(s.times, other.times) {
				s.near = append(s.near, other)
			}
		}
	}
}

// admit refuses a block if the rows of one of its series would be mixed with another's. A series that only follows
// another, as after a change of the scraper's labels, is joined to it. It returns how many are.
func (s *span) admit(from *reader, fresh origins) (joined int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, own := range fresh {
		var others []origin
		for _, near := range s.near {
			others = append(others, near.admitted[id]...)
		}
		for _, next := range own {
			var follows int
			for _, other := range others {
				if other.source == next.source {
					continue
				}
				if follows = 1; overlap(other.times, next.times) {
					return 0, from.refuseMixing(next.ref)
				}
			}
			others, joined = append(others, next), joined+follows
		}
	}
	for id, own := range fresh {
		s.admitted[id] = append(s.admitted[id], own...)
	}
	return joined, nil
}

func (r *reader) refuseMixing(ref storage.SeriesRef) error {
	s, err := r.series(ref)
	if err != nil {
		return err
	}
	return fmt.Errorf("%.200s and another series of the same time would both become %.200s; import the block alone, with a --label that keeps them apart", s.own, s.labels)
}

// end frees the origins that no span needs any more.
func (s *span) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended, s.previews = true, nil
	for _, near := range s.near {
		needed := false
		for _, other := range near.near {
			needed = needed || !other.ended
		}
		if !needed {
			near.admitted = nil
		}
	}
}

// passOver ends a span that an earlier run has imported. It is read again only if one that is near has yet to be.
func (r *run) passOver(ctx context.Context, s *span) {
	r.note(func(report *Report) { report.pass(Earlier, s.blocks...) })
	s.recall = sync.OnceValue(func() error {
		for _, b := range s.blocks {
			err := b.read(ctx, r.Source, func(from *reader) error {
				c, err := from.survey(ctx, s.times)
				if err == nil {
					_, err = s.admit(from, c.origins)
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("comparing it with %s: %w", b.name(), err)
			}
		}
		return nil
	})
	s.end()
}

func (s *span) recallNear() error {
	for _, near := range s.near {
		if near.recall != nil && near.recall() != nil {
			return near.recall()
		}
	}
	return nil
}
