package peer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

const (
	copyStreams     = 4
	copyBufferBytes = 1 << 20
	// maxCopyBytes spares the disk. The time for more is worked out from the rate.
	maxCopyBytes = 2e9
)

// PlainCopy is the floor under any heal. It times copying size bytes of cached files from some nodes' disks to
// another's, each end on its node's CPUs, over four loopback connections, with a checksum and fsync.
func PlainCopy(sources []*harness.Node, receiver *harness.Node, size int64) (time.Duration, error) {
	// The copy may have as many threads as the nodes would.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 2*copyStreams))
	share := min(size, maxCopyBytes) / copyStreams
	var streams [copyStreams]func() error
	for i := range streams {
		from := sources[i%len(sources)]
		source, target := fmt.Sprint(from.Dir, ".source", i), fmt.Sprint(receiver.Dir, ".target", i)
		defer os.Remove(source)
		defer os.Remove(target)
		want, err := save(source, io.LimitReader(rand.Reader, share))
		if err != nil {
			return 0, err
		}
		listener, err := net.Listen("tcp", loopback(0))
		if err != nil {
			return 0, err
		}
		defer listener.Close()
		go serveFile(listener, source, from)
		streams[i] = func() error {
			return receiver.OnItsCPUs(func() error { return fetchFile(listener.Addr().String(), target, want) })
		}
	}

	began := time.Now()
	var group errgroup.Group
	for _, stream := range streams {
		group.Go(stream)
	}
	err := group.Wait()
	return time.Duration(float64(time.Since(began)) * max(1, float64(size)/maxCopyBytes)), err
}

// serveFile sends a file to the first caller, whose checksum shows any failure here.
func serveFile(listener net.Listener, path string, from *harness.Node) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	if f, err := os.Open(path); err == nil {
		defer f.Close()
		_ = from.OnItsCPUs(func() error {
			_, err := io.Copy(conn, f)
			return err
		})
	}
}

func fetchFile(addr, path string, want uint64) error {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	got, err := save(path, conn)
	if err == nil && got != want {
		err = fmt.Errorf("%s differs from its source", path)
	}
	return err
}

// save writes a file durably, and returns its checksum.
func save(path string, r io.Reader) (uint64, error) {
	f, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	hash := xxh3.New()
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, io.TeeReader(r, hash), make([]byte, copyBufferBytes))
	return hash.Sum64(), errors.Join(err, f.Sync(), f.Close())
}
