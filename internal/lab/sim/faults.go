package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxMachines bounds the machines that a run ever has.
const maxMachines = 9

// A fault does its damage, waits with storm.linger, and undoes what can be undone.
type fault func(*storm)

// passing are the faults after which every disk still has all that was synced on it.
var passing = []fault{
	(*storm).crash, (*storm).crashInside, (*storm).crashOnPacket, (*storm).restart, (*storm).blackout, (*storm).freeze,
	(*storm).partition, (*storm).cutLink, (*storm).badNetwork, (*storm).starveMethod,
	(*storm).ail, (*storm).ail,
	(*storm).badDisk, (*storm).badStart, (*storm).fullDisk, (*storm).badMemory, (*storm).wrongClock, (*storm).allClocksAhead,
	(*storm).controlCrash, (*storm).controlFreeze, (*storm).controlOutage, (*storm).controlErrors,
	(*storm).harmLabels,
	(*storm).maintenance, (*storm).drain, (*storm).grow, (*storm).foreignDisk, (*storm).shareBucket,
	(*storm).noDescriptors, (*storm).fullStart, (*storm).readErrors,
}

// noticed are the faults that destroy data in a way that the node always finds out. Any hosts may suffer them together.
var noticed = []fault{
	(*storm).wipe, (*storm).harmPart, (*storm).harmPart, (*storm).replace, (*storm).forget, (*storm).usurp, (*storm).bootDisplaced,
	(*storm).hiddenHarm, (*storm).unreadableStart,
}

// unnoticed are those that can pass for a clean past. The fault model allows them on only one member of a shard.
var unnoticed = []fault{(*storm).rollBack, (*storm).rotData}

// hold picks one of the hosts that no other fault is stopping or starting, and
// runs f. The node is running again, or starting, when hold returns.
func (s *storm) hold(hosts []*Host, f func(*Host)) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h *Host) bool { return h.busy || !slices.Contains(s.Hosts, h) })
	if len(hosts) == 0 {
		return
	}
	h := pick(s.rand, hosts...)
	h.busy = true
	f(h)
	if h.busy = false; slices.Contains(s.Hosts, h) {
		h.Start()
	}
}

func (s *storm) anyCrash(h *Host) func() { return pick(s.rand, h.Kill, h.PowerCut) }

func (s *storm) crash() {
	s.hold(s.targets(), func(h *Host) {
		s.anyCrash(h)()
		s.linger()
	})
}

// crashInside crashes a node just before one of its next changes to its disk, which may be during its start.
func (s *storm) crashInside() {
	s.hold(s.targets(), func(h *Host) {
		if s.World.Chance(0.3) {
			s.anyCrash(h)()
			h.Start()
		}
		pick(s.rand, h.Disk, h.Disk, h.Memory).CrashBefore(1+s.rand.IntN(40), s.anyCrash(h))
		s.linger()
		h.Disk.SetHook(nil)
		h.Memory.SetHook(nil)
	})
}

// crashOnPacket crashes a node just after it has sent one of its next messages.
func (s *storm) crashOnPacket() {
	s.hold(s.targets(), func(h *Host) {
		left, crash, over := 1+s.rand.IntN(20), s.anyCrash(h), false
		defer s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if p.From == h.Addr {
				if left--; left == 0 {
					s.World.After(0, func() {
						if !over {
							crash()
						}
					})
				}
			}
			return 0, false
		})()
		s.linger()
		over = true
	})
}

func (s *storm) restart() {
	s.hold(s.targets(), func(h *Host) {
		if h.Stop(); s.World.Chance(0.5) {
			h.PowerCut()
		}
		s.linger()
	})
}

// blackout cuts the power of every node at one instant, and perhaps of control.
func (s *storm) blackout() {
	s.note("blackout")
	cuts := sched.NewGroup(s.main)
	for _, h := range s.Hosts {
		if !h.busy {
			h.PowerCut()
			cuts.Go(func() { s.hold([]*Host{h}, func(*Host) { s.linger() }) })
		}
	}
	if s.World.Chance(0.5) {
		s.controlOutage()
	}
	cuts.Wait()
}

func (s *storm) freeze() {
	s.hold(s.targets(), func(h *Host) {
		s.note("freeze", h)
		h.Process.Pause()
		s.linger()
		s.note("thaw", h)
		h.Process.Resume()
	})
}

// partition cuts some processes off from the rest, perhaps in one direction only.
func (s *storm) partition() {
	addrs := s.addrs()
	s.rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	at := pick(s.rand, 1, len(addrs)-1, 1+s.rand.IntN(len(addrs)-1))
	side, oneWay := addrs[:at], s.World.Chance(0.3)
	s.note("partition", side, "one way:", oneWay)
	s.disturb(func(p simnet.Packet) (time.Duration, bool) {
		from, to := slices.Contains(side, p.From), slices.Contains(side, p.To)
		return 0, from != to && (from || !oneWay)
	})
}

