package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sender is a file whose bytes the kernel can pass from its cache to a socket.
type Sender interface {
	// Load brings some bytes into the page cache, and fails as a read of them would.
	Load(offset, size int64) error
	// Send writes loaded bytes to w. It has no time limit of its own.
	Send(w io.Writer, offset, size int64) (int64, error)
}

// SenderOf returns nil unless the file is one of the operating system's.
func SenderOf(file io.ReaderAt) Sender {
	if f, ok := file.(interface{ sender() Sender }); ok {
		return f.sender()
	}
	return nil
}

func (f osFile) sender() Sender { return osSender{f} }

type osSender struct{ file osFile }

// Load sends the bytes to nowhere, which waits for their pages and copies none.
// A descriptor takes one write at a time, so each load opens its own, and one that hangs holds up no other.
func (s osSender) Load(offset, size int64) error {
	s.file.willNeed(offset, size)
	nowhere := io.Discard
	if null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0); err == nil {
		defer null.Close()
		nowhere = null
	}
	_, err := s.Send(nowhere, offset, size)
	return err
}

func (s osSender) Send(w io.Writer, offset, size int64) (int64, error) {
	if to, ok := w.(syscall.Conn); ok {
		if sent, err := s.sendFile(to, offset, size); sent > 0 || !errors.Is(err, unix.EINVAL) { // some file systems cannot
			return sent, err
		}
	}
	buf := pieces.Get().(*[]byte)
	defer pieces.Put(buf)
	*buf = slices.Grow(*buf, int(min(max(size, 1), pieceBytes)))
	sent, err := io.CopyBuffer(struct{ io.Writer }{w}, io.NewSectionReader(s.file, offset, size), (*buf)[:cap(*buf)])
	if err == nil && sent < size {
		err = io.EOF
	}
	return sent, err
}

func (s osSender) sendFile(to syscall.Conn, offset, size int64) (int64, error) {
	out, err := to.SyscallConn()
	if err != nil {
		return 0, err
	}
	at, end := offset, offset+size
	var failure error
	err = out.Write(func(socket uintptr) (done bool) {
		for failure = nil; at < end && failure == nil; {
			failure = s.file.call(func(fd int) error {
				n, err := sendfile(int(socket), fd, &at, int(end-at))
				if n == 0 && err == nil {
					return io.EOF
				}
				return err
			})
		}
		return !errors.Is(failure, unix.EAGAIN)
	})
	if failure != nil {
		failure = &fs.PathError{Op: "read", Path: s.file.Name(), Err: failure}
	}
	return at - offset, cmp.Or(err, failure)
}

func (f impatientFile) sender() Sender {
	if inner := SenderOf(f.File); inner != nil {
		return impatientSender{inner, f}
	}
	return nil
}

type impatientSender struct {
	Sender
	file impatientFile
}

func (s impatientSender) Load(offset, size int64) error {
	return s.file.dir.call("read", s.file.name, func() error { return s.Sender.Load(offset, size) })
}

func (s section) sender() Sender {
	if whole := SenderOf(s.whole); whole != nil {
		return sectionSender{whole, s.offset, s.size}
	}
	return nil
}

type sectionSender struct {
	whole        Sender
	offset, size int64
}

func (s sectionSender) Load(offset, size int64) error {
	if offset+size > s.size {
		return io.EOF
	}
	return s.whole.Load(s.offset+offset, size)
}

func (s sectionSender) Send(w io.Writer, offset, size int64) (int64, error) {
	return s.whole.Send(w, s.offset+offset, size)
}
