package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// timeSheet finds where a heal's time goes: when each receiver had its bytes, and what all nodes were doing meanwhile.
type timeSheet struct {
	nodes []*nodeSheet
	// open runs from the first readings to the last. It may begin a little before the heal.
	open window
	// stop ends the looks at the nodes' threads. It may be called again.
	stop func()
}

// nodeSheet is one node's part of a timeSheet.
type nodeSheet struct {
	node     *harness.Node
	receives bool
	looks    []look
	fetched  []fetchedAt // its own count, in each status that showed it up

	// These are the readings at the beginning, until the sheet is closed, and then their growth.
	pid   int
	usage harness.Usage
	// sockets is the first reading, and sent is NaN if the kernel does not give one.
	sockets harness.Sent
	sent    float64
}

// look is what a node's threads were doing at one moment.
type look struct {
	at                time.Time
	computing, onDisk bool
}

// startTimeSheet is called just before a heal in which a zone receives. Nodes may start after it.
func startTimeSheet(ctx context.Context, c *harness.Cluster, zone string) *timeSheet {
	t := &timeSheet{open: window{from: time.Now()}}
	for _, n := range c.Nodes {
		t.nodes = append(t.nodes, &nodeSheet{node: n, receives: n.Zone == zone, pid: n.Pid()})
	}
	t.each(func(s *nodeSheet) {
		s.usage = harness.UsageOf(s.pid)
		s.sockets, _ = harness.SentBy(s.pid) // a node that is down has none, and close meets any other error again
	})
	t.stop = inBackground(ctx, t.keepLooking)
	return t
}

func (t *timeSheet) each(f func(*nodeSheet)) {
	var all sync.WaitGroup
	for _, s := range t.nodes {
		all.Go(func() { f(s) })
	}
	all.Wait()
}

// keepLooking looks at every running node in turn. It rests for long enough to take little of the load's CPU.
func (t *timeSheet) keepLooking(ctx context.Context) {
	const restsPerLook, leastRest = 20, 10 * time.Millisecond
	for rest := time.Duration(0); loadgen.Sleep(ctx, rest); {
		began := time.Now()
		for _, s := range t.nodes {
			if pid := s.node.Pid(); pid != 0 {
				computing, onDisk := harness.Doing(pid)
				s.looks = append(s.looks, look{time.Now(), computing, onDisk})
			}
		}
		rest = min(max(leastRest, restsPerLook*time.Since(began)), time.Second)
	}
}

// note takes in a status from during the heal.
func (t *timeSheet) note(status adminapi.Status) {
	for _, s := range t.nodes {
		if !s.receives {
			continue
		}
		if n := s.node.In(status); n.Up {
			s.fetched = append(s.fetched, fetchedAt{at: time.Now(), bytes: n.RepairBytesIn})
		}
	}
}

// meter reads the receivers' own counts until the function that it returns is called, in place of note. It is
// for receivers that run all along, and whose heal may be over before a status of a large fleet has answered.
func (t *timeSheet) meter(ctx context.Context) (end func()) {
	const every = 250 * time.Millisecond
	read := func(ctx context.Context, s *nodeSheet) {
		if !s.receives {
			return
		}
		asked := time.Now() // the count is read at once, though the answer may wait for other figures
		if bytes, err := s.node.Counter(ctx, "stemma_repair_fetched_bytes_total"); err == nil {
			s.fetched = append(s.fetched, fetchedAt{at: asked, bytes: int64(bytes)})
		}
	}
	t.each(func(s *nodeSheet) { read(ctx, s) })
	stop := inBackground(ctx, func(ctx context.Context) {
		t.each(func(s *nodeSheet) {
			for s.receives && loadgen.Sleep(ctx, every) {
				read(ctx, s)
			}
		})
	})
	return sync.OnceFunc(func() {
		stop()
		t.each(func(s *nodeSheet) { read(ctx, s) })
	})
}

// close takes the last readings, as soon as the heal has ended.
func (t *timeSheet) close() {
	t.open.to = time.Now()
	t.stop()
	t.each(func(s *nodeSheet) {
		pid := s.node.Pid()
		if pid != s.pid { // its counts began again
			s.usage, s.fetched = harness.Usage{}, slices.Insert(s.fetched, 0, fetchedAt{})
		}
		s.pid, s.usage, s.sent = pid, harness.UsageOf(pid).Since(s.usage), math.NaN()
		if sockets, err := harness.SentBy(pid); err == nil {
			s.sent = float64(sockets.Since(s.sockets))
		}
	})
	t.nodes = slices.DeleteFunc(t.nodes, func(s *nodeSheet) bool { return s.pid == 0 || s.receives && len(s.fetched) == 0 })
}

