package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// confirmAfter is how long a fault must have lasted to be reported, and clearAfter how long it must be over.
	confirmAfter, clearAfter = 3 * time.Second, 5 * time.Second
	// maxStep is the most time that one look at the evidence stands for. Control itself may have been paused.
	maxStep = 2 * time.Second
	// maxStrikes ends the doubling of the time for which an evicted node must be well.
	maxStrikes = 5
	// pardonAfter is how long a node must have been well for its strikes to be forgotten.
	pardonAfter = time.Hour
)

// Judge turns the evidence of many moments into verdicts. Its zero value has found every node OK.
type Judge struct {
	cases map[quorum.NodeID]*nodeCase
	congestion
}

// nodeCase is what the judge remembers of a node.
//
//	ok ──confirmAfter──► unwell ──evictAfter──► evicted
//	 ▲◄────clearAfter──────┘                       │
//	 └◄──────evictAfter, doubled for each strike───┘
type nodeCase struct {
	Verdict
	site quorum.Site
	role quorum.Role
	// answers says that it is in touch, and that other nodes reach it.
	answers bool
	// stuck says that its disk hangs now, and that no rebuild explains it.
	stuck bool
	// badLink says that its link was found slow outside a rebuild, and that it has not recovered since.
	badLink bool
	// slowFor is the Reason for which it was Slow, if it has been Unreachable ever since. Peers notice a cut sooner than control does.
	slowFor string
	// early says that it was evicted for that, and has yet to be unwell for evictAfter.
	early bool
	// inTouchFor is 0 while the node is not in touch with control.
	inTouchFor time.Duration
	// unwellFor grows while there is a fault, and shrinks half as fast while there is none, so that one which comes and goes adds up.
	unwellFor  time.Duration
	wellFor    time.Duration
	evictedFor time.Duration
	swamping   swamping
	// overloaded says that its load explains any slowness.
	overloaded bool
	// seatless and vacated are those of its Node.
	seatless, vacated bool
}

// Review takes in the evidence after some more time has passed. A node is evicted once it has been unwell for evictAfter, or at once if only its disk hangs.
// The result has the nodes that are not OK or have strikes, in the order of nodes.
func (j *Judge) Review(nodes []Node, passed, evictAfter time.Duration) []Verdict {
	known := j.cases
	e := gather(nodes, func(id quorum.NodeID) bool { return known[id] == nil || known[id].inTouchFor < arrivalGrace })
	j.cases = make(map[quorum.NodeID]*nodeCase, len(nodes))
	var inTouch []*nodeCase
	for _, n := range nodes {
		c := known[n.ID]
		if c == nil && n.Report == nil {
			continue
		}
		if c == nil {
			c = resume(n, evictAfter)
		}
		j.cases[n.ID], c.site, c.role = c, n.site(), n.Role
		c.seatless, c.vacated = n.Seatless, n.Vacated
		if c.Evicted {
			c.evictedFor += passed
		}
		link := c.unexplained(e.weighLink(n.ID), n.Refilling)
		if n.Report == nil {
			if c.lose(link, min(passed, maxStep), evictAfter); link.state != OK {
				inTouch = append(inTouch, c)
			}
			continue
		}
		f := cmp.Or(e.weigh(n, c.inTouchFor), link)
		if f.state == OK && n.Full && c.Evicted && c.State == Failed {
			f = finding{Failed, c.Reason}
		}
		c.hear(f, min(passed, maxStep), evictAfter)
		if disk := n.Report.Disk; c.State == Failed && (disk.Failure != "" || n.Exhausted) {
			c.Hung = disk.Hung
		}
		c.answers, c.stuck = e.answers(n.ID), c.Hung && n.Report.Disk.Hung && !n.Refilling
		c.swamping.observe(n.Report.SwampedBy, min(passed, maxStep))
		inTouch = append(inTouch, c)
	}
	tenants := overloaders(inTouch, nodes)
	for _, c := range inTouch {
		c.overloaded = c.swamping.left > 0 && tenants[c.swamping.tenant]
	}
	j.observe(e.usualAnswer, min(passed, maxStep))
	evict(inTouch, allowanceFor(nodes), evictAfter, j.Congested())

	var verdicts []Verdict
	for _, n := range nodes {
		if c := j.cases[n.ID]; c != nil && (c.State != OK || c.Strikes > 0) {
			verdicts = append(verdicts, c.Verdict)
		}
	}
	return verdicts
}

