// Package shelving decides where closed days live: how the keys are cut into shelves, and
// which nodes keep each. It is pure, as package placement is for shards.
//
// Three aims pull against each other. A lost disk is rebuilt fast if its shelves are small and
// have many different partners. A few machines destroyed together lose nothing unless they
// are a set, the three keepers of some shelf, so sets should be few. And every change of
// keeper copies rows, so the layout should come to rest. docs/control.md has an outline.
package shelving

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Report is what one node has weighed.
type Report struct {
	// Serial counts the reports of one start, so that each is sent only once.
	Serial uint64
	// Seen is the highest version of any shelf that named the node.
	Seen quorum.Epoch
	// Holdings are in key order. A shelf on which the node neither has nor lacks rows has none.
	Holdings []Holding
}

// Holding is what a node has of one shelf, as a keeper or in any other way.
type Holding struct {
	_    struct{} `cbor:",toarray"`
	Keys extent.Range
	// Closed and Open are the bytes of such days. Open ones count so that a shelf
	// is cut and placed before they close, while that copies nothing.
	Closed, Open int64
	// Lagging says that the node is a keeper, and lacks rows that another holder has.
	Lagging bool
	// Waiting says that it is a keeper with nothing to copy until a backfill pauses.
	Waiting bool
	// Cuts would divide a holding that is over the limit into even pieces, or halve one that is being rebuilt. See CutsFor.
	Cuts []extent.Key
}

// Fleet is everything that a plan depends on.
type Fleet struct {
	// Nodes includes every node that a shelf names.
	Nodes   []Node
	Shelves quorum.Shelves
	Shards  quorum.Table
	// Rested is for how long the fleet has had the same nodes, the brake has been off, and no rebuild has run.
	Rested time.Duration
	// Steady is for how long its bytes have been about the same. They are not while history is backfilled or merged.
	Steady time.Duration
	// MendOnly leaves for a later plan all that only makes a sound layout better.
	MendOnly bool
	// Rebuilding says that keepers have been replaced, and that some shelves are still short of a copy.
	Rebuilding bool
}

// Node is what the controller knows of a node.
type Node struct {
	placement.Node
	// Report is its last, which outlasts the node, or nil.
	Report *Report
	// Returned says that it is back after a Step gave it up. That, like Wiped, is to be acted on once: see Plan.Weighed.
	Returned bool
	// SeatBytes is what it has yet to copy as a member of shards. All of it needs room,
	// but only RestoredSeatBytes takes time from a rebuild, which pauses the rest.
	SeatBytes, RestoredSeatBytes int64
	// Copying is from its last heartbeat.
	Copying Copying
}

// Plan is what to do now.
type Plan struct {
	// Steps are most urgent first. No shelf is in two.
	Steps []Step
	// Improved counts the last of them, which only make a sound layout better.
	Improved int
	// Limit is the size above which a shelf is split.
	Limit int64
	// HalveAbove is the size above which a rebuild may halve one. NeedsMiddles says that halving would help now.
	// To find a middle, the sources may have to read much of the shelf, so they are not asked before then.
	HalveAbove   int64
	NeedsMiddles bool
	// NodeBytes is what the mean node keeps.
	NodeBytes int64
	// AnyClosed says that some of that is of closed days.
	AnyClosed bool
	// Weighed says that the nodes had reported their bytes. Only then are Wiped and Returned acted on.
	Weighed bool
	// Filling lists the keepers that are copying shelves, or will be after the steps.
	Filling []quorum.NodeID
	// Moving says that there are such, or some that are nearly done.
	Moving  bool
	Undealt Undealt
	// Replacing says that the plan fills the places of lost keepers.
	Replacing bool
	// Shares then has one for each node of the zones that receive.
	Shares []Share
	// Advancing says that some receiver of a rebuild is getting on with it.
	Advancing bool
	// Mending has the sources and receivers of shelves that are short of a copy.
	Mending map[quorum.NodeID]bool
	// Stuck says, for each node with shelves that should leave it and cannot, why not.
	// The empty id stands for the places of forgotten nodes.
	Stuck map[quorum.NodeID]string
}

// Step puts shelves in the place of others with the same keys. It applies only if those are still current.
type Step struct {
	Old, New quorum.Shelves
	// Why is one of a few fixed phrases, for logs and metrics.
	Why string
	// GivesUp is the keeper, if any, that loses its place only for being away. It keeps its copy until it has Returned.
	GivesUp quorum.NodeID
}

// maxSteps bounds the steps of a plan that can wait, and so what every node is sent at once.
const maxSteps = 8192

// restedAfter, times Policy.Settle, is how long a fleet must have had the same nodes before shelves
// move by choice. Nodes join in batches, and the first must not be filled as if it were the only one.
const restedAfter = 4

// IsRested reports whether shelves may move by choice.
func (f Fleet) IsRested(policy placement.Policy) bool { return f.Rested >= restedAfter*policy.Settle }

// IsSteady reports whether the shelves' sizes are also fit to balance by.
func (f Fleet) IsSteady(policy placement.Policy) bool {
	return min(f.Rested, f.Steady) >= restedAfter*policy.Settle
}

// Decide returns the plan for a fleet.
func Decide(f Fleet, policy placement.Policy) Plan {
	p := newPlanner(f, policy)
	p.welcomeBack()
	p.replace()
	if f.Rebuilding && len(p.Steps) == 0 {
		p.redeal()
	}
	if p.Weighed && !p.braked {
		p.evict()
	}
	// With three nodes, each keeps every shelf however they are cut.
	if p.Weighed && !p.braked && p.serving > quorum.Replicas && !f.MendOnly {
		mending := len(p.Steps)
		p.improve(f)
		p.Improved = len(p.Steps) - mending
	}
	p.countUndealt()
	for _, n := range p.nodes {
		if n.incoming > 0 || n.finishing {
			p.Filling, p.Moving = append(p.Filling, n.ID), true
		}
		if n.mending {
			p.Mending[n.ID] = true
		}
	}
	return p.Plan
}

// improve plans what makes a sound layout better. Each kind of move waits until there are none of the kind before
// it, which would change what it has to do. None waits for splits, which never stop while a large fleet is backfilled.
func (p *planner) improve(f Fleet) {
	p.split(f.Shards)
	p.relieve()
	var kinds []func()
	if f.IsRested(p.policy) {
		kinds = append(kinds, p.spread)
	}
	if f.IsSteady(p.policy) {
		kinds = append(kinds, p.balance, p.join)
	}
	// A lost machine is usually replaced, and balance then restores the sets at no further cost.
	if f.IsSteady(p.policy) && f.Rested >= p.policy.ReplaceAfter {
		kinds = append(kinds, p.gather, p.unite, p.tidy)
	}
	for _, plan := range kinds {
		before := len(p.Steps)
		plan()
		if len(p.Steps) > before {
			return
		}
	}
}

// Undealt is the bytes that are due to get other holders, and have none yet. Nodes are given only so much to copy at once.
type Undealt struct {
	// Short is those of lost copies, and Moving those that leave a node which is draining or shares a zone.
	Short, Moving int64
}

// countUndealt notes what the plan leaves to later ones.
func (p *planner) countUndealt() {
	for _, s := range p.shelves {
		for place, n := range s.keepers {
			switch why := p.whyVacant(s, n); {
			case why == whyWiped: // it keeps those that it is not relieved of
			case why != "":
				p.Undealt.Short += s.closed
			case n.Draining, s.keepers.crowd(place, n.Site()) > 0 && p.whyLeave(s.keepers, place) == whyCrowded:
				p.Undealt.Moving += s.closed
			}
		}
	}
}
