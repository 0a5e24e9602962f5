package admin

import (
	"fmt"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
)

// copies is how well one shard's saved rows are kept, by the joint account of its members.
type copies struct {
	// counted says that a member has heard from two that know every saved write between them.
	counted bool
	// three says that each of the rows is on three healthy nodes, in enough zones.
	three                  bool
	bytesOnTwo, bytesOnOne int64
	// past has the gravest of what the members say of the closed days.
	past repair.Past
}

// copiesOf joins the members' counts. Each sees a part of any shortage, or all of it, so the largest stands.
func (c *census) copiesOf(r *quorum.Record) (all copies) {
	openBytes, content := float64(max(c.fullest(r), 1)), 0
	for _, m := range r.Members {
		seat := c.seat(m.Node, r)
		if seat == nil {
			continue
		}
		all.past.Join(seat.Past)
		all.bytesOnTwo = max(all.bytesOnTwo, seat.Past.BytesOnTwo+int64(math.Ceil(seat.OnTwo*openBytes)))
		all.bytesOnOne = max(all.bytesOnOne, seat.Past.BytesOnOne+int64(math.Ceil(seat.OnOne*openBytes)))
		if seat.Record.Epoch != r.Epoch {
			continue
		}
		all.counted = all.counted || seat.Copies != repair.Uncounted
		all.three = all.three || seat.Copies == repair.Safe
		if seat.Copies == repair.Shared {
			content++
		}
	}
	all.three = (all.three || content == quorum.Replicas || c.followed(r)) && len(r.Doubts) == 0
	if all.three {
		return copies{counted: true, three: true}
	}
	return all
}

// followed reports whether a shard's follower and its two lasting members each have all that they should.
func (c *census) followed(r *quorum.Record) bool {
	return !slices.ContainsFunc(r.Owners(), func(n quorum.NodeID) bool {
		seat := c.seat(n, r)
		return seat == nil || seat.Record.Epoch != r.Epoch || seat.Copies != repair.Followed
	})
}

// fullest returns the size of the largest copy of a shard's open days.
func (c *census) fullest(r *quorum.Record) (bytes int64) {
	for _, holder := range r.Holders() {
		if seat := c.seat(holder, r); seat != nil {
			bytes = max(bytes, seat.Bytes)
		}
	}
	return bytes
}

// shortOfCopies says why a shard's rows are not on three nodes, if its members' own state does not.
func (c *census) shortOfCopies(r *quorum.Record, counted copies, explained bool) (why []string) {
	for _, lack := range counted.past.Lacking {
		switch {
		case lack.Keeper == "":
			why = append(why, "a node that kept past days is gone, and is not yet replaced")
		case c.down[lack.Keeper]:
			why = append(why, fmt.Sprintf("%s keeps past days, and is down", lack.Keeper))
		case slices.Contains(c.unwell, lack.Keeper):
			why = append(why, fmt.Sprintf("%s keeps past days, and %s", lack.Keeper, c.whyUnwell(lack.Keeper)))
		default:
			why = append(why, fmt.Sprintf("%s lacks rows of past days", lack.Keeper))
		}
	}
	if !counted.three && !explained && len(why) == 0 && len(r.Doubts) == 0 {
		why = append(why, "some rows are not on three nodes in different zones")
	}
	return why
}

// misplacedShelves says how many shelves lack a keeper, or have theirs in too few zones.
func (c *census) misplacedShelves(zones zoning) (why []string) {
	var short int
	for _, shelf := range c.shelves {
		if zones.spread(shelf.Keepers) < zones.wanted {
			short++
		}
	}
	if short > 0 {
		why = append(why, fmt.Sprintf("past days are kept in fewer than %s (%s)", count(zones.wanted, "zone"), countShelves(short)))
	}
	return why
}
