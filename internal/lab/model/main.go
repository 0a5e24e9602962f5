// Command model checks rules 1 to 6 and 12 of docs/guarantees.md by
// visiting every interleaving of one write, one later read, restarts, lost
// disks and member moves on one shard.
//
// The property: a read that starts after the write was saved, and completes,
// learns of the write. The check runs once with all rules, where it must hold,
// and once with each rule dropped, where it must fail.
//
// Not modelled: held data, holes, release, shard splits, two disks lost at
// once, the storage of seals, and liveness.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/bits"
	"os"
	"slices"
)

const (
	nodeCount = 4
	maxEpochs = 6
	none      = -1
)

type set uint8

func only(n int8) set         { return 1 << n }
func (s set) has(n int8) bool { return s&only(n) != 0 }
func (s set) size() int       { return bits.OnesCount8(uint8(s)) }

// config is the control plane's record of the shard at one epoch.
type config struct {
	members          set
	leaving, joining int8
}

type node struct {
	epoch   int8 // none until it has registered after a start
	proven  bool
	knows   bool // the write is in its known extent
	damaged bool // it really lost memory and has not recovered; invisible to the protocol
	heard   set  // peers merged from at this epoch
	// unpromised says that its seal has no mark for the write, which it coordinates.
	// testifies says that it has abandoned the write.
	unpromised, testifies bool
}

type write struct {
	coordinator, epoch int8
	acks               set // counted at any later time, so an ack may outlive its sender's disk
	abandoned, saved   bool
}

// pendingAt reports whether n has sent the write and may still commit it itself.
func (w write) pendingAt(n, epoch int8) bool {
	return !w.saved && w.coordinator == n && w.epoch == epoch && !w.acks.has(n)
}

type read struct {
	epoch   int8
	replies set
}

type state struct {
	configs  [maxEpochs]config
	epoch    int8
	restarts int8
	nodes    [nodeCount]node
	write    write
	read     read
}

type rule string

const (
	proveAfterStart rule = "a start without a seal is unproven"
	hearBothPeers   rule = "proof needs both other members"
	askControlPlane rule = "a start reads the current epoch"
	ownCommit       rule = "the coordinator is one of the two"
	drainSentWrites rule = "a catch-up waits for writes already sent"
	mutedLeaver     rule = "a leaving member does not count"
	provenSources   rule = "a joiner inherits from proven members"
	noLateAck       rule = "an abandoned write is never reported saved"
	promiseFirst    rule = "a write is promised in the seal before it is reported saved"
)

var rules = []rule{proveAfterStart, hearBothPeers, askControlPlane, ownCommit, drainSentWrites, mutedLeaver, provenSources, noLateAck, promiseFirst}

type checker struct {
	dropped          rule
	epochs, restarts int8
}

type visit func(step string, a, b int8, next state)

func (c checker) keeps(r rule) bool { return c.dropped != r }

func (c checker) counts(cfg config, n int8) bool {
	return cfg.members.has(n) && (n != cfg.leaving || !c.keeps(mutedLeaver))
}

func (s *state) adopt(n, epoch int8) {
	nd, cfg := &s.nodes[n], s.configs[epoch]
	nd.epoch, nd.heard = epoch, 0
	if !cfg.members.has(n) {
		nd.proven, nd.knows = false, false
	}
}

func (s *state) publish(cfg config) {
	s.epoch++
	s.configs[s.epoch] = cfg
	for n := range int8(nodeCount) {
		if !cfg.members.has(n) {
			s.nodes[n].damaged = false
		}
	}
}

func (c checker) controlSteps(s state, to visit) {
	if s.epoch+1 >= c.epochs {
		return
	}
	cfg := s.configs[s.epoch]
	if cfg.joining == none {
		spare := int8(bits.TrailingZeros8(uint8(^cfg.members)))
		for n := range int8(nodeCount) {
			if cfg.members.has(n) {
				t := s
				t.publish(config{cfg.members, n, spare})
				to("begin move from, to", n, spare, t)
			}
		}
		return
	}
	t := s
	t.publish(config{cfg.members, none, none})
	to("abandon move", none, none, t)

	if j := s.nodes[cfg.joining]; j.epoch == s.epoch && j.heard.size() >= 2 {
		t := s
		t.publish(config{cfg.members&^only(cfg.leaving) | only(cfg.joining), none, none})
		t.adopt(cfg.joining, t.epoch)
		t.nodes[cfg.joining].proven = true
		to("finish move", cfg.joining, none, t)
	}
}

func (c checker) restartSteps(s state, n int8, to visit) {
	if s.restarts == c.restarts {
		return
	}
	old := s.nodes[n]
	s.restarts++
	s.nodes[n] = node{epoch: none, knows: old.knows, damaged: old.damaged, testifies: old.testifies, proven: old.proven && !c.keeps(proveAfterStart)}
	if !s.write.saved && s.write.coordinator == n {
		s.write.abandoned = true
	}
	to("restart", n, none, s)

	sealed := s
	sealed.nodes[n].proven, sealed.nodes[n].testifies = old.proven, old.testifies || old.unpromised
	to("restart with a matching seal", n, none, sealed)

	for p := range int8(nodeCount) {
		if p != n && s.nodes[p].damaged {
			return // two disks lost at once is a doubt, which is never answered as complete
		}
	}
	s.nodes[n].knows, s.nodes[n].damaged = false, s.configs[s.epoch].members.has(n)
	to("restart on an old or empty disk", n, none, s)
}