// Of returns the verdict on a node, and for how long it has been evicted.
func (j *Judge) Of(id quorum.NodeID) (v Verdict, evictedFor time.Duration) {
	if c := j.cases[id]; c != nil {
		return c.Verdict, c.evictedFor
	}
	return Verdict{Node: id}, 0
}

// Answers reports whether other nodes have been seen to reach a node. One that is OK may only be too new to judge.
func (j *Judge) Answers(id quorum.NodeID) bool { return j.cases[id] != nil && j.cases[id].answers }

// resume opens a case where the last controller left it, so that a takeover does not give a broken node its seats back.
func resume(n Node, evictAfter time.Duration) *nodeCase {
	c := &nodeCase{Verdict: n.Report.Told}
	c.Node = n.ID
	if c.Evicted {
		c.unwellFor = evictAfter
	}
	return c
}

// lose notes that the node is out of touch. That is dealt with as any death is, and only an eviction outlasts it.
// Its time unwell only fades, or a node that is so slow as to beat late now and then would never be evicted.
// One that still answers its peers slowly is no death.
func (c *nodeCase) lose(link finding, step, evictAfter time.Duration) {
	switch {
	case c.Evicted && c.State == Unreachable && c.slowFor != "":
		c.State, c.Reason = Slow, c.slowFor
	case c.Evicted:
	case link.state != OK:
		c.hear(link, step, evictAfter)
	default:
		c.State, c.Reason = OK, ""
		c.unwellFor = max(c.unwellFor-step/2, 0)
	}
	c.inTouchFor, c.wellFor, c.answers, c.stuck = 0, 0, false, false
}

// unexplained returns a finding on the node's link, unless a rebuild may have filled that. It explains no fault that was there before it.
func (c *nodeCase) unexplained(link finding, refilling bool) finding {
	c.badLink = c.unwellFor > 0 && (c.badLink || !refilling && link.state != OK)
	if refilling && !c.badLink {
		return finding{}
	}
	return link
}

func (c *nodeCase) hear(f finding, step, evictAfter time.Duration) {
	c.inTouchFor += step
	if f.state != OK {
		c.unwellFor, c.wellFor = min(c.unwellFor+step, max(evictAfter, confirmAfter)), 0
		c.early = c.early && c.unwellFor < evictAfter
		if c.unwellFor >= confirmAfter || c.State != OK {
			if c.State == Slow {
				c.slowFor = c.Reason
			} else if c.State != Unreachable {
				c.slowFor = ""
			}
			c.State, c.Reason = f.state, f.reason
		}
		return
	}
	c.unwellFor, c.wellFor = max(c.unwellFor-step/2, 0), c.wellFor+step
	needed := clearAfter
	if c.Evicted && (!c.early || c.Strikes > 1) { // one short hang should not keep its copies from counting
		needed = max(evictAfter<<c.Strikes, clearAfter)
	}
	if c.wellFor >= needed {
		c.Verdict = Verdict{Node: c.Node, Strikes: c.Strikes}
		c.unwellFor, c.evictedFor = 0, 0
	}
	if c.wellFor >= pardonAfter && !c.Evicted {
		c.Strikes = 0
	}
}

