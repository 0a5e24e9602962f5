package placement

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A seat that moves costs CPU for a while: its new member opens connections, and is sent and
// indexes every series afresh. When a whole zone's seats move at once, that doubles a busy
// fleet's work. So such moves are paced, by a clock that each of them winds forward.
const (
	// standInSpread and returnSpread are how long a seat of every shard takes to move. Until the first
	// is over some shards cannot outlive another failure. Nothing but the zone's clients waits for the second.
	standInSpread, returnSpread = 15 * time.Second, 35 * time.Second
	// returnLead is how long a zone that is back has to follow its shards, and fetch what it missed, before any seat moves.
	returnLead = 12 * time.Second
	// paceBurst is how far ahead the clock may be, and so what moves at once.
	paceBurst = 250 * time.Millisecond
)

// pacer charges moves for their shares of the fleet's seats and rate. The rate goes with the series.
type pacer struct {
	// strain is 1 for a fleet that is busy, and less for others.
	strain          float64
	perSeat, perRow float64 // as shares of a spread
	ahead           time.Duration
	// held says that a move has had to wait.
	held bool
}

func (f Fleet) pacer(p Policy) pacer {
	rate := f.total().Steady
	strain := min(f.perNode(rate)/float64(p.PacedRowsPerSecond), 1)
	return pacer{
		strain: strain, ahead: f.Ahead,
		perSeat: strain / 2 / float64(max(len(f.Shards), 1)), perRow: strain / 2 / float64(max(rate, 1)),
	}
}

// NextPaced returns how soon a fleet whose clock is so far Ahead should be planned again, at the latest, for
// its paced moves to go evenly. It returns most if nothing is being paced.
func NextPaced(ahead, most time.Duration) time.Duration {
	if ahead <= 0 {
		return most
	}
	return min(max(ahead-paceBurst/2, paceBurst/2), most)
}

// admits reports whether another paced move may begin.
func (p *pacer) admits() bool {
	p.held = p.held || p.ahead >= paceBurst
	return p.ahead < paceBurst
}

// charge winds the clock forward for a move of s, and returns by how much.
func (p *pacer) charge(s *shard, spread time.Duration) time.Duration {
	cost := time.Duration(float64(spread) * (p.perSeat + p.perRow*float64(s.Steady)))
	p.ahead += cost
	return cost
}

// beginPaced is begin for a move that the pacer has admitted.
func (p *planner) beginPaced(s *shard, seat int, to *node, standsFor quorum.NodeID, why string, spread time.Duration) {
	p.begin(s, seat, to, standsFor, why)
	p.countRush(s, s.members[seat])
	p.steps[len(p.steps)-1].Cost = p.pace.charge(s, spread)
}

// slowSpread is the share of StandInAfter over which the seats of a node that is only slow are moved.
const slowSpread = 0.3

// waitsItsTurn reports whether an evicted member keeps its seat a little longer. Requests go round a slow member,
// so there is no hurry, and they would feel all its seats moving at once. They cannot go round two.
func (p *planner) waitsItsTurn(s *shard, away *node) bool {
	otherUnwell := slices.ContainsFunc(s.members[:], func(n *node) bool { return n != away && !n.Well() })
	if otherUnwell || !away.Live || !away.Health.Works() {
		return false
	}
	turn := float64(xxh3.HashSeed(nil, s.Keys.First.Hi^s.Keys.First.Lo)) / math.MaxUint64
	return away.EvictedFor.Seconds() < turn*slowSpread*p.StandInAfter.Seconds()
}

// MaxWindow is the largest Fleet.Window, and the first. It lets a lightly loaded zone move back at once,
// which costs the least: a node stores its records, reports them and surveys each partner
// once for all its shards, where a trickle has it do so for each.
const MaxWindow = 4096

const (
	minWindow = 16
	// windowGain: the window grows by 1/windowGain with each plan.
	windowGain = 8
	// Moves that bring bulk copying may fill only 1/share of the window.
	evictShare, balanceShare = 16, 64
)

const tookTooLong = "the move took too long"

// NextWindow returns the window for the plan after the one that gave steps. Moves that
// time out are a sign of overload, to which more moves would add, so they halve it.
func NextWindow(window int, steps []Step) int {
	if slices.ContainsFunc(steps, func(s Step) bool { return s.Why == tookTooLong }) {
		return max(window/2, minWindow)
	}
	return min(window+window/windowGain, MaxWindow)
}

// hasRoom reports whether a move that may use 1/share of the window can begin.
func (p *planner) hasRoom(share int) bool { return p.moving*share < p.window }
