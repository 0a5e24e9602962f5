package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench/peer"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// A full-size disk holds fullDiskBytes, and moves fullDiskRate of them in a second.
const fullDiskBytes, fullDiskRate = 5e12, 150 * mebibyte

// rebuildShare is what a node's budget leaves of a capped disk to a rebuild, beside requests.
const rebuildShare = 0.77

// goal is a state of a cluster that a clock runs until.
type goal struct {
	name    string
	reached func(adminapi.AnyStatus) bool
	see     []func(adminapi.Status)
	calls   *loadgen.Record // may be nil
	// leastPause is the shortest time between two looks.
	leastPause time.Duration
}

var (
	converged = goal{name: "converged", reached: func(s adminapi.AnyStatus) bool { return s.Converged }}
	// threeCopies takes the word "converged" from a build that does not have this one.
	threeCopies = goal{name: "three copies", reached: func(s adminapi.AnyStatus) bool {
		if s.ThreeCopies == nil {
			return s.Converged
		}
		return *s.ThreeCopies
	}}
	atRest = goal{name: "at rest", reached: func(s adminapi.AnyStatus) bool {
		return settled(s.Status) == nil && (s.BytesToMove == nil || *s.BytesToMove == 0)
	}}
)

// seenBy returns the goal with more functions that are shown each status on the way.
func (g goal) seenBy(see ...func(adminapi.Status)) goal {
	g.see = slices.Concat(g.see, see)
	return g
}

// notBefore returns the goal that is reached only from a time on.
func (g goal) notBefore(t time.Time) goal {
	reached := g.reached
	g.reached = func(s adminapi.AnyStatus) bool { return reached(s) && !time.Now().Before(t) }
	return g
}

// timedIn returns the goal with a record of its calls.
func (g goal) timedIn(calls *loadgen.Record) goal {
	g.calls = calls
	return g
}

// timedStatus asks for the status, and adds the call to a record, which may be nil.
func timedStatus(ctx context.Context, client *adminapi.Client, calls *loadgen.Record) (adminapi.AnyStatus, error) {
	asked := time.Now()
	status, err := client.AnyStatus(ctx)
	if calls != nil {
		calls.Add(loadgen.Request{Due: asked, Took: time.Since(asked), Err: err})
	}
	return status, err
}

// everySecond returns the goal with no more looks than an operator's `watch` would take, so that they are not most of what clients feel.
func (g goal) everySecond() goal {
	g.leastPause = time.Second
	return g
}

// await asks for the status until the goal is reached, and returns that status. Each call costs every node
// some work, so the pause grows with the cluster and with the wait, of which it stays a small share.
func (g goal) await(ctx context.Context, client *adminapi.Client) (status adminapi.AnyStatus, err error) {
	const pausesInWait, pausePerNode = 40, 2 * time.Millisecond
	began := time.Now()
	err = harness.Await(ctx, "the status "+g.name, 0, func(ctx context.Context) error {
		if status, err = timedStatus(ctx, client, g.calls); err == nil {
			for _, see := range g.see {
				see(status.Status)
			}
		}
		if err == nil && g.reached(status) {
			return nil
		}
		loadgen.Sleep(ctx, max(g.leastPause, time.Since(began)/pausesInWait, time.Duration(max(1, len(status.Nodes)))*pausePerNode))
		return errors.Join(err, fmt.Errorf("%d moves; %s", status.Moves, strings.Join(status.Reasons, "; ")))
	})
	return status, err
}

// addDiskSpeeds records the rate of a rebuild in units of one disk's, beside its roofline: every other disk
// of the lost one's zone writing at rebuildShare. otherDisks is their rate together, in the same units.
func (r *Report) addDiskSpeeds(lostBytes, diskRate int64, otherDisks, seconds float64) {
	speeds := float64(lostBytes) / seconds / float64(diskRate)
	r.add("disk_speeds", speeds)
	roofline := max(1, otherDisks) * rebuildShare
	r.add("roofline_disk_speeds", roofline)
	r.add("share_of_roofline", speeds/roofline)
	r.add("implied_minutes_for_5_tb", fullDiskBytes/(speeds*fullDiskRate)/time.Minute.Seconds())
}

// addPlainCopy sets a heal beside a plain copy of its bytes, if it has any: the roofline of disks that have no cap.
func (r *Report) addPlainCopy(c *harness.Cluster, receiver *harness.Node, bytes int64, healSeconds float64) error {
	if bytes <= 0 {
		return nil
	}
	took, err := peer.PlainCopy(c.Without(c.InZone(receiver.Zone)...), receiver, bytes)
	if err != nil {
		return fmt.Errorf("plain copy: %w", err)
	}
	r.add("plain_copy_seconds", took.Seconds())
	r.add("share_of_plain_copy_rate", took.Seconds()/healSeconds)
	return nil
}

// addChecked reads back what some drivers have saved: all of it, or after pooled heals an even sample.
// proven says that the other zones have been wiped.
func (r *Report) addChecked(
	ctx context.Context, env Env, c *harness.Cluster, p *Pooling, proven bool, drivers ...*loadgen.Driver,
) error {
	var saved, read int64
	for _, d := range drivers {
		saved += d.Ledger.Rows()
	}
	share := 1.0
	if p != nil && p.CheckRows > 0 {
		share = min(1, float64(p.CheckRows)/float64(saved))
	}
	env.say("checking %.0f%% of %d rows", 100*share, saved)
	for _, d := range drivers {
		rows, err := c.CheckSome(ctx, d, share)
		if err != nil {
			return err
		}
		read += rows
	}
	if proven {
		r.add("proven_rows", float64(min(read, saved)))
	} else {
		r.add("verified_rows", float64(min(read, saved)))
	}
	return nil
}