// gained returns the bytes that a receiver fetched. If it was running before the heal, that is since the first status.
func (s *nodeSheet) gained() int64 { return s.fetched[len(s.fetched)-1].bytes - s.fetched[0].bytes }

// finished returns when a receiver had all its bytes but the last hundredth, which may be the mending of live writes.
func (s *nodeSheet) finished() time.Time {
	enough := s.fetched[len(s.fetched)-1].bytes - s.gained()/100
	return s.fetched[slices.IndexFunc(s.fetched, func(f fetchedAt) bool { return !f.at.IsZero() && f.bytes >= enough })].at
}

// timeShares are counts of looks. A node can be computing and on disk at once, and is waiting when it is neither.
type timeShares struct{ looks, computing, onDisk, waiting float64 }

func (t *timeShares) count(looks []look, w window) {
	for _, l := range looks {
		if l.at.Before(w.from) || l.at.After(w.to) {
			continue
		}
		if t.looks++; l.computing {
			t.computing++
		}
		if l.onDisk {
			t.onDisk++
		} else if !l.computing {
			t.waiting++
		}
	}
}

// receivers returns them in the order in which they finished. It leaves out those with under a tenth of the mean's bytes.
func (t *timeSheet) receivers() []*nodeSheet {
	all := slices.DeleteFunc(slices.Clone(t.nodes), func(s *nodeSheet) bool { return !s.receives })
	var total int64
	for _, s := range all {
		total += s.gained()
	}
	least := total / int64(10*max(1, len(all)))
	all = slices.DeleteFunc(all, func(s *nodeSheet) bool { return s.gained() < least })
	slices.SortFunc(all, func(a, b *nodeSheet) int {
		return cmp.Or(a.finished().Compare(b.finished()), cmp.Compare(a.gained(), b.gained()))
	})
	return all
}

// addTimeSheet records a closed sheet of a heal. The shares of time run until nine tenths of the receivers had finished, and
// for a receiver no further than its own end. Cores and bytes are of the whole heal, and include the work for clients.
func (r *Report) addTimeSheet(name string, t *timeSheet, heal window) {
	receivers := t.receivers()
	if len(receivers) == 0 {
		return
	}
	reached := func(percent int) time.Time { return receivers[(len(receivers)*percent+99)/100-1].finished() }
	r.add(name+"_half_finished_seconds", reached(50).Sub(heal.from).Seconds())
	r.add(name+"_90_percent_finished_seconds", reached(90).Sub(heal.from).Seconds())
	r.add(name+"_last_finished_seconds", reached(100).Sub(heal.from).Seconds())

	addSide := func(prefix string, nodes []*nodeSheet) {
		var shares timeShares
		var cpu, read, sent float64
		for _, s := range nodes {
			until := reached(90)
			if s.receives && s.finished().Before(until) {
				until = s.finished()
			}
			shares.count(s.looks, window{heal.from, until})
			cpu, read, sent = cpu+s.usage.CPUSeconds, read+float64(s.usage.DiskRead), sent+s.sent
		}
		r.add(prefix+"_computing_share", shares.computing/shares.looks)
		r.add(prefix+"_on_disk_share", shares.onDisk/shares.looks)
		r.add(prefix+"_waiting_share", shares.waiting/shares.looks)
		r.add(prefix+"_cores_each", cpu/t.open.seconds()/float64(len(nodes)))
		r.add(prefix+"_disk_read_mb", read/megabyte)
		r.add(prefix+"_sent_mb", sent/megabyte)
	}
	addSide(name+"_receivers", receivers)
	addSide(name+"_sources", slices.DeleteFunc(slices.Clone(t.nodes), func(s *nodeSheet) bool { return s.receives }))
}

// table has a line for each receiver of a closed sheet, to show why the last were last.
func (t *timeSheet) table(heal window) string {
	var text strings.Builder
	text.WriteString("receiver  finished, s  fetched, MB  computing  on disk  waiting  cores")
	for _, s := range t.receivers() {
		var shares timeShares
		shares.count(s.looks, window{heal.from, s.finished()})
		percent := func(looks float64) float64 { return 100 * looks / max(1, shares.looks) }
		fmt.Fprintf(&text, "\n%17s %12.2f %12.1f %9.0f%% %7.0f%% %7.0f%% %6.2f", s.node.ID, s.finished().Sub(heal.from).Seconds(),
			float64(s.gained())/megabyte, percent(shares.computing), percent(shares.onDisk), percent(shares.waiting), s.usage.CPUSeconds/t.open.seconds())
	}
	return text.String()
}

// end closes the sheet of a heal that has just ended, and reports it under a name.
func (t *timeSheet) end(env Env, r *Report, name string, heal window) {
	t.close()
	if r.addTimeSheet(name, t, heal); len(t.receivers()) > 1 {
		env.say("%s", t.table(heal))
	}
}
