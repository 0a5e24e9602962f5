package sim_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
)

// doomedIDs returns the ids of the doomed tenant that a host's deltas, or its whole files, list for today.
func (s *story) doomedIDs(h *sim.Host, deltas bool) (ids []string) {
	wording := labelfile.Wording{
		Selector: labelfile.Selector{Tenant: sim.Doomed, Within: extent.Ranges{extent.All}},
		Name:     "id", Found: func(id string) bool { return slices.Contains(ids, id) },
	}
	for _, text := range labelBytes(h) {
		from := strings.NewReader(text)
		file, err := labelfile.Open(from, from.Size(), nil)
		if s.NoError(err); file.Day != extent.DayOf(s.World.Now().UnixMilli()) || deltas != (file.Delta != nil) {
			continue
		}
		for _, section := range file.Sections {
			s.NoError(file.Words(from, section, wording, func(id string) bool { ids = append(ids, id); return true }))
		}
	}
	return ids
}

func (s *story) requireNoDoomedLabels() {
	for _, h := range s.Hosts {
		s.Empty(s.doomedIDs(h, true), h.ID)
		s.Empty(s.doomedIDs(h, false), h.ID)
	}
}

// reindex makes the hosts write whole files from their parts, by taking away all that they could use or copy.
func (s *story) reindex() {
	for _, h := range s.Hosts {
		s.NoError(h.Flush())
		s.compact(h)
	}
	for _, h := range s.Hosts {
		h.Stop()
		for _, f := range h.LabelFiles() {
			h.Disk.Delete(sim.DataDir, f.Name)
		}
	}
	for _, h := range s.Hosts {
		h.Start()
	}
	s.unaided()
	s.Sleep(indexWait)
}

func TestAPurgeErasesATenantsLabelsFromTheOpenDay(t *testing.T) {
	playTenants(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.NotEmpty(s.doomedIDs(s.a, true))
		s.NoError(s.DeleteTenant(deleteNow))
		s.erasedInAMinute()
		s.requireNoDoomedLabels()
		s.lookUpEach(s.a)
	})
}

func TestALabelFileWrittenInIgnoranceOfAPurgeIsReplaced(t *testing.T) {
	t.Parallel()
	t.Run("after a power cut, which may take the file", func(t *testing.T) { playIgnorantLabelFile(t, (*sim.Host).PowerCut) })
	t.Run("after a kill", func(t *testing.T) { playIgnorantLabelFile(t, (*sim.Host).Kill) })
}

func playIgnorantLabelFile(t *testing.T, end func(*sim.Host)) {
	playTenants(t, func(s *story) {
		s.c.Disk.SetHook(failLabelWrites)
		lift := s.deafen(s.c)
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(3 * time.Minute)
		others := slices.DeleteFunc(slices.Clone(s.Series), func(series *rows.Series) bool { return series.Tenant == sim.Doomed })
		s.NoError(s.Write(s.c, s.NewRows(s.World.Now().Add(9*time.Minute), others...))) // past the purge's line
		s.NoError(s.c.Flush())
		s.c.Disk.SetHook(nil)
		s.Sleep(indexWait)
		s.NotEmpty(s.doomedIDs(s.c, false))

		end(s.c)
		lift()
		s.c.Start()
		s.unaided()
		s.erasedInAMinute()
		s.requireNoDoomedLabels()
		s.lookUpEach(s.c)
	}, patientControl)
}

func TestAReopenedTenantIsIndexedOnceWithoutItsPurgedSeries(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(deleteNow))
		s.NoError(s.reopen())
		s.Sleep(3 * time.Minute)
		back := s.Series[slices.IndexFunc(s.Series, func(series *rows.Series) bool { return series.Tenant == sim.Doomed })]
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(9*time.Minute), back)))
		s.reindex()
		s.Equal([]string{rows.LabelValue(back.Labels, "id")}, s.doomedIDs(s.a, false))
		files := s.a.LabelFiles()
		s.Sleep(10 * time.Minute)
		s.Equal(files, s.a.LabelFiles())
		s.lookUpEach(s.a)
	})
}

func failLabelWrites(op simdisk.Op) error {
	if op.Kind == simdisk.Write && strings.Contains(op.Name, labelfile.Suffix) {
		return syscall.ENOSPC
	}
	return nil
}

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
