package calendar

import (
	"math"
	"slices"
	"time"
)

const (
	// Tolerance is how far apart two times may be and still agree.
	Tolerance = time.Minute
	// jumpProbation is how long most machines must insist on a jump before it is believed.
	// Machines that were suspended together do jump, so it cannot be refused for good.
	jumpProbation = time.Minute
	// backwardProbation is the same for a jump to before the committed time, which has no such excuse.
	backwardProbation = time.Hour
	// patience is how long a clock waits to hear most machines before it settles for two.
	patience = 10 * time.Second

	never time.Duration = -1
)

// Voter is one node's word on the present time, in Unix milliseconds.
type Voter struct {
	// Machine is the same for nodes that share a wall clock. Between them they have one vote.
	Machine string
	// Wall is what its wall clock shows, or 0 if the node has not been heard lately.
	Wall int64
	// Carried is the cluster's time as the node's monotonic clock has kept it, or 0.
	Carried int64
	// Unsure is that of the carried time.
	Unsure time.Duration
	// late is how long its word may have been on the way.
	late int64
}

// Clock is the cluster's time. It runs by monotonic clocks, and only most machines together can set it.
// Every uptime is a reading of the caller's monotonic clock.
type Clock struct {
	began time.Duration
	// offset turns an uptime into the time, if that is known.
	offset int64
	known  bool
	// lead is how far the fastest node's carried time was ahead of this clock.
	lead int64
	// trails is how far it may be behind most machines' wall clocks, whose word is late.
	trails int64
	// unsure is how far the machines that first set it may truly have been ahead. Later votes only narrow that.
	unsure int64
	status Status
	// disputedSince is when most machines began to contradict the running time, or never.
	disputedSince time.Duration
}

// Status is what the machines' wall clocks make of the cluster's time.
type Status uint8

// The statuses.
const (
	// Unconfirmed time is neither borne out nor contradicted by most machines.
	Unconfirmed Status = iota
	// Confirmed time has passed, according to most machines.
	Confirmed
	// Disputed time is contradicted by most machines, whose jump is on probation.
	Disputed
)

// NewClock returns a clock that does not know the time.
func NewClock(uptime time.Duration) *Clock { return &Clock{began: uptime, disputedSince: never} }

// Status returns the outcome of the last vote.
func (c *Clock) Status() Status { return c.status }

// Now returns the time in Unix milliseconds, or 0 if it is not known.
func (c *Clock) Now(uptime time.Duration) int64 {
	if !c.known {
		return 0
	}
	return c.offset + uptime.Milliseconds()
}

// Latest is Now as the node that is furthest ahead has it.
func (c *Clock) Latest(uptime time.Duration) int64 { return c.Now(uptime) + c.lead }

// Trails returns how far Now may be behind most machines' wall clocks.
func (c *Clock) Trails() time.Duration { return time.Duration(c.trails) * time.Millisecond }

// Unsure returns how far Now may be behind because it was first taken from clocks that differ, and no later vote has chosen among them.
func (c *Clock) Unsure() time.Duration { return time.Duration(c.unsure) * time.Millisecond }

// Vote sets the clock by the voters, who include those that have not been heard.
func (c *Clock) Vote(uptime time.Duration, voters []Voter, committed int64) {
	voters = allowForDelay(voters, c.Now(uptime))
	majority := majorityOf(voters)
	word := majority
	running := runningTime(voters, c.Now(uptime))
	// A bare majority spans all its clocks, a wrong one too. So a first time is that of most of those that are heard.
	agreed, waited := word.bounded() && Agree(word.earliest, word.latest), uptime-c.began >= patience
	if !c.known && (waited && !word.bounded() || running == 0 && (agreed || waited)) {
		if heard := wordOfTheHeard(voters, committed); heard.bounded() {
			word = heard
		}
	}
	now := min(max(running, word.earliest), word.latest)
	if !c.known && (!word.bounded() || (running == 0 && !Agree(word.earliest, word.latest))) {
		return
	}
	if running == 0 {
		now = word.earliest
	}

	if !c.known {
		c.unsure = firstUnsure(voters, running)
	}

	wait := probation(running, now, committed)
	if wait == 0 {
		c.disputedSince = never
	} else if c.disputedSince == never {
		c.disputedSince = uptime
	}
	if wait > 0 && uptime-c.disputedSince < wait {
		c.set(uptime, running, voters)
		c.status = Disputed
		return
	}
	c.set(uptime, now, voters)
	if c.status = Unconfirmed; word.bounded() {
		c.trails = min(word.latest-now, Tolerance.Milliseconds())
		c.unsure = min(c.unsure, c.trails)
	}
	if majority.earliest >= now-Tolerance.Milliseconds() {
		c.status = Confirmed
	}
}

