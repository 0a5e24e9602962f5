package keep

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
)

// answer is what one node last said that it holds of a shelf's closed days.
type answer struct {
	node quorum.NodeID
	held extent.ByDay
	// sizes is that of each day, if this node may have had some to copy. It is only for estimates.
	sizes []daySize
	// unflushed is the late rows that it has taken as a member, and has in no part yet.
	// newest is those of them that its previous answer did not have.
	unflushed, newest extent.ByDay
	// backfilling says that many more are likely to follow.
	backfilling bool
	// inFlight is the ids that it may yet deliver to another member, and stamp its Keeper.Stamp.
	inFlight extent.IDs
	stamp    uint64
	// version and open are those at which it answered, and asked is the uptime of that
	// question. The version is zero if it has never answered.
	version quorum.Epoch
	open    extent.Day
	asked   time.Duration
	// failing says that a later question went unanswered.
	failing bool
}

// heard is a shelf with the answers about it. It is a value: its slices are replaced, never changed.
type heard struct {
	*quorum.Shelf
	answers []answer
	// wants is what this node was to fetch, as a keeper, when it last examined the answers.
	wants []fetch.Want
	// impatient says that it has waited long enough for the members to stop taking late rows.
	impatient bool
	// delivered is rows that were no longer on their way to any member when the answers were asked for.
	delivered extent.ByDay
	// pending is the nodes whose answers were still to come when the others were taken to be examined.
	pending []quorum.NodeID
}

func (h heard) wanting() bool { return len(h.wants) > 0 }

// of returns a node's answer, which holds nothing if there is none.
func (h heard) of(node quorum.NodeID) answer {
	for _, a := range h.answers {
		if a.node == node {
			return a
		}
	}
	return answer{node: node}
}

func (h heard) fails(node quorum.NodeID) bool { return h.of(node).failing }

// unsure reports whether a holder has yet to give its first answer.
func (h heard) unsure() bool {
	return slices.ContainsFunc(h.pending, func(node quorum.NodeID) bool { return h.of(node).version == 0 })
}

// without returns the answers of all other nodes.
func (h heard) without(node quorum.NodeID) []answer {
	return slices.DeleteFunc(slices.Clone(h.answers), func(a answer) bool { return a.node == node })
}

// kept returns what each keeper holds: own for this node, and the last answer for the others.
func (h heard) kept(self quorum.NodeID, own extent.ByDay) (held [quorum.Replicas]extent.ByDay) {
	for i, node := range h.Keepers {
		if node == self {
			held[i] = own
		} else {
			held[i] = h.of(node).held
		}
	}
	return held
}

// shelf is this node's dealings with the other holders of one shelf. Keeper.mu guards it.
//
// It goes round in a cycle. Nodes are put in toAsk, and at askAt they are due, and are asked as soon as
// no other call to them is under way. The answers are examined at examineAt, which puts nodes in toAsk again unless all is well.
type shelf struct {
	heard
	toAsk, due, asking []quorum.NodeID
	// everyone says that toAsk is to be completed with all who may hold something.
	everyone bool
	// lacking is the keepers that will be told that they lack something.
	lacking []quorum.NodeID

	askAt, examineAt, lastAsked time.Duration
	// askedAt is the version at which the last round began.
	askedAt quorum.Epoch
	// pause is how long the next round of questions waits.
	pause time.Duration

	// waiting is that of the last verdict, and waitingSince the uptime from which its patience runs.
	waiting      bool
	waitingSince time.Duration
	// landed is rows that were seen, at the uptime landedAt, to be on their way to nobody. They become delivered.
	landed   extent.ByDay
	landedAt time.Duration
	// rechecking says that the last round was brought forward, to see whether some rows are short of a copy.
	rechecking bool
	// backlog is that of the last verdict, and laggingSince the uptime since which it has had Wants.
	backlog      Backlog
	laggingSince time.Duration
	// surveyed says that the last verdict was a keeper's, and that every holder had answered by then, or failed to.
	surveyed bool
	// unkept is that of the last verdict.
	unkept bool
	// untended says that there are answers on which the store has yet to be changed.
	untended bool
}

func newShelf(record *quorum.Shelf) *shelf {
	return &shelf{heard: heard{Shelf: record}, askAt: never, examineAt: never, lastAsked: -firstPause, pause: firstPause}
}

// file keeps an answer, and has the shelf examined once the others have come or are late.
func (s *shelf) file(now time.Duration, a answer) {
	s.answers, s.asking = append(s.without(a.node), a), exclude(s.asking, a.node)
	s.untended = true
	if len(s.asking) == 0 {
		s.examineAt = now
	} else {
		s.examineAt = min(s.examineAt, max(now, s.lastAsked+stragglerWait))
	}
}

// awaited returns the nodes from which answers are to come, but for those that failed to give their last.
func (s *shelf) awaited() []quorum.NodeID {
	return slices.DeleteFunc(slices.Concat(s.asking, s.due), s.fails)
}

// askEveryone begins a new round of questions as soon as the last one allows.
func (s *shelf) askEveryone(now time.Duration) {
	s.everyone, s.pause = true, firstPause
	s.askAt = min(s.askAt, max(now, s.lastAsked+firstPause))
}

// askEveryoneAfter brings the next round of questions forward, but to no sooner than a gap after the last.
func (s *shelf) askEveryoneAfter(now, gap time.Duration) {
	s.everyone, s.askAt = true, min(s.askAt, max(now, s.lastAsked+gap))
}

// askSoon has one node asked as soon as the last round allows.
func (s *shelf) askSoon(now time.Duration, node quorum.NodeID) {
	s.toAsk, s.askAt = include(s.toAsk, node), min(s.askAt, max(now, s.lastAsked+firstPause))
}

// askAgain has some nodes asked after the present pause, unless they are being asked now.
func (s *shelf) askAgain(now time.Duration, nodes ...quorum.NodeID) {
	for _, node := range nodes {
		if !slices.Contains(s.asking, node) && !slices.Contains(s.due, node) {
			s.toAsk = include(s.toAsk, node)
		}
	}
	if len(s.toAsk) > 0 {
		s.askAt = min(s.askAt, now+s.pause)
	}
}

// include returns the list with those of the nodes that it lacks.
func include(list []quorum.NodeID, nodes ...quorum.NodeID) []quorum.NodeID {
	for _, node := range nodes {
		if !slices.Contains(list, node) {
			list = append(list, node)
		}
	}
	return list
}

// exclude returns the list less a node.
func exclude(list []quorum.NodeID, node quorum.NodeID) []quorum.NodeID {
	return slices.DeleteFunc(list, func(n quorum.NodeID) bool { return n == node })
}
