package sim_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestABackupNamesAPurgeOfWhichNoMemberHasHeard(t *testing.T) {
	playTenants(t, func(s *story) {
		via := s.outsiders()[0]
		policy := func(h *sim.Host) (floor, purged bool) {
			r := h.Node.View.Tenant(sim.Doomed)
			return r.Floor > 0, r.Purged > 0
		}
		var wait func()
		var purgedAt time.Time
		made := s.backUpAcross(s.a, func() {
			// The members tell control that they have stored the floor, and hear nothing more. The other node is cut off once it has.
			s.drop(func(p simnet.Packet) bool {
				if _, purged := policy(via); purged && p.From == via.Addr {
					return true
				}
				return slices.ContainsFunc([]*sim.Host{s.a, s.b, s.c}, func(h *sim.Host) bool {
					floor, _ := policy(h)
					return floor && p.To == h.Addr && p.Reply && (strings.HasPrefix(p.Method, "control.") || p.Method == "member.tenants")
				})
			})
			wait = s.Go(func() { s.NoError(s.DeleteTenant(deleteNow)) })
			s.Await("one node purges", func() bool { _, purged := policy(via); return purged })
			purgedAt = s.World.Now()
		})
		_, purged := policy(s.a)
		s.False(purged)
		s.True(slices.ContainsFunc(made.Purges, func(c place.Cut) bool { return c.Tenant == sim.Doomed }), "it claims rows that a node has erased")
		s.GreaterOrEqual(made.Began, purgedAt.UnixMilli(), "its time says that it has those rows")
		s.Empty(made.Gaps)
		s.heal()
		wait()
	}, nodes(4), patientControl)
}

// purgeAndPutBack backs up a site that has purged a tenant, and puts it back to before that.
func (s *story) purgeAndPutBack(at place.Place) (made place.Summary) {
	s.Sleep(time.Minute)
	putBack := s.CopySite()
	s.Converge()
	s.NoError(s.DeleteTenant(deleteNow))
	s.erasedInAMinute()
	made = s.backUp(s.a, at, place.Whole)
	putBack()
	s.Converge()
	return made
}

func TestABackupOfASiteThatWasPutBackBeginsAHistory(t *testing.T) {
	playTenants(t, func(s *story) {
		at := s.NewPlace()
		erased := s.purgeAndPutBack(at)
		s.Greater(s.backUp(s.a, at, place.Whole).ID.History(), erased.ID.History())
		s.Zero(s.backUp(s.a, at, place.Whole).Copied)
		expired, err := at.Expire(context.Background(), place.Policy{Keep: 1})
		s.NoError(err)
		s.NotContains(expired.Backups, erased.ID)
	})
}

func TestAFileShowsItsPurgeWithoutItsManifest(t *testing.T) {
	playTenants(t, func(s *story) {
		at := s.NewPlace()
		s.NoError(at.Bucket.Delete(context.Background(), string(s.purgeAndPutBack(at).ID)+".backup"))
		s.backUp(s.a, at, place.Whole)
	})
}

func TestAHolderThatFetchedErasedBlocksNamesTheirPurge(t *testing.T) {
	playTenants(t, func(s *story) {
		ctx := context.Background()
		s.deafen(s.c)
		s.drop(replication(s.c))
		mayFetch := s.drop(fetches(s.c))
		at := s.World.Now().Add(-2 * oneDay)
		s.NoError(s.Write(s.a, s.NewRows(at, s.Series...)))
		needs, err := s.a.Backups().Survey(ctx, &backup.Holdings{Keys: rows.TenantRange(sim.Doomed), Horizon: extent.DayOf(at.UnixMilli())})
		s.NoError(err)
		need := needs.Cells[0]
		s.NoError(s.DeleteTenant(deleteNow))
		s.Await("the others erase it", func() bool { return slices.Equal(s.doomedHolders(), []string{s.c.Addr}) })
		s.Zero(s.c.Node.View.Tenant(sim.Doomed).Floor)
		mayFetch()
		need.Holders = []quorum.NodeID{s.c.ID}
		var reply *backup.Slices
		s.Await("c has the writes", func() bool {
			reply, err = s.a.Backups().Read(ctx, &need)
			return err == nil
		})
		s.True(slices.ContainsFunc(reply.Purges, func(c place.Cut) bool { return c.Tenant == sim.Doomed }))
		s.heal()
	}, patientControl)
}

// unaware is a cluster that purges a tenant before a backup's first read, and whose holders name no purge, like those of 0.6.0.
// It answers only so many looks after that read, and none while a read is under way, since that one would leave its file unchecked.
type unaware struct {
	backup.Cluster
	purge          func()
	read           bool
	looks, reading int
}

func (u *unaware) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	u.reading++
	defer func() { u.reading-- }()
	u.purge()
	u.read = true
	reply, err := u.Cluster.Read(ctx, need)
	if err == nil {
		reply.Purges = nil
	}
	return reply, err
}

func (u *unaware) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	if u.reading > 0 {
		return nil, errors.New("the members are slow")
	}
	if u.read {
		if u.looks--; u.looks < 0 {
			return nil, errors.New("the command is killed")
		}
	}
	return u.Cluster.Outline(ctx, req)
}

// interruptAcrossAPurge leaves a place with erased files that do not name their purge, and puts the site back to before it.
func (s *story) interruptAcrossAPurge(looks int) place.Place {
	s.Sleep(time.Minute)
	at, putBack := s.NewPlace(), s.CopySite()
	s.Converge()
	var wait func()
	purge := func() {
		if wait == nil {
			erased := false
			wait = func() { s.Await("it is erased", func() bool { return erased }) }
			s.NoError(s.DeleteTenant(deleteNow))
			s.erasedInAMinute()
			erased = true
		}
		wait()
	}
	_, err := backup.Create(context.Background(), &unaware{Cluster: s.a.Backups(), purge: purge, looks: looks}, at, func(int64) {})
	s.Error(err)
	putBack()
	s.Converge()
	return at
}

func TestABackupUsesNoFileThatNoLookHasChecked(t *testing.T) {
	playTenants(t, func(s *story) {
		at := s.interruptAcrossAPurge(0)
		s.backUp(s.a, at, place.Whole)
	})
}

func TestALookNamesThePurgeThatAHolderDidNot(t *testing.T) {
	playTenants(t, func(s *story) {
		at := s.interruptAcrossAPurge(1)
		s.backUp(s.a, at, place.Whole)
	})
}

func TestABackupKeepsWhatAnUnconfirmedPolicyHidesAndIsPartial(t *testing.T) {
	playTenants(t, func(s *story) {
		at := s.NewPlace()
		s.NoError(s.DeleteTenant(hide))
		s.loseControlAndADisk()
		s.Sleep(5 * time.Minute)
		s.backUp(s.a, at, place.Partial)
		latest, err := at.LatestCuts(context.Background())
		s.NoError(err)
		s.Empty(latest.Cuts, "a restore would leave the tenant out")
		s.NoError(s.DeleteTenant(undo))
		s.Zero(s.backUp(s.a, at, place.Whole).Copied, "the first had every row")
	}, purgeInAMinute, patientControl)
}
