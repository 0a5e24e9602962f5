package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// keepQueuesShort has a connection send at the speed of the narrowest link on its way. Linux's usual congestion control
// sends until that link's queue overflows, and every small call then waits in it. The kernel may refuse: see docs/background.md.
func keepQueuesShort(socket net.Conn) {
	if socket, ok := socket.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
		}
	}
}
