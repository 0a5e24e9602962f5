package vitals

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// coresSpan is the time over which the machine's cores are measured. It covers a scrape.
const coresSpan = 20 * time.Second

// coresWatch is the last measure of them, and the kernel's counts when that ended, at the uptime at. Only Report uses it.
type coresWatch struct {
	found  health.Cores
	counts procfs.CPUStat
	at     time.Duration
}

func (w *coresWatch) read(rt sched.Runtime) health.Cores {
	if now := rt.Uptime(); !sched.Simulated(rt) && (w.at == 0 || now-w.at >= coresSpan) {
		var stat procfs.Stat // without /proc the counts stand still, and nothing is found
		if fs, err := procfs.NewDefaultFS(); err == nil {
			stat, _ = fs.Stat()
		}
		if w.at != 0 {
			w.found = coresBetween(w.counts, stat.CPUTotal)
		}
		w.counts, w.at = stat.CPUTotal, now
	}
	return w.found
}

func coresBetween(before, after procfs.CPUStat) health.Cores {
	running := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	ran, stolen, idle := running(after)-running(before), after.Steal-before.Steal, after.Idle+after.Iowait-before.Idle-before.Iowait
	if ran <= 0 {
		return health.Cores{}
	}
	return health.Cores{Wanted: float32((ran + stolen) / (ran + stolen + idle)), Granted: float32(ran / (ran + stolen))}
}
