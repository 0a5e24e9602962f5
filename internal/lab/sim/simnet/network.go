// Package simnet carries rpc calls between simulated processes, and loses,
// delays, doubles and reorders them.
package simnet

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// minDelay is the shortest time that a message takes.
	minDelay = 50 * time.Microsecond
	// maxSilence is the longest that a call whose request or reply was lost
	// waits before its connection is found dead.
	maxSilence = 15 * time.Second
)

var (
	errRefused = errors.New("simnet: connection refused")
	errReset   = errors.New("simnet: connection reset")
	errSilent  = errors.New("simnet: connection timed out")
)

// Faults is how badly the network treats each message. The zero value is fast and reliable.
type Faults struct {
	// Delay is the most that a message is ordinarily held, which also reorders messages.
	Delay time.Duration
	// Loss and Duplicate are chances. Only requests are doubled.
	Loss, Duplicate float64
	// Straggle is the chance that a message is held for up to MaxStraggle more.
	Straggle    float64
	MaxStraggle time.Duration
}

// Packet describes a request or a reply that is about to be sent.
type Packet struct {
	From, To, Method string
	Reply            bool
	Bytes            int
}

// Network joins the processes of one World. Its exported fields may be set at any time.
type Network struct {
	Faults Faults
	// Intercept, if set, may hold a packet for longer or drop it. It must not block.
	Intercept func(Packet) (delay time.Duration, drop bool)
	// Trickle, if set, says how long a reply takes from its first byte to its last. Its call is not silent meanwhile.
	Trickle func(Packet) time.Duration
	// Verbose adds every packet to the World's trace.
	Verbose bool

	world     *simsched.World
	listeners map[string]listener
	cuts      map[[2]string]bool
	// stale has the names that resolve to another's address.
	stale map[string]string
}

type listener struct {
	process *simsched.Process
	handler rpc.Handler
}

// New returns a network with no faults.
func New(w *simsched.World) *Network {
	return &Network{world: w, listeners: map[string]listener{}, cuts: map[[2]string]bool{}, stale: map[string]string{}}
}

// Listen has p serve requests to addr, each in a task of its own, until p dies
// or another process takes the address.
func (n *Network) Listen(p *simsched.Process, addr string, h rpc.Handler) {
	n.listeners[addr] = listener{p, h}
}

// Transport returns the transport of p, whose packets come from addr.
func (n *Network) Transport(p *simsched.Process, addr string) rpc.Transport {
	return &transport{n, p, addr, map[string]detour{}}
}

// Cut drops what from sends to to, but not the reverse.
func (n *Network) Cut(from, to string) { n.cuts[[2]string{from, to}] = true }

// Mend undoes Cut.
func (n *Network) Mend(from, to string) { delete(n.cuts, [2]string{from, to}) }

// Heal undoes every Cut.
func (n *Network) Heal() { clear(n.cuts) }

// send calls arrive after the packet's delay, or lost if it is dropped.
func (n *Network) send(p Packet, arrive, lost func()) {
	w, f := n.world, n.Faults
	delay := minDelay + w.Between(0, f.Delay)
	if w.Chance(f.Straggle) {
		delay += w.Between(0, f.MaxStraggle)
	}
	drop := n.cuts[[2]string{p.From, p.To}] || w.Chance(f.Loss)
	if n.Intercept != nil && !drop {
		var extra time.Duration
		extra, drop = n.Intercept(p)
		delay += extra
	}
	if n.Verbose {
		w.Tracef("net %s>%s %s reply=%t bytes=%d delay=%v lost=%t", p.From, p.To, p.Method, p.Reply, p.Bytes, delay, drop)
	}
	if drop {
		lost()
	} else {
		w.After(delay, arrive)
	}
}

type transport struct {
	network *Network
	process *simsched.Process
	addr    string
	// detours has its connections that were made while their names were stale.
	detours map[string]detour
}

// A call ends with its first outcome; a doubled request may have two.
type call struct {
	*transport
	to, method string
	req        rpc.Message
	ended      sched.Signal
	over       bool
	arriving   bool // a reply is trickling in
	reply      rpc.Message
	err        error
	serving    []func() // each cancels a handler
}

