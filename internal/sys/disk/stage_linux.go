package disk

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A process has so many stages, of so many bytes: buffers in which a piece is gathered for a direct write.
	stageCount, stageBytes = 16, 1 << 20
	// stagesKept is how long they keep their memory once all are idle.
	stagesKept = time.Second
)

// stages lie outside the heap, in huge pages if there are any. The kernel then pins one page for a write and not 256.
var stages stagePool

type stagePool struct {
	mu      sync.Mutex
	all     []byte
	free    [][]byte
	emptier *time.Timer
}

// take returns an empty stage, or nil if none is free.
func (p *stagePool) take() (stage []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all == nil {
		all, err := unix.Mmap(-1, 0, stageCount*stageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return nil
		}
		_ = unix.Madvise(all, unix.MADV_HUGEPAGE) // only advice
		for p.all = all; len(all) > 0; all = all[stageBytes:] {
			p.free = append(p.free, all[:0:stageBytes])
		}
		p.emptier = time.AfterFunc(stagesKept, p.empty)
	}
	if last := len(p.free) - 1; last >= 0 {
		stage, p.free = p.free[last], p.free[:last]
	}
	return stage
}

func (p *stagePool) give(stage []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free = append(p.free, stage[:0]); len(p.free) == stageCount {
		p.emptier.Reset(stagesKept)
	}
}

func (p *stagePool) empty() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == stageCount {
		_ = unix.Madvise(p.all, unix.MADV_DONTNEED) // or the memory stays, for the next heal
	}
}
