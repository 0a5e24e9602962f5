package sim_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// These stories are of what an operator is told of a deletion.

// warnings returns those that come with the doomed tenant's usage, which must be of no bytes.
func (s *story) warnings() string {
	var shown adminapi.Tenants
	s.NoError(s.b.Do(func(ctx context.Context, n *node.Node) (err error) {
		shown, err = n.Admin.Tenants(ctx, sim.Doomed)
		return err
	}))
	s.Equal("deleted", shown.Tenants[0].State)
	s.Zero(shown.Tenants[0].StoredBytes)
	return strings.Join(shown.Uncounted, "\n")
}

func TestUsageWarnsOfADeletedTenantInALog(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		lift := s.deafen(s.a)
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(20 * time.Second)
		s.Regexp(string(s.a.ID)+` may still have in .*\.log$`, s.warnings())
		lift()
		s.erasedInAMinute()
		s.Empty(s.warnings())
	}, namesakes, oneControl, patientControl)
}

func TestUsageWarnsOfADeletedTenantInAnUndeletedFile(t *testing.T) {
	playTenants(t, func(s *story) {
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Remove && op.Dir == sim.BucketDir {
				return syscall.EACCES
			}
			return nil
		})
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		s.Regexp(string(s.a.ID)+` may still have in .*\.part$`, s.warnings())
		s.a.Disk.SetHook(nil)
		s.erasedInAMinute()
		s.Empty(s.warnings())
	})
}

func TestUsageWarnsOfADeletedTenantInALateFile(t *testing.T) {
	playTenants(t, func(s *story) {
		files := s.a.Disk.Files(sim.BucketDir)
		name := files[slices.IndexFunc(files, func(f disk.Entry) bool { return strings.HasSuffix(f.Name, ".part") })].Name
		content := s.a.Disk.Bytes(sim.BucketDir, name)
		s.NoError(s.DeleteTenant(deleteNow))
		s.erasedInAMinute()
		s.Sleep(10 * time.Minute) // for the listings that follow a start to end
		s.a.Disk.Put(sim.BucketDir, name, content)
		s.Contains(s.warnings(), name)
		s.erasedInAMinute()
		s.Empty(s.warnings())
	})
}

func TestUsageWarnsOfADeletedTenantInAQuarantinedFile(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		for _, h := range s.Hosts {
			h.Parts()[0].RotFooter()
			h.Kill()
			h.AwaitServing()
		}
		s.NoError(s.SetRetention(sim.Doomed, 0)) // no node can read its name any more
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		s.Equal(len(s.Hosts), strings.Count(s.warnings(), ".part"))
	}, namesakes, oneControl, partsOnly)
}

func TestANodeThatMissedAPurgeAndAReopeningClearsItsLog(t *testing.T) {
	for name, away := range map[string]time.Duration{"briefly": 0, "for hours": 90 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.c.Kill()
				s.NoError(s.DeleteTenant(deleteNow))
				s.NoError(s.reopenUnsearched())
				s.Sleep(away)
				s.c.AwaitServing()
				s.Sleep(time.Minute)
				s.Empty(s.Holders(sim.Doomed, math.MaxInt64))
			}, namesakes, oneControl, patientControl, func(s *sim.Settings) { s.Tuning.FlushInterval = time.Hour })
		})
	}
}

func TestANameIsReopenedOnlyOnceEveryNodeHasErasedItsRows(t *testing.T) {
	playTenants(t, func(s *story) {
		s.c.Kill()
		s.NoError(s.DeleteTenant(deleteNow))
		s.ErrorContains(s.reopen(), "no answer from "+string(s.c.ID))
		s.c.AwaitServing()
		s.NoError(s.reopen())
		s.Empty(s.doomedHolders())
	}, patientControl)
}

func TestANameIsNotReopenedOverRowsThatAreLaterThanItsPurge(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(2 * time.Minute)
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(10*time.Minute), s.Series...)))
		s.ErrorContains(s.reopen(), "may still have in")
		s.NoError(s.DeleteTenant(deleteNow))
		s.NoError(s.reopen())
		s.Empty(s.doomedHolders())
		s.whole(s.Hosts...)
	})
}

func TestAMisspeltTenantIsRefused(t *testing.T) {
	playTenants(t, func(s *story) {
		misspelt := strings.ToUpper(sim.Doomed)
		s.NoError(s.DeleteTenant(hide))
		s.ErrorContains(try(s.a, adminapi.DeleteRequest{Name: misspelt, Undo: true}), "names are case-sensitive")
		s.ErrorContains(s.a.Do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.ReopenTenant(ctx, misspelt)
			return err
		}), "names are case-sensitive")
		for range 2 {
			s.NoError(s.DeleteTenant(undo))
		}
		s.c.Kill()
		s.ErrorContains(try(s.a, adminapi.DeleteRequest{Name: misspelt}), "no node that answered")
	})
}

func TestADeletionWithoutGraceReturnsOnceItsRowsArePurged(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(deleteNow))
		outline, err := s.c.Backups().Outline(context.Background(), &backup.Inquiry{Confirm: true})
		s.NoError(err)
		s.Len(outline.Purges, 2, "the tenant's and its annex's")
	})
}
