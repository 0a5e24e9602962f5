package sim_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// In these stories the ledger fails any whole answer that has a hidden row, or lacks one that is not.

var (
	hide      = adminapi.DeleteRequest{Name: sim.Doomed}
	undo      = adminapi.DeleteRequest{Name: sim.Doomed, Undo: true}
	deleteNow = adminapi.DeleteRequest{Name: sim.Doomed, Now: true}
)

func namesakes(s *sim.Settings) { s.Namesakes, s.Tenants, s.SeriesPerTenant = true, 2, 12 }

// playTenants tells a story of two tenants with the same keys, which have rows in parts of three days and in the log.
func playTenants(t *testing.T, tell func(*story), changes ...setting) {
	t.Helper()
	play(t, func(s *story) {
		s.Equal(rows.TenantRange(sim.Doomed), rows.TenantRange(sim.Namesake))
		s.saveAged(40 * oneDay)
		s.saveAged(3 * oneDay)
		s.saveAged(0)
		s.save(s.a)
		tell(s)
	}, append([]setting{namesakes, oneControl}, changes...)...)
}

func (s *story) doomedHolders() []string { return s.Holders(sim.Doomed, math.MaxInt64) }

// erasedInAMinute requires that no disk has a row of the doomed tenant a minute from now, and that all else is whole.
func (s *story) erasedInAMinute() {
	s.Sleep(time.Minute)
	s.Empty(s.doomedHolders())
	s.CheckDisks()
	s.whole(s.Hosts...)
}

// try runs a command once through a node, without telling the ledger.
func try(via *sim.Host, req adminapi.DeleteRequest) error {
	req.Reason = "simulated"
	return via.Do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.DeleteTenant(ctx, req)
		return err
	})
}

func (s *story) reopen() error {
	return s.Order(sim.Doomed, func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
		return a.ReopenTenant(ctx, sim.Doomed)
	})
}

// reopenUnsearched is reopen without waiting for the nodes to erase the tenant.
func (s *story) reopenUnsearched() error {
	s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
		change := &wire.TenantChange{Action: wire.ReopenTenant, Names: []string{sim.Doomed}, Basis: math.MaxInt64}
		_, err := member.CallControl(ctx, n.Session, wire.ChangeTenants, change)
		return err
	}))
	return s.reopen()
}

func (s *story) verifiedVia(via *sim.Host) (result adminapi.Verification) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		result = n.Admin.Verify(ctx, nil)
		return nil
	}))
	s.Empty(result.Problems)
	return result
}

// deafen keeps every word of tenants' policies from a host, but for the answers to its own queries.
func (s *story) deafen(h *sim.Host) (lift func()) {
	fromControl, fromPeers := s.keepFromControl(h), s.drop(calls(h, "member.tenants"))
	return func() {
		fromControl()
		fromPeers()
	}
}

func patientControl(s *sim.Settings) { s.Policy.StandInAfter = time.Hour }

func TestADeletedTenantIsHiddenAndPurgedOnlyAfterItsGrace(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.whole(s.Hosts...)
		s.Error(s.reopen())
		s.Sleep(45 * time.Second)
		s.NoError(s.DeleteTenant(undo))
		s.Sleep(2 * time.Minute)
		s.CheckDisks()
		s.whole(s.Hosts...)

		known := s.a.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay)
		s.NoError(s.DeleteTenant(hide))
		s.Sleep(80 * time.Second)
		s.Error(s.DeleteTenant(undo))
		s.erasedInAMinute()
		for i, cell := range s.a.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay) {
			s.True(cell.Held.Equal(known[i].Known.Extent), "erasing shrinks no extent")
		}
	}, purgeInAMinute)
}

func TestTheGraceDoesNotPassWhileControlIsDown(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.Control.Kill()
		s.Sleep(5 * time.Minute)
		s.Control.Start()
		s.Sleep(20 * time.Second)
		s.NoError(s.DeleteTenant(undo))
		s.whole(s.Hosts...)
	}, purgeInAMinute)
}

// filesNaming lists the logs, label files and parts of a host that have a text.
func filesNaming(h *sim.Host, text string) (names []string) {
	for _, dir := range []string{sim.DataDir, sim.BucketDir} {
		for _, f := range h.Disk.Files(dir) {
			if !strings.Contains(f.Name, "index") && bytes.Contains(h.Disk.Bytes(dir, f.Name), []byte(text)) {
				names = append(names, f.Name)
			}
		}
	}
	return names
}

func TestDeletingNowClearsPartsLogsAndLabelFilesInAMinute(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Sleep(indexWait)
		s.NotEmpty(s.a.LabelFiles())
		before := s.a.LabelFiles()
		s.NoError(s.a.Flush()) // so that only the kept log has these rows
		s.NotEmpty(filesNaming(s.a, sim.Doomed))
		s.NoError(s.DeleteTenant(deleteNow))
		s.erasedInAMinute()
		for _, h := range s.Hosts {
			s.Empty(filesNaming(h, sim.Doomed))
		}
		s.NotEmpty(s.a.LabelFiles())
		for _, f := range s.a.LabelFiles() {
			s.NotContains(before, f)
		}

		s.save(s.a) // as from a node that had yet to hear
		s.erasedInAMinute()
		s.Empty(filesNaming(s.a, sim.Doomed))
	})
}

