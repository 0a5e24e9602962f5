package member

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A node whose count of commits does not reach control lodges it with a few witnesses, which store it.
// Its next start collects it and shows it to control, so a disk from that time is known to be old (rule 9).
// Control asks the witnesses that did not answer, once they are back.

const (
	// lodgeAfter is how long control has to take a count.
	lodgeAfter = time.Second
	// lodgings is how many of the node's witnesses get it. A start asks them all.
	lodgings = 3
	// lodgeTimeout bounds those calls, which a start and a stop wait for.
	lodgeTimeout = 500 * time.Millisecond
)

var lodgeCount = rpc.NewMethod[wire.LodgedCount, wire.Empty]("member.lodge")

// lodgedCounts has the counts that other nodes have lodged here: the last of each of their latest starts, in order.
type lodgedCounts struct {
	mu      sync.Mutex
	of      map[quorum.NodeID][]wire.LodgedCount
	changed sched.Signal
}

func serveLodgedCounts(endpoint *rpc.Endpoint, stored []byte) *lodgedCounts {
	l := decodeLodgedCounts(stored)
	lodgeCount.Handle(endpoint, l.take)
	wire.Collect.Handle(endpoint, l.give)
	return l
}

func decodeLodgedCounts(stored []byte) *lodgedCounts {
	l := &lodgedCounts{of: map[quorum.NodeID][]wire.LodgedCount{}, changed: sched.NewSignal()}
	if counts, err := rpc.Decode[[]wire.LodgedCount](stored); err == nil {
		for _, count := range *counts {
			l.of[count.Node] = append(l.of[count.Node], count)
		}
	}
	return l
}

func (l *lodgedCounts) encode() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var counts []wire.LodgedCount
	for _, id := range slices.Sorted(maps.Keys(l.of)) {
		counts = append(counts, l.of[id]...)
	}
	return rpc.Encode(counts)
}

// rememberLodged keeps the counts of other nodes on the disk, so that they outlive a power cut.
func (s *Session) rememberLodged(ctx context.Context) {
	for ctx.Err() == nil && s.rt.Wait(ctx, s.lodged.changed, sched.Forever) {
		_ = s.persevere(ctx, "store the counts of witnesses", func() error { // it fails only if the node is stopping
			counts, err := s.lodged.encode()
			if err != nil {
				return err
			}
			return s.Store.SetLodged(counts)
		})
	}
}

func (l *lodgedCounts) take(_ context.Context, count *wire.LodgedCount) (*wire.Empty, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if kept := l.of[count.Node]; len(kept) == 0 || compareCounts(*count, kept[len(kept)-1]) > 0 {
		kept = append(slices.DeleteFunc(kept, count.SameStart), *count)
		l.of[count.Node] = kept[max(0, len(kept)-wire.KeptStarts):]
		l.changed.Notify()
	}
	return &wire.Empty{}, nil
}

func (l *lodgedCounts) give(_ context.Context, id *quorum.NodeID) (*wire.Lodged, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := l.of[*id]
	if len(kept) == 0 {
		return &wire.Lodged{}, nil
	}
	return &wire.Lodged{LodgedCount: kept[len(kept)-1], Earlier: slices.Clone(kept[:len(kept)-1])}, nil
}

func compareCounts(a, b wire.LodgedCount) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Start, b.Start), cmp.Compare(a.Commits, b.Commits))
}

// lodge gives witnesses the counts that control has not stored, once it stops taking them.
func (s *Session) lodge(ctx context.Context) {
	var lodged uint64
	for ctx.Err() == nil {
		grown, commits := s.Store.Changes(), s.Store.Commits()
		if commits <= max(lodged, s.countStored.Load()) {
			s.rt.Wait(ctx, grown, sched.Forever)
			continue
		}
		began := s.rt.Uptime()
		if sched.Sleep(ctx, s.rt, s.View.endpoint.Stretch(lodgeAfter)) && commits > s.countStored.Load() && time.Duration(s.countedAt.Load()) < began {
			lodged = s.lodgeOnce(ctx)
		}
	}
}

