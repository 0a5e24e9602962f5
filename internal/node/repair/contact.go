package repair

import "time"

// liveFor is how long a failing partner's copy still counts as live, so that a restart starts no bulk copy.
const liveFor = time.Minute

// seatPatience is how long a node that is back waits to follow a shard, or for its seat, before it fetches what it has missed there.
// Fetching ahead would only have to be done again for the newest rows.
const seatPatience = 10 * time.Second

// contactState is the outcome of the last survey of a partner.
//
//	unasked ──► answering ◄──► failing
//	   └──────────────────────────▲
type contactState uint8

const (
	// unasked: no survey has ended yet.
	unasked contactState = iota
	// answering: rows may be fetched from it, and its writes in flight will arrive by themselves.
	answering
	// failing: neither is so. Its last answer, if it gave one, still says what it held.
	failing
)

// contact is how a partner has been answering surveys.
type contact struct {
	state contactState
	// answeredAt is the uptime of its last answer, and backTill the one until which it counts as just back.
	answeredAt, backTill time.Duration
}

func (c *contact) answer(now time.Duration) {
	if c.state != answering {
		c.backTill = now + seatPatience
	}
	c.state, c.answeredAt = answering, now
}

func (c *contact) fail() { c.state = failing }

// reliance is how far a partner's last answer can be relied on. Each value promises all that those before it do.
type reliance uint8

const (
	// gone: the partner has been silent for so long that its copy protects nothing.
	gone reliance = iota
	// away: its copy counts as live, but cannot be fetched now.
	away
	// present: its copy can be fetched.
	present
)

// reliance is asked only about a partner of which an answer is on file.
func (c *contact) reliance(now time.Duration) reliance {
	switch {
	case c.state == unasked:
		panic("repair: an answer is on file from a partner that was never asked")
	case c.state == answering:
		return present
	case now-c.answeredAt < liveFor:
		return away
	default:
		return gone
	}
}

// followUp is how soon a partner is surveyed again, after a survey that left nothing to ask.
type followUp uint8

const (
	onTimer followUp = iota
	// soon follows a write from the partner that this node did not commit. The first survey
	// may overtake the refusal, and be told that the write is still on its way.
	soon
)