// evict chooses which of the nodes in touch are out. If there are too many, those that do not work at all come first.
// In a congested fleet none is newly evicted for being slow: requests already avoid it, and moving its seats would slow the next.
func evict(cases []*nodeCase, allowed allowance, evictAfter time.Duration, congested bool) {
	// Nodes that have been replaced say nothing of what ails the fleet now.
	current := slices.DeleteFunc(slices.Clone(cases), func(c *nodeCase) bool { return c.Evicted && c.vacated })
	var due []*nodeCase
	for _, c := range cases {
		excused := c.State == OK || c.State == Slow && (congested || c.overloaded)
		if c.Evicted || (!excused && (c.unwellFor >= evictAfter || c.hangsAlone(current)) && !c.sharesFault(current)) {
			due = append(due, c)
		}
	}
	slices.SortStableFunc(due, func(a, b *nodeCase) int { return cmp.Compare(b.urgency(), a.urgency()) })
	for _, c := range due {
		switch {
		case !allowed.take(c):
			if c.Evicted { // it begins afresh, or it would be out again in the middle of its return
				c.Evicted, c.evictedFor, c.unwellFor = false, 0, 0
			}
		case !c.Evicted:
			c.Evicted, c.early, c.Strikes = true, c.unwellFor < evictAfter, min(c.Strikes+1, maxStrikes)
		}
	}
}

// hangsAlone reports whether the node's disk is stuck while no other has failed. There is then nothing to wait for.
// Several that hang together are usually overloaded, and moving their seats would spread that.
func (c *nodeCase) hangsAlone(cases []*nodeCase) bool {
	return c.stuck && !slices.ContainsFunc(cases, func(other *nodeCase) bool { return other != c && other.State == Failed })
}

// urgency orders the nodes that deserve eviction. Of two alike, the one that is out already stays out.
func (c *nodeCase) urgency() (urgency int) {
	if !c.State.Works() && c.wellFor < clearAfter {
		urgency += 2
	}
	if c.Evicted {
		urgency++
	}
	return urgency
}

// sharesFault reports whether the trouble is not the node's own: half of all nodes have it, or it is
// as slow as the whole of its zone, which is merely far away. Other nodes would then do no better.
func (c *nodeCase) sharesFault(cases []*nodeCase) bool {
	var alike, neighbours, neighboursAlike int
	for _, other := range cases {
		if other.State == c.State {
			alike++
		}
		if other != c && other.site.Zone == c.site.Zone {
			neighbours++
			if other.State == c.State {
				neighboursAlike++
			}
		}
	}
	return 2*alike >= len(cases) || (c.State == Slow && neighbours > 0 && neighboursAlike == neighbours)
}

// At most one machine in evictOneIn is evicted, or one in a smaller cluster.
const evictOneIn = 10

// allowance is how much more may be evicted. A node counts for its share of its machine, and three nodes always stay.
type allowance struct {
	machines float64
	nodes    int
	// members is the same for the nodes that may have seats. Beyond it, nobody could stand in.
	members int
	sizes   map[quorum.Site]int
}

func (n Node) site() quorum.Site { return quorum.SiteOf(n.ID, n.Zone, n.Machine) }

func (n Node) onlyKeeps() bool { return n.Role == quorum.KeeperOnly }

func allowanceFor(nodes []Node) allowance {
	a := allowance{nodes: len(nodes) - quorum.Replicas, members: -quorum.Replicas, sizes: make(map[quorum.Site]int, len(nodes))}
	for _, n := range nodes {
		if a.sizes[n.site()]++; !n.onlyKeeps() {
			a.members++
		}
	}
	a.machines = float64(max(len(a.sizes)/evictOneIn, 1))
	return a
}

// isDealtWith reports whether an evicted node has stopped counting toward the tenth: it has been replaced, or has a fault that
// load cannot cause and has lost its seats. One that is slow or hangs may be the first of many that an overload brings down.
func (c *nodeCase) isDealtWith() bool {
	return c.Evicted && (c.vacated || c.seatless && !c.State.Works() && !c.Hung)
}

// take reports whether a node may be evicted too, and counts it if so.
func (a *allowance) take(c *nodeCase) bool {
	const rounding = 1e-9
	share := 1 / float64(a.sizes[c.site])
	if c.isDealtWith() {
		share = 0
	}
	if a.nodes <= 0 || a.members <= 0 && c.role == quorum.MemberOnly || share > a.machines+rounding {
		return false
	}
	if a.machines, a.nodes = a.machines-share, a.nodes-1; c.role != quorum.KeeperOnly {
		a.members--
	}
	return true
}
