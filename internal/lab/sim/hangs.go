package sim

import (
	"context"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// HangCalls has the selected calls to the host's disk wait for the cure.
func (h *Host) HangCalls(selected func(simdisk.Op) bool) (cure func()) {
	c, cured := h.cluster, make(chan struct{})
	c.note("calls to the disk hang", h)
	c.harm.failing |= h.bit()
	h.Disk.SetHook(func(op simdisk.Op) error {
		for selected(op) && h.Running() {
			if h.Process.Wait(context.Background(), cured, pollEvery) {
				break
			}
		}
		return nil
	})
	return sync.OnceFunc(func() { close(cured) })
}
