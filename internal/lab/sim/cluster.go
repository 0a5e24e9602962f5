package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	clusterID = "sim"
	// maxStall is the longest that a task waits for a processor.
	maxStall = 20 * time.Millisecond
	// pollEvery is how often Await looks.
	pollEvery = 20 * time.Millisecond
	// Deadline is how long a cluster has to converge once the faults stop (P5).
	Deadline = 10 * time.Minute
)

// Options say how a run is shown. They do not change it.
type Options struct {
	// Trace, if set, receives the faults, the clients' requests and every process's log.
	Trace io.Writer
	// Packets adds every message between processes.
	Packets bool
}

// Cluster is a running simulation. Its methods are called by the story, or by
// tasks that the story starts. A check that fails ends the run.
type Cluster struct {
	// stormBackups, if set, has a whole backup that was made during a storm. stormUnchecked says that it has unchecked files.
	stormBackups   *place.Place
	stormUnchecked bool
	// replaced, if set, has the control processes that a storm has replaced, and left running.
	replaced *ControlPlane

	Settings
	World   *simsched.World
	Net     *simnet.Network
	Control *ControlPlane
	// Hosts has every machine that is in the cluster, up or down.
	Hosts []*Host
	// Series is what clients write to.
	Series []*rows.Series
	Stats  Stats
	// Purged is the first day that a story has not had purged. A longer retention is not held to earlier ones.
	Purged extent.Day

	// forgotten lists the nodes that an operator has forgotten.
	forgotten []quorum.NodeID
	// doubts has the ids of those that faults have explained.
	doubts []string

	rand   *rand.Rand
	main   *simsched.Process
	ledger *ledger
	harm   harm
	// twins are machines that were replaced while frozen, and do not know it.
	twins    []*Host
	machines int
	// foundings counts the stores that any control has had.
	foundings uint64
	// methods are the kinds of call seen so far.
	methods      []string
	interceptors []*Interceptor
	clocks
	values uint64 // counts the values written, so that they differ
	// undrained is where the rows were when the first drain was asked for.
	undrained map[*Row]hostSet
	// statusCalls counts those under way, and drains has the drains that came during one.
	statusCalls int
	drains      []drainAudit
}

// Play runs a story on a cluster that has formed. It returns the first broken promise.
func Play(seed uint64, settings Settings, opts Options, story func(*Cluster)) (Stats, error) {
	w := simsched.New(seed)
	w.Epoch = w.Epoch.Truncate(day).Add(day - settings.ToMidnight)
	w.Trace, w.StallChance, w.MaxStall = opts.Trace, settings.StallChance, maxStall
	c := &Cluster{Settings: settings, World: w, Net: simnet.New(w), rand: w.Rand, ledger: newLedger(), clocks: clocks{skews: map[string]time.Duration{}}, Stats: Stats{Events: map[string]int{}}}
	c.Net.Faults, c.Net.Intercept, c.Net.Verbose = settings.Network, c.onPacket, opts.Packets
	c.Series = makeSeries(c.rand, settings)
	w.Tracef("seed %d: %+v", seed, settings)
	err := w.Run(func(*simsched.Process) {
		// Each step of the main process polls every other, which a process of its own spares the story.
		c.main = w.NewProcess("story")
		c.main.Do(func() {
			c.Control = newControlPlane(c)
			for range settings.Nodes {
				c.AddHost()
			}
			c.Await("the cluster has formed", func() bool { return c.Control.Init() == nil })
			c.Converge()
			story(c)
		})
	})
	c.Stats.Hash, c.Stats.Steps, c.Stats.Elapsed = w.Hash(), w.Steps(), w.Elapsed()
	return c.Stats, err
}

// Failf ends the run. It does not return.
func (c *Cluster) Failf(format string, args ...any) {
	c.fail(fmt.Errorf(format, args...))
	c.Sleep(0)
}

// fail ends the run as soon as the calling task blocks.
func (c *Cluster) fail(err error) {
	c.World.Fail(fmt.Errorf("at %.6f: %w", c.World.Elapsed().Seconds(), err))
}

// Sleep lets time pass.
func (c *Cluster) Sleep(d time.Duration) { sched.Sleep(context.Background(), c.main, d) }

// Go runs f beside the story, and returns a function that waits for it.
func (c *Cluster) Go(f func()) (wait func()) {
	tasks := sched.NewGroup(c.main)
	tasks.Go(f)
	return tasks.Wait
}

