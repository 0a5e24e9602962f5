package query

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// maxRecounts is how often the holders are asked again for one page's remainder.
	maxRecounts = 4
	// recountPause, times the number of recounts so far, comes before each.
	recountPause = 10 * time.Millisecond
)

// nextPage returns the rows of the lowest keys of want. On those keys, all of
// want was either read or reported as a gap.
func (s *shardRead) nextPage(ctx context.Context) (*scan.Page, error) {
	if s.sel.Plan != nil {
		if p, err := s.nextRolledPage(ctx); p != nil || err != nil {
			return p, err
		}
	}
	raw := s.sel.Raw()
	got, tried := s.readBothSides(ctx, raw)
	var failure error
	began, pause := s.rt.Uptime(), sched.Backoff(recountPause)
	for recounts := 0; ; recounts++ {
		var refused bool
		for rest := s.missing(got); ; rest = s.missing(got) {
			if len(rest) == 0 {
				return got, nil
			}
			sources := s.readable(ctx, rest, tried)
			if len(sources) == 0 {
				break
			}
			if len(got.Read) > 0 {
				s.metrics.remainders.Inc()
			}
			p, spent, err := s.fetch(ctx, sources, s.request(raw, rest))
			switch tried = append(tried, spent...); {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case isFinal(err):
				return nil, err
			case err != nil:
				failure, refused = err, refused || isRefusal(err)
			default:
				got.Merge(p)
			}
		}
		if heard, rest := s.poll.answers(), s.missing(got); s.poll.isFutile(heard.lacking(rest)...) {
			return got, s.giveUp(heard, rest, failure)
		}
		tried = nil
		if refused && s.rt.Uptime()-began < limpPatience && recounts > 0 {
			recounts-- // the rows are there, and their holder only asks for time
			sched.Sleep(ctx, s.rt, pause.Next(recountPause, sparedFor))
		}
		sched.Sleep(ctx, s.rt, time.Duration(recounts)*recountPause)
		heard, err := s.recount(ctx, s.missing(got))
		if err != nil {
			return nil, err
		}
		if failure != nil || recounts > 0 { // the holder that answered first may be the one that cannot be read
			sched.Sleep(ctx, s.rt, s.overdue())
			heard = s.poll.answers()
		}
		// Answers are not simultaneous, so rows that are changing hands can slip through one count.
		waiting, _ := heard.awaited(s.rec)
		rest := s.missing(got)
		hopeless := !rest.Overlaps(heard.held()) && (recounts > 0 || len(waiting) > 0)
		if len(rest) > 0 && (hopeless || recounts == maxRecounts) {
			return got, s.giveUp(heard, rest, failure)
		}
	}
}

// readBothSides begins a portion's first page by reading its closed days and its open ones side by side, if
// no node has both. It also returns the nodes that failed. Later pages read the larger side first,
// since a page ends where the shorter side does, and the rest of the other would be read in vain.
func (s *shardRead) readBothSides(ctx context.Context, raw *scan.Selection) (got *scan.Page, failed []quorum.NodeID) {
	got = &scan.Page{Last: extent.All.Last}
	if s.paged || s.lead == "" || s.ahead != nil {
		return got, nil
	}
	open := s.history(s.poll.answers()).Open
	sides := []extent.ByDay{s.want.Before(open), s.want.Since(open)}
	if len(sides[0]) == 0 || len(sides[1]) == 0 || s.rec.Counts(s.lead) {
		return got, nil
	}
	pages, spent := make([]*scan.Page, len(sides)), make([][]quorum.NodeID, len(sides))
	_ = sched.Each(s.rt, len(sides), len(sides), func(i int) error {
		if sources := s.untried(sides[i], nil).replayedIfAny(); len(sources) > 0 && !sources[0].replaying {
			var err error
			if pages[i], spent[i], err = s.fetch(ctx, sources, s.request(raw, sides[i])); isFinal(err) {
				spent[i] = nil // it is not the node's failure, and will recur
			}
		}
		return nil
	})
	for i, p := range pages {
		if p == nil {
			failed = append(failed, spent[i]...)
		} else {
			got.Merge(p)
		}
	}
	return got, failed
}

// untried returns the other nodes that hold some of want, best first.
func (s *shardRead) untried(want extent.ByDay, tried []quorum.NodeID) sourceList {
	dir := directory{Reader: s.Reader, sel: s.sel, heard: s.poll.answers(), lead: s.lead}
	if dir.pastDays = s.history(dir.heard); s.recounted {
		dir.pastDays.Shelves = nil // every keeper has been asked, so nothing is presumed
	}
	return dir.sources(want).without(tried)
}

// missing returns what a page lacks on its keys. An answer that has come in
// meanwhile, usually the third member's, may show that less is needed.
func (s *shardRead) missing(p *scan.Page) extent.ByDay {
	lacks := func() extent.ByDay { return s.want.Clip(extent.UpTo(p.Last)).Subtract(p.Read) }
	if len(lacks()) == 0 {
		return nil
	}
	s.want = s.needed(s.poll.answers(), s.want)
	return lacks()
}

// needed returns c less what the answers show was not saved or is other tenants'.
func (s *shardRead) needed(heard answers, c extent.ByDay) extent.ByDay {
	if required, ok := heard.required(); ok {
		c = c.Intersect(extent.UnionByDay(required, s.unvouched.Intersect(heard.held())))
	}
	return c.Subtract(heard.unrelated())
}

// recount asks every holder until they hold between them all that is still needed of missing.
// An answer may name further keepers, who are then asked too.
func (s *shardRead) recount(ctx context.Context, missing extent.ByDay) (answers, error) {
	s.recounted = true
	s.prepare(s.holders(s.poll.answers()), true)
	s.poll.ask(ctx, true)
	found := func(heard answers) bool { return len(s.needed(heard, missing).Subtract(heard.held())) == 0 }
	for {
		heard, err := s.hear(ctx, func(heard answers) bool { return found(heard) || len(s.unasked(heard)) > 0 })
		more := s.unasked(heard)
		if err != nil || len(more) == 0 {
			return heard, err
		}
		s.poll.add(ctx, more)
	}
}

// giveUp reports what could not be read, and with it the rest of want that nobody holds.
func (s *shardRead) giveUp(heard answers, missing extent.ByDay, failure error) error {
	lost := extent.UnionByDay(missing, s.want.Subtract(heard.held()))
	s.want = s.want.Subtract(lost)

	waiting, why := heard.awaited(s.rec)
	cause := "no replica holds some writes that may have been saved; see `stemma holes`"
	switch {
	case missing.Overlaps(heard.held()) && failure != nil:
		cause = fmt.Sprintf("the replicas that hold them could not be read (%v)", failure)
	case missing.Overlaps(heard.held()):
		cause = "the replicas that hold them could not read their parts"
	case len(waiting) > 0:
		cause = "the replicas that answered lack some writes (" + why + ")"
	}
	var gaps []Gap
	for _, d := range s.unaccepted(lost) {
		gap := s.gap(s.rec.Keys, cause, waiting)
		minT, maxT := heard.bounds(d.Day, d.Extent)
		gap.MinTime, gap.MaxTime = max(gap.MinTime, minT), min(gap.MaxTime, maxT)
		gaps = append(gaps, gap)
	}
	return s.report(gaps...)
}
