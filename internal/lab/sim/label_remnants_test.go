package sim_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
)

func TestTheSearchForAPurgedTenantFindsItsLabels(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Sleep(indexWait)
		s.c.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Remove && strings.HasSuffix(op.Name, labelfile.Suffix) {
				return syscall.EPERM
			}
			return nil
		})
		s.NoError(s.DeleteTenant(deleteNow))
		s.erasedInAMinute()
		s.ErrorContains(s.reopen(), labelfile.Suffix)
		s.c.Disk.SetHook(nil)
		s.Sleep(time.Minute)
		s.NoError(s.reopen())
	})
}
