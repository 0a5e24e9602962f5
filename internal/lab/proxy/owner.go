package proxy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// owner returns the id of the process at the far end of a loopback connection, or ""
// if it has gone. All share one address, so it is found by who has the socket open.
func (n *Network) owner(conn net.Conn) string {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 {
		return ""
	}
	return n.ownerOf(fmt.Sprintf("socket:[%d]", inode), time.Now())
}

// ownerOf finds who has a socket that was open at the time seen. One scan serves all that waited for it, those that have
// closed meanwhile too. With a scan for each of those, the queue would grow until every new connection timed out in it.
func (n *Network) ownerOf(socket string, seen time.Time) string {
	n.scanning.Lock()
	defer n.scanning.Unlock()
	if !n.scanned.After(seen) {
		n.owners, n.scanned = map[string]string{}, time.Now()
		for _, p := range n.Processes {
			if proc, err := procfs.NewProc(p.Pid()); err == nil {
				open, _ := proc.FileDescriptorTargets() // it may be ending
				for _, file := range open {
					n.owners[file] = p.ID
				}
			}
		}
	}
	return n.owners[socket]
}

// socketInode asks the kernel about one IPv4 socket, as sock_diag(7) describes.
// /proc/net/tcp has the same, but takes time in proportion to all the machine's sockets.
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	const inodeOffset = unix.SizeofNlMsghdr + 68 // in struct inet_diag_msg
	var request struct {
		Header                unix.NlMsghdr
		Family, Protocol      uint8
		_                     [2]byte
		States                uint32
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		Interface             uint32
		Cookie                uint64
	}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	request.Family, request.Protocol, request.States, request.Cookie = unix.AF_INET, unix.IPPROTO_TCP, ^uint32(0), ^uint64(0)
	binary.BigEndian.PutUint16(request.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.RemotePort[:], uint16(remote.Port))
	copy(request.Local[:], local.IP.To4())
	copy(request.Remote[:], remote.IP.To4())
	var message bytes.Buffer
	if err := binary.Write(&message, binary.NativeEndian, request); err != nil {
		return 0, err
	}

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, message.Bytes()); err != nil {
		return 0, err
	}
	reply := make([]byte, 1024)
	if _, err := unix.Read(fd, reply); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, errors.New("no such socket")
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:]), nil
}