func (t *transport) Call(ctx context.Context, addr, method string, req rpc.Message) (rpc.Message, error) {
	if t.process.Dead() {
		return rpc.Message{}, errReset
	}
	if err := ctx.Err(); err != nil {
		return rpc.Message{}, err
	}
	n := t.network
	addr = t.resolve(addr)
	c := &call{transport: t, to: addr, method: method, req: n.copy(req), ended: sched.NewSignal()}
	packet := Packet{From: t.addr, To: addr, Method: method, Bytes: len(req.Head) + len(req.Body)}
	n.send(packet, c.serve, c.fallSilent)
	if n.world.Chance(n.Faults.Duplicate) {
		n.send(packet, c.serve, func() {})
	}
	defer c.hangUp()
	for !t.process.Wait(ctx, c.ended, cmp.Or(req.Silence, sched.Forever)) {
		if ctx.Err() != nil || !c.arriving {
			return rpc.Message{}, cmp.Or(ctx.Err(), rpc.ErrSilent)
		}
	}
	return c.reply, c.err
}

// copy keeps the two ends from sharing memory, and adds the bytes to the run's hash.
func (n *Network) copy(m rpc.Message) rpc.Message {
	n.world.Mix(uint64(crc32.ChecksumIEEE(m.Head))<<32 | uint64(crc32.ChecksumIEEE(m.Body)))
	return rpc.Message{Head: slices.Clone(m.Head), Body: slices.Clone(m.Body)}
}

func (c *call) end(reply rpc.Message, err error) {
	if !c.over {
		c.over, c.reply, c.err = true, reply, err
		c.ended.Notify()
		c.process.Poke()
	}
}

func (c *call) fallSilent() {
	w := c.network.world
	w.After(w.Between(0, maxSilence), func() { c.end(rpc.Message{}, errSilent) })
}

// hangUp tells the handlers that are still running that nobody waits for them.
func (c *call) hangUp() {
	if c.over {
		return
	}
	c.over = true
	w := c.network.world
	w.After(minDelay+w.Between(0, c.network.Faults.Delay), func() {
		for _, cancel := range c.serving {
			cancel()
		}
	})
}

func (c *call) serve() {
	l, ok := c.network.listeners[c.to]
	if !ok || l.process.Dead() {
		c.answer(rpc.Message{}, errRefused)
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.serving = append(c.serving, func() {
		cancel()
		l.process.Poke()
	})
	forget := l.process.OnKill(func() { c.answer(rpc.Message{}, errReset) })
	l.process.Go(func() {
		defer cancel()
		req := rpc.Message{Head: slices.Clone(c.req.Head), Body: slices.Clone(c.req.Body)}
		reply := l.handler.Serve(ctx, c.method, req)
		var cut error
		if reply.Stream != nil {
			var sent rpc.Payload
			sent, cut = rpc.Gather(reply.Stream)
			reply.Body, reply.Recycle, reply.Stream = sent.Bytes, sent.Recycle, nil
		}
		if l.process.Dead() {
			return
		}
		forget()
		c.answer(c.network.copy(reply), cut)
		// Spoil both bodies, to expose a handler that keeps one.
		clear(req.Body)
		if reply.Recycle {
			clear(reply.Body)
			rpc.FreeBuffer(reply.Body)
		}
	})
}

func (c *call) answer(reply rpc.Message, err error) {
	packet := Packet{From: c.to, To: c.addr, Method: c.method, Reply: true, Bytes: len(reply.Head) + len(reply.Body)}
	c.network.send(packet, func() {
		if trickle := c.network.Trickle; trickle != nil {
			c.arriving = true
			c.network.world.After(trickle(packet), func() { c.end(reply, err) })
		} else {
			c.end(reply, err)
		}
	}, c.fallSilent)
}

// detour is a connection to the wrong process. It lasts until that dies, or the caller dials again.
type detour struct {
	addr    string
	process *simsched.Process
	dialled time.Duration
}

// Misname has a name resolve to another address, until mend is called. The connections that are made meanwhile stay as they are.
func (n *Network) Misname(name, addr string) (mend func()) {
	n.stale[name] = addr
	return func() { delete(n.stale, name) }
}

// resolve returns the address that a call to name reaches.
func (t *transport) resolve(name string) string {
	if d, ok := t.detours[name]; ok && !d.process.Dead() {
		return d.addr
	}
	addr, stale := t.network.stale[name]
	if !stale {
		return name
	}
	if l, ok := t.network.listeners[addr]; ok {
		t.detours[name] = detour{addr, l.process, t.network.world.Elapsed()}
	}
	return addr
}

func (t *transport) Redial(name string, within time.Duration) {
	if t.network.world.Elapsed()-t.detours[name].dialled >= within {
		delete(t.detours, name)
	}
}
