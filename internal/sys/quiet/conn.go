package quiet

import (
	"io"
	"net"
	"os"
	"syscall"
)

// Conn is a TCP connection whose short reads and writes are quiet. Go's sockets never block in the kernel.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn
}

// NewConn returns the Conn over an open connection.
func NewConn(tcp *net.TCPConn) *Conn {
	raw, _ := tcp.SyscallConn() // it fails only for the zero TCPConn
	return &Conn{tcp, raw}
}

// Wrap returns a TCP connection as a Conn, and any other as it is.
func Wrap(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return NewConn(tcp)
	}
	return conn
}

// result is how a transfer has gone so far.
type result struct {
	n     int
	errno syscall.Errno
}

func (c *Conn) Read(p []byte) (int, error) {
	if !Suits(p) {
		return c.TCPConn.Read(p)
	}
	var r result
	err := c.raw.Read(func(fd uintptr) bool {
		r.n, r.errno = transfer(syscall.SYS_READ, fd, p, 0)
		return r.errno != syscall.EAGAIN
	})
	if err == nil && r == (result{}) {
		return 0, io.EOF
	}
	return r.n, c.failure("read", err, r.errno)
}

func (c *Conn) Write(p []byte) (int, error) {
	if !Suits(p) {
		return c.TCPConn.Write(p)
	}
	var r result
	err := c.raw.Write(func(fd uintptr) bool {
		for r.errno = 0; r.n < len(p) && r.errno == 0; {
			var n int
			n, r.errno = transfer(syscall.SYS_WRITE, fd, p[r.n:], 0)
			r.n += n
		}
		return r.errno != syscall.EAGAIN
	})
	return r.n, c.failure("write", err, r.errno)
}

// failure returns the error of the wait for the socket, or else that of the call.
func (c *Conn) failure(op string, waitErr error, errno syscall.Errno) error {
	if waitErr != nil || errno == 0 {
		return waitErr
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