// cutZones cuts one zone after another off from the rest, mostly for long enough that others stand in. Its nodes still reach each other.
func (s *storm) cutZones() {
	for s.ctx.Err() == nil {
		zone := s.rand.IntN(quorum.Replicas)
		inside := func(addr string) bool {
			return slices.ContainsFunc(s.Hosts, func(h *Host) bool { return h.Addr == addr && h.zone() == zone })
		}
		s.note("zone cut", zone)
		lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) { return 0, inside(p.From) != inside(p.To) })
		sched.Sleep(s.ctx, s.main, spread(s.rand, 10*time.Second, time.Minute))
		lift()
		s.note("zone back", zone)
		sched.Sleep(s.ctx, s.main, spread(s.rand, time.Second, time.Minute))
	}
}

// cutLink drops or delays what one process sends to another.
func (s *storm) cutLink() {
	from, to, delay := s.anyTarget().Addr, pick(s.rand, s.addrs()...), s.delayOrDrop()
	if s.World.Chance(0.5) {
		from, to = to, from
	}
	s.note("bad link", from, to, delay)
	s.disturb(func(p simnet.Packet) (time.Duration, bool) {
		if p.From != from || p.To != to {
			return 0, false
		}
		return delay, delay == 0
	})
}

// starveMethod drops or delays the requests, or the replies, of one kind of call to or from one node.
func (s *storm) starveMethod() {
	addr, reply, delay := s.anyTarget().Addr, s.World.Chance(0.5), s.delayOrDrop()
	method := pick(s.rand, s.methods...)
	s.note("starve a method", addr, method, "replies:", reply, delay)
	s.disturb(func(p simnet.Packet) (time.Duration, bool) {
		if p.Method != method || p.Reply != reply || (p.From != addr && p.To != addr) {
			return 0, false
		}
		return delay, delay == 0
	})
}

func (s *storm) delayOrDrop() time.Duration {
	return pick(s.rand, 0, spread(s.rand, 20*time.Millisecond, 5*time.Second))
}

func (s *storm) badNetwork() {
	chance := func() float64 { return pick(s.rand, 0, 0.02, 0.2) }
	s.Net.Faults = simnet.Faults{
		Delay: pick(s.rand, s.Network.Delay, 50*time.Millisecond), Loss: chance(), Duplicate: chance(),
		Straggle: chance(), MaxStraggle: pick(s.rand, 200*time.Millisecond, 8*time.Second),
	}
	s.note("bad network", s.Net.Faults)
	s.linger()
	s.Net.Faults = s.Network
}

func (s *storm) badDisk() { s.worsen(s.anyTarget()) }

// badStart has a node start on a disk that is failing.
func (s *storm) badStart() {
	s.hold(s.targets(), func(h *Host) {
		s.anyCrash(h)()
		h.Start()
		s.worsen(h)
	})
}

func (s *storm) worsen(h *Host) {
	chance := func() float64 { return pick(s.rand, 0, 0, 0.02, 0.3) }
	s.spoil("bad disk", h, simdisk.Faults{
		Latency: pick(s.rand, 0, 20*time.Millisecond), SyncLatency: pick(s.rand, s.Disk.SyncLatency, 300*time.Millisecond, 4*time.Second),
		ReadError: chance(), WriteError: chance(), SyncError: chance(),
	})
}

func (s *storm) fullDisk() {
	h, faults := s.anyTarget(), s.Disk
	faults.Capacity = h.Disk.Used() + 1 + s.rand.Int64N(4000)
	s.spoil("full disk", h, faults)
}

func (s *storm) spoil(kind string, h *Host, faults simdisk.Faults) {
	s.note(kind, h, faults)
	s.harm.failing |= h.bit()
	disk := h.Disk
	disk.SetFaults(faults)
	s.linger()
	s.note("disk mended", h)
	disk.SetFaults(s.Disk)
}

// badMemory fills the file system that holds a seal.
func (s *storm) badMemory() {
	h := s.anyTarget()
	s.note("no room for the seal", h)
	memory := h.Memory
	memory.SetFaults(simdisk.Faults{Capacity: 1 + s.rand.Int64N(memory.Used()+1)})
	s.linger()
	memory.SetFaults(simdisk.Faults{})
}

func (s *storm) controlCrash() {
	m := pick(s.rand, s.Control.Members...)
	s.note("control crash", m.Addr)
	m.Process.Kill()
	s.rest(s.ctx, 2*time.Second)
	s.Control.Elect()
	s.linger()
	s.Control.Start()
}