func TestNothingBringsPurgedRowsBack(t *testing.T) {
	playTenants(t, func(s *story) {
		oldDisk, lostDisk := s.a.Disk.Durable(), s.b.Disk.Durable()
		s.c.Kill()
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(2 * time.Hour) // so that it is hurried no more

		s.c.AwaitServing()
		s.whole(s.c)
		s.unaided()
		s.a.Kill()
		s.a.RollBack(oldDisk)
		s.a.AwaitServing()
		s.unaided()
		_, err := s.Salvage(s.b, lostDisk)
		s.NoError(err)
		for _, h := range s.Hosts {
			s.NoError(h.Flush())
		}
		s.erasedInAMinute()
	})
}

func TestRowsThatAreFetchedAfterAPurgeAreErasedAgain(t *testing.T) {
	playTenants(t, func(s *story) {
		s.deafen(s.c)
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		s.Equal([]string{s.c.Addr}, s.doomedHolders())
		s.verifiedVia(s.a)
		s.verifiedVia(s.c)

		s.cut(s.a, s.b)
		s.a.DeleteParts()
		s.NoError(s.a.Scrub())
		s.Await("a has its parts again", func() bool { return holdsAll(s.a, s.c) })
		s.heal()
		s.erasedInAMinute()
	}, patientControl)
}

func TestFullDisksDoNotHoldUpHidingATenant(t *testing.T) {
	playTenants(t, func(s *story) {
		for _, h := range s.Hosts {
			h.Disk.SetFaults(simdisk.Faults{Capacity: 1})
		}
		s.NoError(s.DeleteTenant(deleteNow))
		s.whole(s.Hosts...)
		s.Sleep(10 * time.Second)
		for _, h := range s.Hosts {
			h.Disk.SetFaults(s.Disk)
		}
		s.erasedInAMinute()
	})
}

func TestATenantsRetentionHidesFirstAndPurgesOnlyItsOldDays(t *testing.T) {
	playTenants(t, func(s *story) {
		ago := func(age time.Duration) int64 { return s.World.Now().Add(-age).UnixMilli() }
		s.Error(s.SetRetention(sim.Doomed, oneYear))
		s.Error(s.SetRetention(sim.Doomed, time.Hour))
		s.NoError(s.SetRetention(sim.Doomed, 30*oneDay))
		s.Sleep(40 * time.Second)
		s.NoError(s.SetRetention(sim.Doomed, oneDay))
		s.whole(s.Hosts...)
		s.Sleep(45 * time.Second) // over a minute for the oldest day, and not for the next
		s.NoError(s.SetRetention(sim.Doomed, 0))
		s.Sleep(2 * time.Minute)
		s.Empty(s.Holders(sim.Doomed, ago(30*oneDay)))
		s.Len(s.Holders(sim.Doomed, ago(oneDay)), 3)
		s.Equal(s.SeriesPerTenant, s.visible(extent.DayOf(ago(3*oneDay))))
		s.CheckDisks()
		s.whole(s.Hosts...)
		s.EqualValues(7*s.SeriesPerTenant, s.verifiedVia(s.a).Rows)
	}, purgeInAMinute)
}

func TestATenantsHorizonMovesAtMidnight(t *testing.T) {
	playTenants(t, func(s *story) {
		old := extent.DayOf(s.World.Now().Add(-3 * oneDay).UnixMilli())
		s.NoError(s.SetRetention(sim.Doomed, 3*oneDay))
		s.Equal(s.SeriesPerTenant, s.visible(old))
		s.Sleep(5*time.Minute + 15*time.Second - s.World.Elapsed())
		s.Zero(s.visible(old))
		s.NoError(s.SetRetention(sim.Doomed, 3*oneDay)) // for the ledger's sake
		s.Len(s.Holders(sim.Doomed, (old+1).Start()), 3)
		s.Sleep(2 * time.Minute)
		s.Empty(s.Holders(sim.Doomed, (old + 1).Start()))
	}, purgeInAMinute, func(s *sim.Settings) { s.ToMidnight = 5 * time.Minute })
}

func TestManyTenantsGetARetentionInOneChangeUpToTheLimit(t *testing.T) {
	t.Parallel()
	playSeed(t, *firstSeed, func(s *story) {
		set := func(count int) error {
			names := make([]string, count)
			for i := range names {
				names[i] = fmt.Sprint("customer-", i)
			}
			return s.a.Do(func(ctx context.Context, n *node.Node) error {
				_, err := n.Admin.SetRetention(ctx, names, 30*oneDay, false)
				return err
			})
		}
		s.ErrorContains(set(100_001), "at most 100000 tenants")
		s.NoError(set(12_000))
		s.Sleep(time.Second)
		lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			s.Less(p.Bytes, 2000, p.Method)
			return 0, false
		})
		commits := s.b.Node.Store.Commits()
		s.Sleep(2 * time.Minute)
		s.Equal(commits, s.b.Node.Store.Commits(), "an idle node stores nothing")
		lift()

		s.Control.Wipe()
		s.Control.Start()
		s.awaitRebuilt(s.b)
		s.Len(s.b.Node.View.ToldTenants().All(), 12_000)
	}, oneControl)
}

