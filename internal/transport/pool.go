package transport

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	// maxIdleConns bounds the idle connections to all peers. Past it, the longest unused is closed.
	maxIdleConns = 1024
	// idleTimeout is how long a connection is kept unused, give or take half.
	idleTimeout = time.Minute
)

// pool holds a client's idle connections.
type pool struct {
	connsPerPeer int

	mu    sync.Mutex
	peers map[string]*peer
	// idle has every *idleConn, the longest unused first.
	idle list.List
	// sweeping says that a sweep is scheduled, as one is whenever idle is not empty.
	sweeping bool
}

type peer struct {
	// slots has an entry for each call in flight.
	slots chan struct{}
	// idle has the peer's elements of pool.idle, in the same order. pool.mu guards it.
	idle []*list.Element
}

type idleConn struct {
	net.Conn
	peer  *peer
	since time.Time
}

func newPool(connsPerPeer int) *pool {
	return &pool{connsPerPeer: connsPerPeer, peers: map[string]*peer{}}
}

func (p *pool) peer(addr string) *peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.peers[addr] == nil {
		p.peers[addr] = &peer{slots: make(chan struct{}, p.connsPerPeer)}
	}
	return p.peers[addr]
}

// take returns the peer's most recently used connection, so that spare ones expire, or nil.
func (p *pool) take(from *peer) net.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(from.idle) - 1
	if last < 0 {
		return nil
	}
	conn := p.idle.Remove(from.idle[last]).(*idleConn).Conn
	from.idle[last], from.idle = nil, from.idle[:last]
	return conn
}

func (p *pool) put(to *peer, conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	to.idle = append(to.idle, p.idle.PushBack(&idleConn{conn, to, time.Now()}))
	if p.idle.Len() > maxIdleConns {
		p.closeOldest()
	}
	if !p.sweeping {
		p.sweeping = true
		time.AfterFunc(idleTimeout, p.sweep)
	}
}

// drop closes a peer's idle connections.
func (p *pool) drop(of *peer) {
	for conn := p.take(of); conn != nil; conn = p.take(of) {
		hangUp(conn)
	}
}

func (p *pool) sweep() {
	p.expire(idleTimeout / 2)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sweeping = p.idle.Len() > 0; p.sweeping {
		time.AfterFunc(idleTimeout, p.sweep)
	}
}

// expire closes the connections that have been idle for at least age.
func (p *pool) expire(age time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.idle.Len() > 0 && time.Since(p.idle.Front().Value.(*idleConn).since) >= age {
		p.closeOldest()
	}
}

// closeOldest needs p.mu.
func (p *pool) closeOldest() {
	oldest := p.idle.Remove(p.idle.Front()).(*idleConn)
	oldest.peer.idle[0], oldest.peer.idle = nil, oldest.peer.idle[1:]
	hangUp(oldest.Conn)
}