// controlFreeze pauses a controller, which may wake believing that it still leads.
func (s *storm) controlFreeze() {
	p := pick(s.rand, s.Control.Members...).Process
	s.note("control freeze", p.Name())
	p.Pause()
	s.rest(s.ctx, 2*time.Second)
	s.Control.Elect()
	s.linger()
	p.Resume()
	s.rest(s.ctx, 2*time.Second)
	s.Control.Elect()
}

func (s *storm) controlOutage() {
	s.note("control outage")
	s.Control.Kill()
	s.linger()
	s.Control.Start()
}

func (s *storm) controlErrors() {
	s.note("control's commits fail")
	s.Control.ErrorChance = 0.3
	s.linger()
	s.Control.ErrorChance = 0
}

func (s *storm) controlLost() {
	s.Control.Wipe()
	s.linger()
	s.Control.Start()
}

func (s *storm) maintenance() {
	h := s.anyTarget()
	s.note("flush, compact or scrub", h)
	_ = errors.Join(h.Flush(), pick(s.rand, h.Compact, h.Compact, h.Scrub)()) // other faults may well make these fail
}

func (s *storm) drain() {
	id := s.anyTarget().ID
	_ = s.Drain(id, false) // refused if too few nodes would be left
	s.linger()
	_ = s.Drain(id, true)
}

func (s *storm) grow() {
	if s.machines < min(s.Nodes+2, maxMachines) {
		s.note("node added")
		s.AddHost()
	}
}

func (s *storm) wipe() {
	s.hold(s.victims, func(h *Host) {
		if h.Wipe(); s.World.Chance(0.5) {
			h.Memory.Wipe()
		}
		s.linger()
	})
}

func (s *storm) harmPart() {
	if parts := pick(s.rand, s.victims...).Parts(); len(parts) > 0 {
		f := pick(s.rand, parts...)
		rot := func() { f.RotBlock(s.rand.IntN(len(f.Blocks))) }
		pick(s.rand, rot, rot, f.RotFooter, f.Truncate, f.Delete)()
	}
}

// startSuccessor starts a node's new machine until it serves. If just one disk remembers the cluster, that takes an operator.
func (s *storm) startSuccessor(h *Host) {
	for h.Start(); !h.Serving(); h.Start() {
		s.Sleep(10 * pollEvery)
		s.Control.identifyIfNeeded()
	}
}

// replace gives a node a new machine while the old one is frozen, and then lets the old one wake.
func (s *storm) replace() {
	s.hold(s.victims, func(h *Host) {
		twin := h.Replace()
		s.startSuccessor(h)
		s.rest(s.ctx, time.Second)
		twin.Process.Resume()
		s.linger()
		twin.Scrap()
	})
}

func (s *storm) forget() {
	if s.machines >= maxMachines {
		return
	}
	s.hold(s.victims, func(h *Host) {
		h.Destroy()
		s.AddHost()
		s.linger()
		s.forgetWithCare(h.ID)
	})
}

func (s *storm) rollBack() {
	h := s.victims[0]
	disk, image := h.Disk, h.Disk.Durable()
	s.linger()
	s.hold([]*Host{h}, func(h *Host) {
		if s.World.Chance(0.3) {
			h.Stop()
		}
		if h.Disk != disk {
			return
		}
		h.RollBack(image)
		if s.World.Chance(0.5) {
			h.Memory.Wipe()
		}
	})
}

func (s *storm) rotData() {
	h := pick(s.rand, s.victims...)
	files := slices.DeleteFunc(h.Disk.Files(DataDir), func(f disk.Entry) bool { return f.Name == disk.ReserveName || isLabelFile(f) })
	if len(files) > 0 {
		f := pick(s.rand, files...)
		h.RotData(f.Name, s.rand.Int64N(f.Size+1))
	}
}

// Machine returns the name that the host's node gives its machine, which is empty unless Settings.DisksPerMachine is set.
func (h *Host) Machine() string {
	if h.cluster.DisksPerMachine == 0 {
		return ""
	}
	return fmt.Sprintf("m%d-%d", h.number%quorum.Replicas, h.number/quorum.Replicas/h.cluster.DisksPerMachine)
}

// Neighbours returns the hosts that share a machine with h, and h itself.
func (c *Cluster) Neighbours(h *Host) []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(o *Host) bool { return o != h && (h.Machine() == "" || o.Machine() != h.Machine()) })
}

// killMachine cuts the power of every node of a machine at one instant. They come back one by one.
func (s *storm) killMachine() {
	target := s.anyTarget()
	s.note("machine killed", target.Machine())
	cuts := sched.NewGroup(s.main)
	for _, h := range s.Neighbours(target) {
		if !h.busy {
			h.PowerCut()
			cuts.Go(func() { s.hold([]*Host{h}, func(*Host) { s.linger() }) })
		}
	}
	cuts.Wait()
}
