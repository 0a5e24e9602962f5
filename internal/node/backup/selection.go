package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// selection is which of one day's rows a restore gives, and under which write ids.
//
// An extent promises every row of its writes. So the rows keep their ids, and can fill a hole, only if they go whole to
// the cluster that they came from. Otherwise each write becomes a new one: the old write's rows that the selection
// keeps. Its id follows from the old id and the selection, so a restore that is run again finds what it has already given.
type selection struct {
	// tenant is empty for all.
	tenant           string
	minTime, maxTime int64
	// cuts has the deleted rows, which are left out.
	cuts tenant.ByTenant
	// within, unless it is empty, has the keys of the only tenants that are selected.
	within extent.Ranges
	// salt is what new ids are derived with, or 0 if the ids stay.
	salt place.Salt
	// salts replace it on the slots of keys where some tenant is cut. So a deletion renames only the writes near its tenant.
	salts map[uint64]place.Salt
}

// slotBits is how many of a key's first bits name its slot. More would cut the restored extents into more spans.
const slotBits = 10

func slotOf(k extent.Key) uint64 { return k.Hi >> (64 - slotBits) }

func keysOfSlot(slot uint64) extent.Range {
	first := slot << (64 - slotBits)
	return extent.Range{First: extent.Key{Hi: first}, Last: extent.Key{Hi: first | math.MaxUint64>>slotBits, Lo: math.MaxUint64}}
}

func newSelection(req Request, day extent.Day, sameCluster bool, cuts []place.Cut, of *place.Manifest) selection {
	s := selection{tenant: req.Tenant, minTime: max(req.MinTime, day.Start()), maxTime: min(req.MaxTime, day.End())}
	if sameCluster && s.minTime == day.Start() && s.maxTime == day.End() {
		return s
	}
	s.cuts, s.salts = tenant.ByTenant{}, map[uint64]place.Salt{}
	description := fmt.Appendf(nil, "%q %d %d", s.tenant, s.minTime, s.maxTime)
	// Release 0.3.0 recorded the cuts of one node, from before its copy. A partial backup's may be old too.
	unsure := req.IncludeDeleted && (of.Policies == 0 || place.IsPartial(of.Gaps))
	unchecked := func(f place.File) bool { return f.Day == day && f.Unchecked() }
	if !sameCluster && (unsure || slices.ContainsFunc(of.Files, unchecked)) {
		description = fmt.Appendf(description, " %s", of.ID)
	}
	s.salt = place.Salt(max(xxh3.Hash(description), 1))
	rename := func(tenant string, by any) {
		slot := slotOf(rows.TenantRange(tenant).First)
		s.salts[slot] = place.Salt(max(xxh3.HashSeed(fmt.Appendf(nil, "%q %v", tenant, by), uint64(cmp.Or(s.salts[slot], s.salt))), 1))
	}
	for _, c := range cuts {
		if !c.Reaches(day) || s.tenant != "" && s.tenant != rows.OwnerOf(c.Tenant) {
			continue
		}
		if c.Before > s.minTime {
			s.cuts[c.Tenant] = append(s.cuts[c.Tenant], c)
			rename(c.Tenant, min(c.Before, s.maxTime+1))
		} else if c.Series != nil && c.During(s.minTime, s.maxTime) {
			s.cuts[c.Tenant] = append(s.cuts[c.Tenant], c)
			rename(c.Tenant, c.Series.ID)
		}
	}
	// A file claims its writes whatever has been erased from it. If rows are kept that
	// the source had deleted, two backups may therefore differ in the rows of one write.
	for _, c := range of.Cuts {
		if from := s.from(c.Tenant); !sameCluster && c.Reaches(day) && from <= s.maxTime && c.During(from, s.maxTime) && !s.cuts[c.Tenant].Has(c) {
			rename(c.Tenant, of.ID)
		}
	}
	return s
}

// apart returns the selection of only the tenants on some keys, under ids that no other backup's rows get.
func (s selection) apart(keys extent.Ranges, of place.ID) selection {
	s.within, s.salts, s.salt = keys, nil, place.Apart(s.tenant, s.minTime, s.maxTime, of)
	return s
}

// withoutPurged returns the rows of a slice that are not purged. They keep their ids, as they do when a node erases the rest.
func withoutPurged(slice place.Slice, raw []byte, purges tenant.ByTenant) (_ place.Slice, _ []byte, err error) {
	s := selection{minTime: slice.Day.Start(), maxTime: slice.Day.End(), cuts: purges}
	if slices.ContainsFunc(slice.Tenants, func(name string) bool {
		return s.from(name) > s.minTime || s.cutsSeries(name, extent.All, s.minTime, s.maxTime)
	}) {
		slice.Blocks, raw, err = s.cut("the rows of "+slice.Day.String(), slice.Blocks, raw, slice.Tenants)
		slice.Tenants = s.kept(slice.Tenants)
	}
	return slice, raw, err
}

func (s selection) keys() extent.Range {
	if s.tenant == "" {
		return extent.All
	}
	return rows.TenantRange(s.tenant)
}