// Await lets time pass until done reports true, which it must within the Deadline.
func (c *Cluster) Await(what string, done func() bool) { c.awaitSince(c.World.Elapsed(), what, done) }

// awaitSince is Await with the Deadline counted from an earlier time.
func (c *Cluster) awaitSince(began time.Duration, what string, done func() bool) {
	for ; ; c.Sleep(pollEvery) {
		finished := done()
		if c.overdue(began) {
			c.Failf("gave up waiting until %s", what)
		}
		if finished {
			return
		}
	}
}

// overdue reports whether the Deadline has passed. A wait asks it before it accepts success, which may have come too late.
func (c *Cluster) overdue(began time.Duration) bool { return c.World.Elapsed()-began > Deadline }

// note traces an event and counts it by its kind.
func (c *Cluster) note(kind string, subject ...any) {
	c.Stats.Events[kind]++
	if c.World.Trace != nil {
		c.World.Tracef("=== %s %v", kind, subject)
	}
}

// Host returns the machine of a node, or nil if it has been removed.
func (c *Cluster) Host(id quorum.NodeID) *Host {
	if i := slices.IndexFunc(c.Hosts, func(h *Host) bool { return h.ID == id }); i >= 0 {
		return c.Hosts[i]
	}
	return nil
}

// Table returns the newest records that any running node has.
func (c *Cluster) Table() (table quorum.Table) {
	var records []*quorum.Record
	for _, h := range c.Hosts {
		if h.Serving() {
			records = append(records, h.Node.View.Table()...)
		}
	}
	slices.SortStableFunc(records, func(a, b *quorum.Record) int { return int(a.Epoch) - int(b.Epoch) })
	return table.Adopt(records...)
}

// Members returns the hosts of the shard that has the first series, in the order of their seats.
func (c *Cluster) Members() (a, b, third *Host) {
	m := c.Table().At(c.Series[0].Key).Members
	return c.Host(m[0].Node), c.Host(m[1].Node), c.Host(m[2].Node)
}

// anyServing returns a random host that clients can reach, or nil.
func (c *Cluster) anyServing() *Host {
	serving := slices.DeleteFunc(slices.Concat(c.Hosts, c.twins), func(h *Host) bool { return !h.Serving() })
	if len(serving) == 0 {
		return nil
	}
	return pick(c.rand, serving...)
}

// An Interceptor may hold a packet for longer, or drop it.
type Interceptor func(simnet.Packet) (delay time.Duration, drop bool)

// Intercept shows f every packet, until the function that it returns is called.
func (c *Cluster) Intercept(f Interceptor) (remove func()) {
	c.interceptors = append(c.interceptors, &f)
	return func() {
		c.interceptors = slices.DeleteFunc(c.interceptors, func(g *Interceptor) bool { return g == &f })
	}
}

// ParcelAsked is the kind of event that shows that a log was shipped.
const ParcelAsked = "repair asked for a parcel"

// countedCalls show that seeds reach each way in which unflushed writes are repaired.
var countedCalls = map[string]string{"repair.parcel": ParcelAsked, "repair.flush": "repair asked for a flush", "repair.writes": "repair asked by id"}

func (c *Cluster) onPacket(p simnet.Packet) (delay time.Duration, drop bool) {
	if !slices.Contains(c.methods, p.Method) {
		c.methods = append(c.methods, p.Method)
	}
	if kind, counted := countedCalls[p.Method]; counted && !p.Reply {
		c.Stats.Events[kind]++
	}
	c.noteReadBack(p)
	for _, f := range c.interceptors {
		more, lose := (*f)(p)
		delay, drop = delay+more, drop || lose
	}
	return delay, drop
}

func (c *Cluster) newProcess(addr string) *simsched.Process {
	p := c.World.NewProcess(addr)
	p.SetSkew(c.skew(addr))
	p.SetBusy(c.Busy)
	return p
}

// logger returns a process's log, which goes to the trace.
func (c *Cluster) logger(name string) *slog.Logger {
	if c.World.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceWriter{c.World, name}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type traceWriter struct {
	world *simsched.World
	name  string
}

func (t traceWriter) Write(line []byte) (int, error) {
	t.world.Tracef("%s %s", t.name, line[:len(line)-1])
	return len(line), nil
}