// firstUnsure returns how far a clock's first time may be behind, before the vote narrows that.
func firstUnsure(voters []Voter, running int64) (unsure int64) {
	if running == 0 {
		return Tolerance.Milliseconds()
	}
	for _, v := range voters {
		unsure = max(unsure, v.Unsure.Milliseconds())
	}
	return unsure
}

// allowForDelay keeps heartbeats that were held up, as by a pause of control, from setting the time back. Both clocks in one are as old.
func allowForDelay(voters []Voter, now int64) []Voter {
	voters = slices.Clone(voters)
	for i, v := range voters {
		if v.Carried != 0 && Agree(v.Carried, now) {
			voters[i].late = max(now-v.Carried, 0)
		}
	}
	return voters
}

func (c *Clock) set(uptime time.Duration, now int64, voters []Voter) {
	if now == 0 {
		return
	}
	c.offset, c.known, c.lead = now-uptime.Milliseconds(), true, 0
	for _, v := range voters {
		c.lead = max(c.lead, v.Carried-now)
	}
}

// Agree reports whether two times are within the Tolerance.
func Agree(a, b int64) bool { return max(a, b)-min(a, b) <= Tolerance.Milliseconds() }

// probation returns how long to wait before the running time, which may be 0, is set to now.
func probation(running, now, committed int64) time.Duration {
	switch {
	case running != 0 && Agree(running, now):
		return 0
	case now < committed-Tolerance.Milliseconds():
		return backwardProbation
	case running != 0:
		return jumpProbation
	}
	return 0
}

// runningTime returns the median of the times that monotonic clocks have kept, or 0 if none has.
// Such a clock stops while its machine is suspended, so of the middle pair it takes the later.
func runningTime(voters []Voter, own int64) int64 {
	times := []int64{own}
	for _, v := range voters {
		times = append(times, v.Carried)
	}
	times = slices.DeleteFunc(times, func(t int64) bool { return t == 0 })
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	// Wall clocks correct the drift of the clock's own time, which must not be undone at each vote.
	if median := times[len(times)/2]; own == 0 || !Agree(own, median) {
		return median
	}
	return own
}

// span is the times that the present may be, according to someone.
type span struct{ earliest, latest int64 }

var anyTime = span{math.MinInt64, math.MaxInt64}

func (s span) bounded() bool { return s.earliest != anyTime.earliest }

// most returns what more than half of the spans say: that it is at least this late, and at most that.
func most(spans []span) span {
	if len(spans) == 0 {
		return anyTime
	}
	var earliest, latest []int64
	for _, s := range spans {
		earliest, latest = append(earliest, s.earliest), append(latest, s.latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return span{earliest[(len(spans)-1)/2], latest[len(spans)/2]}
}

// machines returns what most of each machine's nodes say, in no order.
func machines(voters []Voter) []span {
	nodes := map[string][]span{}
	for _, v := range voters {
		said := anyTime
		if v.Wall != 0 {
			said = span{v.Wall, v.Wall + v.late}
		}
		nodes[v.Machine] = append(nodes[v.Machine], said)
	}
	var spans []span
	for _, said := range nodes {
		spans = append(spans, most(said))
	}
	return spans
}

func majorityOf(voters []Voter) span { return most(machines(voters)) }

// wordOfTheHeard leaves out the silent, so that shards which have their members can take writes while
// most machines are down. One wrong clock must not decide, so it takes two machines if there are two.
// Where they are evenly split, those that are before the committed time lose.
func wordOfTheHeard(voters []Voter, committed int64) span {
	heard := slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool { return v.Wall == 0 })
	if len(heard) < 2 || len(machines(heard)) < min(2, len(machines(voters))) {
		return anyTime
	}
	word := majorityOf(heard)
	if past := committed - Tolerance.Milliseconds(); word.earliest < past && word.latest >= past {
		return majorityOf(slices.DeleteFunc(heard, func(v Voter) bool { return v.Wall < past }))
	}
	return word
}

// maxPace is how many times faster than real time the committed time may run. It has to exceed 1
// to catch up after an outage. Clocks that are a year ahead for ten seconds gain ten seconds.
const maxPace = 2

// Pacer limits how far the committed time may move. It follows the cluster's time in every round, and not
// only at a commit, because the rounds before a jump of the clocks must not count towards catching up with it.
type Pacer struct {
	// reached is the limit, and said the cluster's time at the last round, in Unix milliseconds.
	reached, said int64
}

// Reached returns the latest time that may be committed.
func (p *Pacer) Reached() int64 { return p.reached }

// Round notes the cluster's time after a round, of which most machines confirmed the given length.
func (p *Pacer) Round(committed, now int64, confirmed time.Duration) {
	from := max(p.reached, committed)
	// A jump may have come at the very end of the round, so it counts only from the next.
	withoutJump := min(now, p.said+confirmed.Milliseconds())
	p.reached = max(from, min(withoutJump, from+maxPace*confirmed.Milliseconds()))
	p.said = now
}
