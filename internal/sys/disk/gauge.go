package disk

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// gaugePatience is how long a Gauge waits for an answer.
const gaugePatience = time.Second

// Gauge measures the free space of a directory whose file system may hang, as one that is served by another process or machine can.
type Gauge struct {
	dir Dir
	rt  sched.Runtime

	mu sync.Mutex
	// overdue counts the calls that were left behind.
	overdue     int
	free, total int64
	err         error
}

// NewGauge returns the Gauge of dir.
func NewGauge(dir Dir, rt sched.Runtime) *Gauge { return &Gauge{dir: dir, rt: rt} }

// Space is that of the directory. While the file system does not answer, it is the last answer, or zero.
func (g *Gauge) Space() (free, total int64, err error) {
	g.mu.Lock()
	hung := g.overdue > 0
	g.mu.Unlock()
	if !hung {
		g.measure()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.free, g.total, g.err
}

func (g *Gauge) measure() {
	var returned, abandoned bool // g.mu guards them
	done := sched.NewSignal()
	g.rt.Go(func() {
		free, total, err := g.dir.Space()
		g.mu.Lock()
		if g.free, g.total, g.err, returned = free, total, err, true; abandoned {
			g.overdue--
		}
		g.mu.Unlock()
		done.Notify()
	})
	g.rt.Wait(context.Background(), done, gaugePatience)
	g.mu.Lock()
	defer g.mu.Unlock()
	if abandoned = !returned; abandoned {
		g.overdue++
	}
}
