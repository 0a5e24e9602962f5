package fetch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// rebuild is a model of one in a large fleet, in virtual time. Each receiver has a real queue. A disk shares its time evenly among its batches.
type rebuild struct {
	// diskRate is in bytes a second, and dayBytes is the size of the mean shelf on each of days.
	diskRate, dayBytes float64
	days               int
	// slowShare of the sources read at half of the speed.
	slowShare float64
}

// These are the numbers of a fleet of 408 nodes, and the shares of a disk that requests leave to a rebuild.
const (
	zoneNodes, lostSets, lostShelves = 136, 80, 270
	writeShare, readShare            = 0.77, 0.8
)

type modelSource struct {
	rate, served float64
	readers      int
}

type modelReceiver struct {
	*queue
	transfers []*transfer
	changed   bool
}

// transfer is how far a batch has come, in bytes.
type transfer struct {
	*batch
	read, written float64
	commitEnds    time.Duration
}

// deal gives each receiver two shelves. Some sources are in two sets.
func (r rebuild) deal(random *rand.Rand) (receivers []*modelReceiver, sources map[quorum.NodeID]*modelSource, total float64) {
	const twiceShare = 0.1
	sources = map[quorum.NodeID]*modelSource{}
	var sets [lostSets][2]quorum.NodeID
	for zone := range 2 {
		twice := int(lostSets * twiceShare)
		for i, n := range random.Perm(lostSets) {
			sets[i][zone] = quorum.NodeID(fmt.Sprint(zone, "-", n%(lostSets-twice)))
			sources[sets[i][zone]] = &modelSource{rate: readShare * r.diskRate}
			if random.Float64() < r.slowShare {
				sources[sets[i][zone]].rate /= 2
			}
		}
	}
	for range zoneNodes - 1 {
		receivers = append(receivers, &modelReceiver{queue: newQueue()})
	}
	shelves := random.Perm(lostShelves)
	for day := range extent.Day(r.days) {
		for _, i := range random.Perm(lostShelves) {
			q, set := receivers[i%len(receivers)].queue, sets[shelves[i]%lostSets]
			p := offered(1, 1, int(r.dayBytes/callBytes)+1)
			for b := range p.Blocks {
				size := int64(r.dayBytes) / int64(len(p.Blocks))
				p.Blocks[b].Size, p.Blocks[b].Offset = size, int64(b)*size
			}
			c := &cycle{want: Want{Day: day, Urgency: TwoCopies, Extent: writes(1, 1)}, sources: []*source{sourceOf(set[0], p), sourceOf(set[1], p)}}
			c.add(planBeside(q.load(), c.want.Extent, c.sources), q.budget)
			q.cycles, total = append(q.cycles, c), total+float64(bytesOf(c.jobs))
		}
	}
	return receivers, sources, total
}

// run returns the rebuild's speed in units of a disk's, and the busiest source's bytes in units of a receiver's.
func (r rebuild) run(seed uint64) (speed, busiest float64) {
	const tick, patience = 10 * time.Millisecond, 2 * time.Minute
	receivers, sources, total := r.deal(rand.New(rand.NewPCG(seed, 0)))
	var now time.Duration
	for ; len(receivers) > 0 && now < patience; now += tick {
		for _, s := range sources {
			s.readers = 0
		}
		for _, m := range receivers {
			m.dispatch(now)
			for _, t := range m.transfers {
				if t.isReading() {
					sources[t.node].readers++
				}
			}
		}
		receivers = slices.DeleteFunc(receivers, func(m *modelReceiver) bool {
			m.advance(now, tick, sources, writeShare*r.diskRate)
			return len(m.batches) == 0 && !slices.ContainsFunc(m.cycles, func(c *cycle) bool { return len(c.jobs) > 0 })
		})
	}
	for _, s := range sources {
		busiest = max(busiest, s.served/total*(zoneNodes-1))
	}
	return total / r.diskRate / now.Seconds(), busiest
}

func (m *modelReceiver) dispatch(now time.Duration) {
	if now%reliefEvery == 0 || m.changed {
		m.changed = false
		for _, b := range m.start(now) {
			b.state, b.waitingSince = waiting, now
			m.transfers = append(m.transfers, &transfer{batch: b})
		}
	}
}

// isReading reports whether the batch has a call at its source. Calls run only a little ahead of the disk.
func (t *transfer) isReading() bool {
	return t.state != stopped && t.read < min(float64(t.bytes), t.written+smallCallsAhead*callBytes)
}

// advance lets a tick pass. A call's bytes are written only once they have all come.
func (m *modelReceiver) advance(now, tick time.Duration, sources map[quorum.NodeID]*modelSource, rate float64) {
	const commitTime = 30 * time.Millisecond
	var writing []*transfer
	for _, t := range m.transfers {
		if s := sources[t.node]; t.isReading() {
			more := min(s.rate*tick.Seconds()/float64(s.readers), float64(t.bytes)-t.read)
			t.read, s.served = t.read+more, s.served+more
		}
		t.receive(now)
		switch {
		case t.written < float64(t.got):
			writing = append(writing, t)
		case t.commitEnds > 0:
		case t.got == t.bytes || t.state == stopped:
			t.state, t.commitEnds = committing, now+commitTime
		case t.state == working:
			t.state, t.waitingSince = waiting, now
		}
	}
	for _, t := range writing {
		t.written += rate * tick.Seconds() / float64(len(writing))
	}
	m.transfers = slices.DeleteFunc(m.transfers, func(t *transfer) bool {
		ends := t.commitEnds > 0 && now >= t.commitEnds
		if ends {
			m.endBatch(t.batch, now)
			m.changed = true
		}
		return ends
	})
}

// receive takes in the calls that the source has answered.
func (t *transfer) receive(now time.Duration) {
	for t.done < len(t.jobs) && (t.state == waiting || t.state == working) {
		jobEnds := bytesOf(t.jobs[:t.done+1])
		callEnds := min(jobEnds, t.got+callBytes)
		if t.read < float64(callEnds) {
			return
		}
		if t.state == waiting {
			t.state, t.waited = working, t.waited+now-t.waitingSince
		}
		if t.got = callEnds; callEnds == jobEnds {
			t.done++
		}
	}
}

func (r rebuild) speeds(seeds uint64) (speeds, busiest []float64) {
	for seed := range seeds {
		speed, most := r.run(seed)
		speeds, busiest = append(speeds, speed), append(busiest, most)
	}
	slices.Sort(speeds)
	slices.Sort(busiest)
	return speeds, busiest
}

// Run it with -v -benchtime 1x.
func BenchmarkAModelOfTheSourcesAmongFourHundredNodes(b *testing.B) {
	for _, r := range []rebuild{
		{diskRate: 1e6, dayBytes: 280e3, days: 11},
		{diskRate: 1e6, dayBytes: 280e3, days: 11, slowShare: 0.1},
		{diskRate: 1e6, dayBytes: 280e3, days: 33},
	} {
		speeds, busiest := r.speeds(5)
		b.Logf("%+v: %.0f disks' speed; the busiest source serves %.2f of a receiver's share", r, speeds, busiest)
	}
}