// The parts that are left have no rows, and must still be merged, indexed and fetched, since they claim the writes.
func TestPartsThatAPurgeHasEmptiedStillHeal(t *testing.T) {
	playTenants(t, func(s *story) {
		for range 3 {
			s.saveClosed(s.Series[:s.SeriesPerTenant])
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-9*oneDay), s.Series[:s.SeriesPerTenant]...)))
			s.NoError(s.a.Flush())
		}
		s.NoError(s.DeleteTenant(deleteNow))
		s.erasedInAMinute()
		s.True(slices.ContainsFunc(s.a.Node.Store.Parts(), func(p store.PartStatus) bool { return p.Rows == 0 }))
		s.compact(s.a)
		for _, h := range []*sim.Host{s.b, s.a, s.c} {
			h.Kill()
			h.Wipe()
			h.AwaitServing()
			s.unaided()
		}
		s.verifiedVia(s.a)
	}, idleCompactor)
}

func TestAReopenedNameKeepsItsNewRowsAndNoneOfTheOld(t *testing.T) {
	playTenants(t, func(s *story) {
		lift := s.deafen(s.c)
		s.NoError(s.DeleteTenant(deleteNow))
		s.NoError(s.reopenUnsearched())
		floor := s.a.Node.View.Tenant(sim.Doomed).Floor
		s.NoError(s.Write(s.a, slices.Concat(s.NewRows(time.UnixMilli(floor-1), s.Series...), s.NewRows(time.UnixMilli(floor), s.Series...))))
		s.Sleep(time.Second)
		s.NoError(s.c.Flush())
		s.compact(s.c) // old and new rows in one series of one part
		lift()
		for _, h := range s.Hosts {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Minute)
		s.Empty(s.Holders(sim.Doomed, floor))
		s.CheckDisks()
		s.whole(s.Hosts...)
		parts := s.c.Node.Store.Parts()
		s.c.Stop()
		s.c.AwaitServing()
		s.Sleep(time.Minute)
		s.Equal(parts, s.c.Node.Store.Parts(), "a part is not erased twice")
	}, patientControl, idleCompactor)
}

func TestKeepersAndFormerKeepersEraseADeletedTenant(t *testing.T) {
	playTenants(t, func(s *story) {
		s.AwaitTidy()
		away := s.Keepers(s.Series[0].Key)[0]
		away.Kill()
		s.Await("it is replaced", func() bool { return !slices.Contains(s.Keepers(s.Series[0].Key), away) })
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		s.Equal([]string{away.Addr}, s.doomedHolders())
		away.AwaitServing()
		s.erasedInAMinute()
	}, nodes(6), func(s *sim.Settings) { s.Policy.ReplaceAfter = 20 * time.Second })
}

func TestUsageCountsEachRowAndSeriesOnceAndEveryCopysBytes(t *testing.T) {
	playTenants(t, func(s *story) {
		list := func() (list adminapi.Tenants) {
			s.NoError(s.b.Do(func(ctx context.Context, n *node.Node) (err error) {
				list, err = n.Admin.Tenants(ctx)
				return err
			}))
			s.Len(list.Tenants, 2)
			return list
		}
		s.Sleep(21 * time.Minute)
		for range 6 {
			scrape := s.NewRows(s.World.Now(), s.Series[:5]...)
			s.NoError(s.Write(s.a, scrape))
			s.NoError(s.a.Flush())
			s.NoError(s.Write(s.b, scrape)) // a client's retry
			s.Sleep(time.Second)
		}
		var stored int64
		for _, h := range s.Hosts {
			stored += h.Node.Store.Stats().Bytes
		}
		all := list()
		namesake, doomed := all.Tenants[0], all.Tenants[1]
		s.Empty(all.Uncounted)
		s.Equal([]string{sim.Namesake, sim.Doomed}, []string{namesake.Name, doomed.Name})
		s.Equal("0.5 5, 0 0", fmt.Sprintf("%v %v, %v %v", doomed.RowsPerSecond, doomed.ActiveSeries, namesake.RowsPerSecond, namesake.ActiveSeries))
		s.Positive(namesake.StoredBytes)
		s.Greater(doomed.StoredBytes, namesake.StoredBytes)
		s.Less(doomed.StoredBytes+namesake.StoredBytes, stored)

		s.a.Kill()
		some := list()
		s.Len(some.Uncounted, 1)
		s.Equal(doomed.ActiveSeries, some.Tenants[1].ActiveSeries)
		s.Less(some.Tenants[1].StoredBytes, doomed.StoredBytes)
	})
}

// TestSeedsWithDeletions is TestSeeds with an operator who deletes a tenant, and undoes that, during every storm.
func TestSeedsWithDeletions(t *testing.T) {
	count := *seedCount
	if count == steadySeeds {
		count /= 5
	}
	explore(t, count,
		func(s *sim.Settings) { s.Namesakes, s.Tenants = true, max(s.Tenants, 2) })
}