// lodgeOnce returns the count that it has lodged, or 0 if that should be tried again.
func (s *Session) lodgeOnce(ctx context.Context) uint64 {
	ctx, cancel := s.rt.WithTimeout(ctx, s.View.endpoint.Stretch(lodgeTimeout))
	defer cancel()
	t := s.testimony()
	count := &wire.LodgedCount{Node: t.Node, Disk: t.Disk, Generation: t.Generation, Start: t.Start, Commits: t.Commits}
	var well, suspects []quorum.Node
	for _, n := range quorum.Witnesses(s.Self, t.Nodes) {
		if !s.View.Suspect(n.ID) {
			well = append(well, n)
		} else if !s.View.endpoint.Unreachable(n.ID) {
			suspects = append(suspects, n)
		}
	}
	witnesses := append(quorum.Witnesses(s.Self, well), suspects...) // spread over the zones again
	took := make([]bool, min(len(witnesses), lodgings))
	_ = sched.Each(s.rt, len(took), lodgings, func(i int) error {
		_, err := lodgeCount.Call(ctx, s.View.endpoint, rpc.Address(witnesses[i]), count)
		took[i] = err == nil
		return nil
	})
	if len(took) == 0 || slices.Contains(took, false) {
		return 0
	}
	return count.Commits
}

// collectLodged raises latest to what an earlier start has lodged with the unheard ones of all its witnesses, and returns those that did not answer.
// Its patience counts from the uptime began.
func (s *Session) collectLodged(ctx context.Context, unheard []quorum.Node, all int, latest *wire.LodgedCount, began time.Duration) []quorum.Node {
	for pause := sched.Backoff(0); ; {
		unheard = s.askLodged(context.WithoutCancel(ctx), unheard, latest) // a start that is told to stop still registers
		if s.rt.Uptime() >= began+s.patienceFor(unheard, all) || !sched.Sleep(ctx, s.rt, pause.Next(firstRetry, lodgeTimeout)) {
			return unheard
		}
	}
}

func (s *Session) askLodged(ctx context.Context, witnesses []quorum.Node, latest *wire.LodgedCount) (silent []quorum.Node) {
	ctx, cancel := s.rt.WithTimeout(ctx, lodgeTimeout)
	defer cancel()
	var mu sync.Mutex
	_ = sched.Each(s.rt, len(witnesses), quorum.MaxWitnesses, func(i int) error {
		count, err := wire.Collect.Call(ctx, s.View.endpoint, rpc.Address(witnesses[i]), &s.Self.ID)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			silent = append(silent, witnesses[i])
		} else if compareCounts(count.LodgedCount, *latest) > 0 {
			*latest = count.LodgedCount
		}
		return nil
	})
	return silent
}

// countGap is the least time between two reports of the commit count.
const countGap = 500 * time.Millisecond

// count tells control how many commits the disk has made, soon after each and until that is stored. Control can
// recognise an old copy of the disk only by a higher count, and heartbeats are seconds apart.
func (s *Session) count(ctx context.Context) {
	for ctx.Err() == nil {
		grown := s.Store.Changes()
		report := &wire.CommitCount{Identity: s.identity(), Commits: s.Store.Commits()}
		if report.Commits == s.countStored.Load() {
			s.rt.Wait(ctx, grown, sched.Forever)
			continue
		}
		began, gap := s.rt.Uptime(), countGap
		reply, err := ask(ctx, s, wire.Count, report, callTimeout)
		if err == nil && !reply.Unstored {
			s.countStored.Store(report.Commits)
		}
		if err == nil && !reply.Stuck {
			s.countedAt.Store(int64(s.rt.Uptime()))
		}
		if s.rt.Uptime()-began > countGap { // control is behind, and needs its time for heartbeats, which have the count too
			gap = s.View.endpoint.Stretch(gap)
		}
		sched.Sleep(ctx, s.rt, gap)
	}
}
