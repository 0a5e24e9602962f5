package cluster

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
)

// Ports are handed out in blocks, from below the range that Linux gives to
// outgoing connections: one of those could take the port of a node that is down.
const (
	firstPort  = 25_000
	blockPorts = 32
	portBlocks = (32_768 - firstPort) / blockPorts
)

// ReservePorts finds n consecutive free TCP ports on loopback. Until release is
// called or the process ends, no other call gets them, in any process. The lock
// on a block is the UDP port with its first number.
func ReservePorts(n int) (first int, release func(), err error) {
	blocks := (n + blockPorts - 1) / blockPorts
	starts := max(portBlocks-blocks+1, 0)
	for _, block := range rand.Perm(starts) {
		first = firstPort + block*blockPorts
		if release, ok := reserve(first, n); ok {
			return first, release, nil
		}
	}
	return 0, nil, errors.New("no run of free ports is long enough")
}

func reserve(first, n int) (release func(), ok bool) {
	var locks []io.Closer
	release = func() {
		for _, lock := range locks {
			_ = lock.Close()
		}
	}
	loopback := net.IPv4(127, 0, 0, 1)
	for port := first; port < first+n; port++ {
		if (port-first)%blockPorts == 0 {
			lock, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback, Port: port})
			if err != nil {
				release()
				return nil, false
			}
			locks = append(locks, lock)
		}
		probe, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopback, Port: port})
		if err != nil || probe.Close() != nil {
			release()
			return nil, false
		}
	}
	return release, true
}
