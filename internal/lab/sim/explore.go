package sim

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Explore runs the random history of one seed: a round or two of faults under
// load, each followed by a calm in which the cluster has to converge.
// Tweaks change the settings that the seed has drawn.
func Explore(seed uint64, opts Options, tweaks ...func(*Settings)) (Stats, error) {
	r := rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // a run must be repeatable
	settings := randomSettings(r)
	for _, tweak := range tweaks {
		tweak(&settings)
	}
	return Play(seed, settings, opts, func(c *Cluster) {
		badClock := c.anyMachine()
		for range pick(c.rand, 1, 1, 2) {
			stopClients := c.StartClients()
			newStorm(c, badClock).rage()
			if r.IntN(4) == 0 {
				c.keepOneAway(r)
			}
			calm := c.World.Elapsed()
			if c.World.Chance(0.5) {
				c.convergeSince(calm)
			}
			stopClients()
			c.settleSince(calm)
		}
		if c.Namesakes {
			c.awaitErased()
		}
		if c.SeriesDeletions {
			c.eraseMarker()
		}
		c.countShapes()
	})
}

// Weight guesses from a seed's settings what its run costs beside others. Rows of closed days cost most, in small shelves above all.
func Weight(seed uint64) float64 {
	s := randomSettings(rand.New(rand.NewPCG(seed, 0))) //nolint:gosec // as in Explore
	var closed float64
	if s.ToMidnight < time.Hour && s.Policy.CloseAfter != 0 {
		closed = 1
	} else if s.MaxLate > day {
		closed = 0.8
	}
	perClosedRow := 10 + 10_000/float64(cmp.Or(s.Policy.ShelfBytes, math.MaxInt64))
	return float64(s.Writers*s.BatchRows) / s.Rest.Seconds() * (1 + s.LateChance*closed*perClosedRow)
}

// A storm is one round of faults. It uses only some kinds, so that rare
// combinations of those get a fair share of its time.
type storm struct {
	*Cluster
	ctx    context.Context //nolint:containedctx // ends with the storm
	faults []fault
	// victims are the hosts that may lose data.
	victims  []*Host
	badClock []string
	// For length, faults come up to gap apart, and each lasts up to longest.
	length, gap, longest time.Duration
}

func newStorm(c *Cluster, badClock []string) *storm {
	s := &storm{
		Cluster: c, badClock: badClock, length: spread(c.rand, 5*time.Second, 40*time.Second),
		gap: pick(c.rand, 500*time.Millisecond, 2*time.Second, 6*time.Second), longest: pick(c.rand, time.Second, 10*time.Second, time.Minute),
	}
	s.choose(passing, 1+c.rand.IntN(8))
	switch c.rand.IntN(8) {
	case 0, 1, 2:
		s.victims = []*Host{s.anyTarget()}
		s.choose(slices.Concat(noticed, unnoticed), 1+c.rand.IntN(3))
	case 3, 4:
		s.victims = []*Host{s.anyTarget(), s.anyTarget(), s.anyTarget()}
		s.choose(noticed, 1+c.rand.IntN(3))
		if c.World.Chance(0.3) {
			s.faults = append(s.faults, (*storm).rollBack)
		}
	}
	if victims := setOf(s.victims).len(); victims < 2 && c.World.Chance(0.12) {
		s.faults = append(s.faults, (*storm).controlPutBack)
	} else if victims == 1 && c.World.Chance(0.15) {
		s.faults = append(s.faults, (*storm).bothPutBack)
	}
	// Control cannot be rebuilt once every member of a shard has lost its records too.
	if setOf(s.victims).len() < quorum.Replicas && c.World.Chance(0.12) {
		s.faults = append(s.faults, (*storm).controlLost)
	}
	if c.DisksPerMachine > 0 {
		s.faults = append(s.faults, (*storm).killMachine, (*storm).killMachine)
	}
	if c.RemoteBucket {
		s.faults = append(s.faults, (*storm).loseBuckets)
	}
	// A few storms outlast leases, and other timers of a minute or so.
	if c.World.Chance(0.03) {
		s.length, s.gap, s.longest = 3*time.Minute, 15*time.Second, 3*time.Minute
	}
	return s
}

func (s *storm) choose(from []fault, n int) {
	for range n {
		s.faults = append(s.faults, pick(s.rand, from...))
	}
}

// targets returns the hosts that a fault chooses from: mostly those involved in a shard that clients use.
func (s *storm) targets() []*Host {
	if rec := s.Table().At(pick(s.rand, s.Series...).Key); rec != nil && s.World.Chance(0.8) {
		if hosts := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *Host) bool { return !rec.Involves(h.ID) }); len(hosts) > 0 {
			return hosts
		}
	}
	return s.Hosts
}

func (s *storm) anyTarget() *Host { return pick(s.rand, s.targets()...) }

// rage inflicts faults for a while, checking the disks now and then, and returns once all have been undone.
func (s *storm) rage() {
	ctx, cancel := s.main.WithTimeout(context.Background(), s.length)
	defer cancel()
	s.ctx = ctx
	s.note("storm", "victims:", s.victims)
	tasks := sched.NewGroup(s.main)
	tasks.Go(func() {
		for s.rest(ctx, 15*time.Second) {
			s.CheckDisks()
		}
	})
	tasks.Go(func() { s.watch(ctx) })
	if s.RivalControls {
		s.RivalControls = false
		tasks.Go(s.rivalControls)
	}
	if s.HarmedReturns {
		tasks.Go(s.returnHarmed)
	}
	if s.ZoneCuts {
		tasks.Go(s.cutZones)
	}
	if s.SeriesDeletions {
		tasks.Go(s.meddleWithSeries)
		tasks.Go(s.backUpOnce)
	} else if s.Namesakes {
		tasks.Go(s.meddle)
	}
	if s.World.Chance(0.5) {
		tasks.Go(s.lag)
	}
	for s.rest(ctx, s.gap) {
		f := pick(s.rand, s.faults...)
		tasks.Go(func() { f(s) })
	}
	s.CheckDisks()
	tasks.Wait()
	s.note("calm")
}

// lag keeps one node from getting most new rows for the whole storm, though it stays in touch.
// Saved writes are then on just two nodes, and any lapse of memory in those shows.
func (s *storm) lag() {
	h, loss := s.anyTarget(), pick(s.rand, 0.3, 1)
	s.note("laggard", h, loss)
	defer s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		pushed := p.To == h.Addr && p.Method == "ingest.replicate" && !p.Reply
		pulled := p.From == h.Addr && p.Method == "repair.offer" && !p.Reply
		return 0, pulled || (pushed && s.World.Chance(loss))
	})()
	s.main.Wait(s.ctx, nil, sched.Forever)
}

// linger lets a fault last: for a random time, or until the storm ends.
func (s *storm) linger() { sched.Sleep(s.ctx, s.main, spread(s.rand, s.longest/100, s.longest)) }

// disturb applies f to the network for a while.
func (s *storm) disturb(f Interceptor) {
	defer s.Intercept(f)()
	s.linger()
	s.note("network mended")
}

// countShapes notes what became of the shards that clients used, to show that seeds reach moves and splits.
func (c *Cluster) countShapes() {
	for _, rec := range c.Table() {
		if rec.Keys.First.Lo != 0 {
			c.Stats.Events["shard split inside a tenant"]++
		}
		for _, m := range rec.Members {
			if m.Since != 0 {
				c.Stats.Events["seat moved"]++
			}
		}
	}
}