// writes returns what a backup's writes become.
func (s selection) writes(old extent.Extent) extent.Extent {
	if old = old.Clip(s.keys()); s.salt == 0 {
		return old
	}
	var all []extent.Extent
	for writes, salt := range s.bySalt(old) {
		all = append(all, salt.Rename(writes))
	}
	return extent.UnionAll(all...)
}

// sourceOf returns those of a backup's writes that have become some others.
func (s selection) sourceOf(renamed, among extent.Extent) extent.Extent {
	if s.salt == 0 {
		return renamed
	}
	var all []extent.Extent
	for writes, salt := range s.bySalt(among) {
		all = append(all, salt.SourceOf(renamed, writes))
	}
	return extent.UnionAll(all...)
}

// bySalt divides writes by the salts of their keys.
func (s selection) bySalt(writes extent.Extent) iter.Seq2[extent.Extent, place.Salt] {
	return func(yield func(extent.Extent, place.Salt) bool) {
		if writes.IsEmpty() {
			return
		}
		var own []extent.Range
		for hull, slot := writes.Hull(), slotOf(writes.Hull().First); len(s.salts) > 0 && slot <= slotOf(hull.Last); slot++ {
			if salt, has := s.salts[slot]; has {
				if own = append(own, keysOfSlot(slot)); !yield(writes.Clip(keysOfSlot(slot)), salt) {
					return
				}
			}
		}
		yield(writes.ClipTo(extent.Ranges{extent.All}.Subtract(extent.RangesOf(own...))), s.salt)
	}
}

// from returns the time from which a tenant's rows are selected, which is after maxTime if none are.
// Under the old ids, the rows of a tenant that shares the selected one's keys go with them.
func (s selection) from(tenant string) int64 {
	if s.tenant != "" && s.tenant != rows.OwnerOf(tenant) && (s.salt != 0 || rows.TenantRange(tenant) != s.keys()) {
		return s.maxTime + 1
	}
	if len(s.within) > 0 && !s.within.Overlaps(rows.TenantRange(tenant)) {
		return s.maxTime + 1
	}
	if floor := s.cuts[tenant].Floor(); floor > s.minTime {
		return min(floor, s.maxTime+1)
	}
	return s.minTime
}

// kept returns those of the tenants that may have selected rows.
func (s selection) kept(tenants []string) []string {
	return slices.DeleteFunc(slices.Clone(tenants), func(t string) bool { return s.from(t) > s.maxTime })
}

// cutsSeries reports whether a tenant's deletions of series may take rows on some keys, from minT to maxT.
func (s selection) cutsSeries(tenant string, keys extent.Range, minT, maxT int64) bool {
	return slices.ContainsFunc(s.cuts[tenant], func(c place.Cut) bool { return c.Series != nil && c.MayLieIn(keys, minT, maxT) })
}

// keepsAll reports whether a block can be given as it is, going by the tenants that it may have.
func (s selection) keepsAll(b part.Block, tenants []string) bool {
	unwanted := func(t string) bool {
		return b.MinTime < s.from(t) && rows.TenantRange(t).Overlaps(b.Keys) || s.cutsSeries(t, b.Keys, b.MinTime, b.MaxTime)
	}
	return b.Rows == 0 || (b.MaxTime <= s.maxTime && !slices.ContainsFunc(tenants, unwanted))
}

// cut returns blocks, and their bytes, that have only the selected rows of some adjacent blocks.
func (s selection) cut(name string, blocks []part.Block, raw []byte, tenants []string) ([]part.Block, []byte, error) {
	if !slices.ContainsFunc(blocks, func(b part.Block) bool { return !s.keepsAll(b, tenants) }) {
		return blocks, raw, nil
	}
	var out bytes.Buffer
	w := part.NewWriter(&out, 0)
	for _, b := range blocks {
		var err error
		if s.keepsAll(b, tenants) {
			err = w.AddBlocks([]part.Block{b}, raw[:b.Size])
		} else if b.During(s.minTime, s.maxTime) {
			err = s.addRows(w, name, b, raw[:b.Size])
		}
		if raw = raw[b.Size:]; err != nil {
			return nil, nil, err
		}
	}
	footer, err := w.Finish(part.Footer{Info: part.Info{Keys: part.KeysOf(blocks)}})
	return footer.Blocks, out.Bytes()[:part.Bytes(footer.Blocks)], err
}

func decodeChecked(name string, b part.Block, raw []byte) (*part.Contents, error) {
	if xxh3.Hash(raw) != b.Checksum {
		return nil, fmt.Errorf("%s: a block fails its checksum", name)
	}
	return part.Decode(name, b, raw)
}

func (s selection) addRows(w *part.Writer, name string, b part.Block, raw []byte) error {
	contents, err := decodeChecked(name, b, raw)
	if err != nil {
		return err
	}
	kept := make(extent.Periods, 1)
	return w.AddFiltered(contents, part.Filter{Keys: extent.All, Less: s.cuts, Times: func(series *rows.Series) extent.Periods {
		if kept[0] = (extent.Period{MinTime: s.from(series.Tenant), MaxTime: s.maxTime}); kept[0].MinTime > s.maxTime {
			return nil
		}
		return kept
	}})
}