func (c checker) epochSteps(s state, n int8, to visit) {
	first := s.nodes[n].epoch + 1
	if first == 0 && c.keeps(askControlPlane) {
		first = s.epoch
	}
	for e := first; e <= s.epoch; e++ {
		t := s
		t.adopt(n, e)
		to("node learns epoch", n, e, t)
	}
}

// catchUpSteps lets a restarted member or a joiner merge one peer's known extent.
func (c checker) catchUpSteps(s state, n int8, to visit) {
	nd := s.nodes[n]
	if nd.epoch == none || nd.proven {
		return
	}
	cfg := s.configs[nd.epoch]
	joiner := cfg.joining == n
	if !joiner && !cfg.members.has(n) {
		return
	}
	for p := range int8(nodeCount) {
		peer := s.nodes[p]
		if p == n || !cfg.members.has(p) || nd.heard.has(p) || peer.epoch != nd.epoch {
			continue
		}
		if joiner && !peer.proven && c.keeps(provenSources) {
			continue
		}
		if s.write.pendingAt(p, peer.epoch) && c.keeps(drainSentWrites) {
			continue
		}
		t := s
		me := &t.nodes[n]
		me.knows = me.knows || (peer.knows && !peer.testifies)
		me.heard |= only(p)
		if !joiner && (me.heard.size() == 2 || !c.keeps(hearBothPeers)) {
			me.proven, me.damaged, me.heard = true, false, 0
		}
		to("node merges known from", n, p, t)
	}
}

func (c checker) writeSteps(s state, n int8, to visit) {
	nd, w := s.nodes[n], s.write
	if nd.epoch == none || !c.counts(s.configs[nd.epoch], n) || (!nd.proven && nd.heard == 0) {
		return
	}
	t := s
	switch {
	case w.coordinator == none:
		t.write.coordinator, t.write.epoch, t.nodes[n].unpromised = n, nd.epoch, true
		to("coordinate write", n, none, t)
	case w.saved || w.abandoned:
	case w.epoch == nd.epoch:
		t.nodes[n].knows = true
		t.write.acks |= only(n)
		to("commit write", n, none, t)
	}
}

// readSteps follows only replies that lack the write: any other read succeeds.
func (c checker) readSteps(s state, n int8, to visit) {
	nd := s.nodes[n]
	if !s.write.saved || nd.epoch == none || !nd.proven || nd.knows || !c.counts(s.configs[nd.epoch], n) {
		return
	}
	if s.read.replies == 0 || s.read.epoch == nd.epoch {
		s.read = read{nd.epoch, s.read.replies | only(n)}
		to("vouch without the write", n, none, s)
	}
}

func (c checker) steps(s state, to visit) {
	c.controlSteps(s, to)
	if w := s.write; w.acks.size() >= 2 && (w.acks.has(w.coordinator) || !c.keeps(ownCommit)) {
		t := s
		t.write, t.nodes[w.coordinator].unpromised = write{saved: true}, !c.keeps(promiseFirst)
		to("tell the client it is saved", none, none, t)
	}
	if w := s.write; w.coordinator != none && !w.saved {
		t := s
		t.write.abandoned, t.nodes[w.coordinator].testifies = c.keeps(noLateAck), true
		to("abandon write", w.coordinator, none, t)
	}
	for n := range int8(nodeCount) {
		c.restartSteps(s, n, to)
		c.epochSteps(s, n, to)
		c.catchUpSteps(s, n, to)
		c.writeSteps(s, n, to)
		c.readSteps(s, n, to)
	}
}

// search returns the number of states seen and a shortest path to a short answer, if any.
func (c checker) search() (int, []string) {
	start := state{write: write{coordinator: none}}
	start.configs[0] = config{0b0111, none, none}
	for n := range 3 {
		start.nodes[n].proven = true
	}
	states, parent := []state{start}, []int32{none}
	seen := map[state]struct{}{start: {}}
	for i := 0; i < len(states); i++ {
		if states[i].read.replies.size() == 2 {
			return len(states), c.path(states, parent, int32(i))
		}
		c.steps(states[i], func(_ string, _, _ int8, next state) {
			if _, ok := seen[next]; !ok && !next.write.abandoned {
				seen[next] = struct{}{}
				states, parent = append(states, next), append(parent, int32(i))
			}
		})
	}
	return len(states), nil
}

func (c checker) path(states []state, parent []int32, i int32) []string {
	var path []string
	for ; parent[i] != none; i = parent[i] {
		var label string
		c.steps(states[parent[i]], func(step string, a, b int8, next state) {
			if next == states[i] {
				label = fmt.Sprint(step, " ", slices.DeleteFunc([]int8{a, b}, func(v int8) bool { return v == none }))
			}
		})
		path = append(path, label)
	}
	slices.Reverse(path)
	return path
}

func main() {
	epochs := flag.Int("epochs", 3, fmt.Sprintf("epochs to explore, at most %d", maxEpochs))
	restarts := flag.Int("restarts", 2, "restarts to explore")
	flag.Parse()
	if *epochs < 1 || *epochs > maxEpochs || *restarts < 0 || *restarts > math.MaxInt8 {
		flag.Usage()
		os.Exit(2)
	}

	ok := true
	for _, dropped := range append([]rule{""}, rules...) {
		count, path := checker{dropped, int8(*epochs), int8(*restarts)}.search()
		name := "all rules"
		if dropped != "" {
			name = fmt.Sprintf("without %q", dropped)
		}
		fmt.Printf("%s: %d states, short answer found: %t\n", name, count, path != nil)
		for _, step := range path {
			fmt.Println("   ", step)
		}
		ok = ok && (path != nil) == (dropped != "")
	}
	if !ok {
		os.Exit(1)
	}
}
