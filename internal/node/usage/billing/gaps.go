package billing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A day is complete only if each of its nodes has an unbroken chain of sheets through it. A sheet follows the one before it in its
// process, and a process's first follows the clean stop of the node's previous start. The chain ends at midnight, or at the present.
// And some chain must come from the day before, since one that begins with a new node says nothing of the hours before it.

// link names a sheet of some node.
type link struct {
	node quorum.NodeID
	mark
}

// start names a process by control's count.
type start struct {
	node  quorum.NodeID
	count uint64
}

func (s span) sheet(number uint64) link { return link{s.Node, mark{Life: s.Life, Number: number}} }

func (s span) seesMidnight() bool { return s.Closes && s.To == extent.DayOf(s.To).End() }

func (s span) stops() bool { return s.Closes && !s.seesMidnight() }

// chains says where some spans begin and end.
type chains struct {
	firsts, lasts map[link]bool
	ended         map[start]bool
}

func chainsOf(spans []span) chains {
	c := chains{map[link]bool{}, map[link]bool{}, map[start]bool{}}
	for _, s := range spans {
		c.firsts[s.sheet(s.First)], c.lasts[s.sheet(s.Last)] = true, true
		if s.stops() {
			c.ended[start{s.Node, s.Start}] = true
		}
	}
	return c
}

// leadTo reports whether s follows one of the spans.
func (c chains) leadTo(s span) bool {
	if s.First > 1 {
		return c.lasts[s.sheet(s.First-1)]
	}
	return c.ended[start{s.Node, s.Start - 1}]
}

// entersFrom reports whether one of a day's spans follows one of the day before.
func entersFrom(before, spans []span) bool {
	return slices.ContainsFunc(spans, chainsOf(before).leadTo)
}

// gapsOf names the breaks in the chains of a day's nodes. Before has the spans of the day before,
// and present the last sheet of each node that has just been asked.
func gapsOf(nodes []quorum.NodeID, spans, before []span, present map[quorum.NodeID]mark) (gaps []string) {
	all := chainsOf(slices.Concat(before, spans))
	// told has the nodes whose chains reach the day's end, or have a note that says where they break off.
	told := map[quorum.NodeID]bool{}
	lacks := func(node quorum.NodeID, when string, times ...any) {
		gaps = append(gaps, fmt.Sprintf("it may lack what %s served ", node)+fmt.Sprintf(when, times...))
	}
	spans = slices.SortedFunc(slices.Values(spans), func(a, b span) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Start, b.Start), cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
	for _, s := range spans {
		if isNew := s.First == 1 && s.Start == 1; !isNew && !all.leadTo(s) {
			lacks(s.Node, "before %s", clock(s.From))
		}
		switch now := present[s.Node]; {
		case s.seesMidnight(), now.Life == s.Life && now.Number <= s.Last:
			told[s.Node] = true
		case !s.stops() && !all.firsts[s.sheet(s.Last+1)]:
			lacks(s.Node, "after %s, until it stopped or was next heard", clock(s.To))
			told[s.Node], all.ended[start{s.Node, s.Start}] = true, true
		}
		nodes = append(nodes, s.Node)
	}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		if !told[node] {
			lacks(node, "if it ran unheard, since it was away when the day ended or is away now")
		}
	}
	return gaps
}

func timeOf(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

func clock(ms int64) string { return timeOf(ms).Format("15:04:05Z") }

// Control's count of starts shows a process that has left no sheet, unless that process never reached control.
// One that serves before it has therefore leaves an empty file, and a process that finds the file begins with a break in its chain.
const uncountedFile = "usage-uncounted"

func (s *Service) findUncounted() bool {
	stamp, err := s.cfg.Dir.Stamp(uncountedFile)
	return err != nil || stamp.File != 0
}

// noteUncounted leaves the file at the process's first count, if control has not counted its start by then.
func (s *Service) noteUncounted() {
	if s.served.Load() || s.served.Swap(true) || s.cfg.View.Start() != 0 {
		return
	}
	file, err := s.cfg.Dir.Create(uncountedFile)
	if err == nil {
		err = errors.Join(file.Close(), s.cfg.Dir.Sync())
	}
	if err != nil {
		s.cfg.Log.Warn("could not note that the tenants' usage has unsaved counts", "error", err)
	}
}

// dropUncounted is for a process whose start control has counted. A file that stays costs only a needless mark.
func (s *Service) dropUncounted() { _ = s.cfg.Dir.Remove(uncountedFile) }
