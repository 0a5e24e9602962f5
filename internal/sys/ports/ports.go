// Package ports finds loopback ports for the servers that tests and benchmarks start.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
)

// Ports are handed out in blocks, from a span that ends at or below usualEnd.
const (
	blockPorts, portBlocks = 32, 240
	spanPorts              = blockPorts * portBlocks
	usualEnd               = 32_768
)

// firstPort returns the start of a span outside the range that Linux gives to outgoing connections,
// if there is room for one. Such a connection could take the port of a node that is down.
func firstPort() int {
	const lowest, end = 1024, 1 << 16
	var from, to int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // without it, the usual span will do
	switch _, err := fmt.Sscan(string(text), &from, &to); {
	case err == nil && from-spanPorts >= lowest:
		return min(from, usualEnd) - spanPorts
	case err == nil && to+spanPorts < end:
		return to + 1
	}
	return usualEnd - spanPorts
}

// Reserve finds n consecutive free TCP ports on loopback. Until release is
// called or the process ends, no other call gets them, in any process. The lock
// on a block is the UDP port with its first number.
func Reserve(n int) (first int, release func(), err error) {
	blocks := (n + blockPorts - 1) / blockPorts
	base, starts := firstPort(), max(portBlocks-blocks+1, 0)
	for _, block := range rand.Perm(starts) {
		first = base + block*blockPorts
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
