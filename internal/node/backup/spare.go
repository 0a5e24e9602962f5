package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A site that is rolled back forgets its later deletions of series, so the rows that it then saves are not exempt from them.
// Their writes give them away: a backup that has the deletions lacks them, and their streams. Such rows are saved again, exempt.
//
// A log says which rows a write has. A part says only at which times, so there a row is new if no older write can have brought it.

// Spared says what became of the rows that were saved since a rollback.
type Spared struct {
	// Rows were saved again.
	Rows int64
	// Doubtful has the deletions that take rows which may be new too.
	Doubtful []tenant.DeletionID
}

// sparing is Spare for the deletions of one record.
type sparing struct {
	place.Record
	*Spared
	rt     sched.Runtime
	from   place.Place
	site   Cluster
	tenant string
	sieve  tenant.Sieve
	// last is the write that was given last, and given has all of them.
	last  extent.WriteID
	given extent.ByDay
}

// Spare makes the rows that a site has saved since its rollback exempt from some of a tenant's deletions.
// The site must have the deletions already, so that later rows are exempt by themselves, and must not purge them meanwhile.
func Spare(ctx context.Context, from place.Place, site Cluster, name string, scopes tenant.Scopes) (spared Spared, _ error) {
	outline, err := insist(ctx, from.Runtime, site.Outline, &Inquiry{})
	if err != nil {
		return spared, err
	}
	records, err := from.Records(ctx, outline.Cluster, scopes)
	for _, r := range records {
		s := &sparing{Record: r, Spared: &spared, rt: from.Runtime, from: from, site: site, tenant: name, sieve: tenant.Sieve{Scopes: r.Scopes}}
		s.last.Stream = extent.StreamID(r.Scopes.Sum()<<32 | s.rt.Uint64()>>32)
		if err := s.run(ctx); err != nil {
			return spared, err
		}
	}
	return spared, err
}

// isOwn reports whether a stream is of this run or an earlier one, whose rows are all exempt.
func (s *sparing) isOwn(stream extent.StreamID) bool { return stream>>32 == s.last.Stream>>32 }

func (s *sparing) run(ctx context.Context) error {
	known := place.Held(s.After.Files)
	cells, err := s.survey(ctx, known)
	if err != nil || len(cells) == 0 {
		return err
	}
	all := writesOf(cells)
	s.given = ofStreams(all, s.isOwn)
	later := s.surelyLater(all.Subtract(s.given), known)
	logged, err := s.spareLogged(ctx, cells, later)
	if err != nil {
		return err
	}
	if cells, err = s.survey(ctx, known, logged, s.given); err != nil {
		return err
	}
	older, err := s.survey(ctx, place.Held(s.Unerased.Files), later, s.given)
	for _, cell := range cells {
		if cell.Extent = cell.Extent.Intersect(all.On(cell.Day)); err == nil {
			err = s.spareMerged(ctx, cell, older)
		}
	}
	return err
}

// survey returns the tenant's writes, beyond some, that may have rows at the deletions' times.
func (s *sparing) survey(ctx context.Context, beyond ...extent.ByDay) ([]query.Need, error) {
	keys := rows.TenantRange(s.tenant)
	needs, err := insist(ctx, s.rt, func(ctx context.Context, h *Holdings) (*query.Needs, error) {
		needs, err := s.site.Survey(ctx, h)
		if err == nil && needs.Unvouched {
			err = errors.New("too few members of the tenant's shards answer to say what they have saved")
		}
		return needs, err
	}, &Holdings{Keys: keys, Horizon: s.After.Horizon, Held: extent.UnionByDay(beyond...).Clip(keys)})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(needs.Cells, func(cell query.Need) bool {
		return cell.Accepted.Contains(cell.Extent) ||
			!slices.ContainsFunc(cell.Periods, func(p extent.Period) bool { return len(s.Scopes.During(p.MinTime, p.MaxTime)) > 0 })
	}), nil
}

// surelyLater leaves out the writes that the backup may merely have missed: in a gap, or from a process that was running then.
func (s *sparing) surelyLater(writes, known extent.ByDay) extent.ByDay {
	for _, g := range s.After.Gaps {
		if len(s.Scopes.During(g.MinTime, g.MaxTime)) > 0 {
			writes = writes.Without(g.Keys)
		}
	}
	running := map[extent.StreamID]bool{}
	for _, d := range known {
		for _, run := range d.Extent.IDs().Runs() {
			running[run.Stream] = true
		}
	}
	return ofStreams(writes, func(stream extent.StreamID) bool { return !running[stream] })
}

func ofStreams(writes extent.ByDay, keep func(extent.StreamID) bool) extent.ByDay {
	return writes.Apply(func(_ extent.Day, e extent.Extent) extent.Extent {
		return e.WithoutIDs(extent.IDsOf(slices.DeleteFunc(slices.Clone(e.IDs().Runs()), func(r extent.Run) bool { return keep(r.Stream) })...))
	})
}

// spareLogged spares the rows of those later writes that some log still has, and returns those writes.
func (s *sparing) spareLogged(ctx context.Context, cells []query.Need, later extent.ByDay) (logged extent.ByDay, _ error) {
	for _, cell := range cells {
		for cell.Logged, cell.Extent = true, cell.Extent.Intersect(later.On(cell.Day)); !cell.Extent.IsEmpty(); {
			reply, err := s.site.Read(ctx, &cell)
			if err != nil || !reply.Logged {
				break // the parts have the rest
			}
			got, err := s.eachBlock(&cell, reply, func(taken []seriesRows) error { return s.give(ctx, cell.Day, taken) })
			if err != nil {
				return nil, err
			}
			logged = extent.UnionByDay(logged, extent.ByDay{}.With(cell.Day, got))
		}
	}
	return logged, ctx.Err()
}

// spareMerged judges the rows that parts have at the times of some writes. older are the other writes of which no backup has the rows.
func (s *sparing) spareMerged(ctx context.Context, cell query.Need, older []query.Need) error {
	for cell.Extent = cell.Extent.Subtract(cell.Accepted); !cell.Extent.IsEmpty(); {
		reply, err := insist(ctx, s.rt, s.site.Read, &cell)
		if err != nil {
			return err
		}
		_, err = s.eachBlock(&cell, reply, func(taken []seriesRows) error {
			deleted, err := s.backedUp(ctx, cell.Day, keysOf(taken))
			if err != nil {
				return err
			}
			for i, t := range taken {
				taken[i].Samples = s.newAmong(t, deleted, older)
			}
			return s.give(ctx, cell.Day, slices.DeleteFunc(taken, func(t seriesRows) bool { return t.Len() == 0 }))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// newAmong returns the rows that no older write can have brought. A new write may have the others too, so they are doubtful.
func (s *sparing) newAmong(t seriesRows, deleted map[row]bool, older []query.Need) (fresh rows.Samples) {
	for i, at := range t.Times {
		if !deleted[t.row(i)] && !slices.ContainsFunc(older, func(cell query.Need) bool { return mayHave(&cell, t.Key, at) }) {
			fresh.Append(at, t.Values[i], t.Extra(i))
			continue
		}
		for _, scope := range s.sieve.Selecting(t.Labels) {
			if scope.Takes(at, t.Extra(i)) && !slices.Contains(s.Doubtful, scope.ID) {
				s.Doubtful = append(s.Doubtful, scope.ID)
			}
		}
	}
	return fresh
}

func mayHave(cell *query.Need, key extent.Key, at int64) bool {
	return cell.Periods.Overlaps(extent.Periods{{MinTime: at, MaxTime: at}}) && cell.Extent.Hull().Contains(key)
}

// seriesRows is some rows of one series.
type seriesRows struct {
	*rows.Series
	rows.Samples
}

// row is one of the tenant's.
type row struct {
	labels, extra string
	time          int64
	value         uint64
}

func (r *seriesRows) row(i int) row { return row{r.Labels, r.Extra(i), r.Times[i], r.Values[i]} }

// keysOf returns the least range that has some sorted series.
func keysOf(all []seriesRows) extent.Range {
	return extent.Range{First: all[0].Key, Last: all[len(all)-1].Key}
}

// eachBlock visits the rows of a reply that the deletions take and the cell's writes may have. It moves the reply's writes out of the cell.
func (s *sparing) eachBlock(cell *query.Need, reply *Slices, visit func([]seriesRows) error) (got extent.Extent, _ error) {
	raw := reply.Bytes
	for _, slice := range reply.Slices {
		for _, b := range slice.Blocks {
			if int64(len(raw)) < b.Size {
				return got, errors.New("the bytes that came are not those of the blocks listed")
			}
			contents, err := decodeChecked("the rows of "+cell.Day.String(), b, raw[:b.Size])
			if raw = raw[b.Size:]; err != nil {
				return got, err
			}
			taken, err := s.takenIn(contents, func(key extent.Key, at int64) bool { return mayHave(cell, key, at) })
			if err == nil && len(taken) > 0 {
				err = visit(taken)
			}
			if err != nil {
				return got, err
			}
		}
		got = got.Union(slice.Extent.Intersect(cell.Extent))
	}
	if cell.Extent = cell.Extent.Subtract(got); got.IsEmpty() {
		return got, errors.New("the rows that came are not those asked for")
	}
	return got, nil
}

// takenIn returns the rows of a block that pass a test, and that one of the deletions takes.
func (s *sparing) takenIn(c *part.Contents, test func(extent.Key, int64) bool) (taken []seriesRows, _ error) {
	for i := range c.Len() {
		series, err := c.Series(i)
		if err != nil {
			return nil, err
		}
		if series.Tenant != s.tenant {
			continue
		}
		selecting := s.sieve.Selecting(series.Labels)
		if len(selecting) == 0 {
			continue
		}
		found := seriesRows{Series: series}
		for run, err := range c.Runs(i, math.MinInt64, math.MaxInt64, new(rows.Samples)) {
			if err != nil {
				return nil, err
			}
			for j, at := range run.Times {
				if test(series.Key, at) && slices.ContainsFunc(selecting, func(d *tenant.Scope) bool { return d.Takes(at, run.Extra(j)) }) {
					found.Append(at, run.Values[j], run.Extra(j))
				}
			}
		}
		if found.Len() > 0 {
			taken = append(taken, found)
		}
	}
	return taken, nil
}

// backedUp returns the deleted rows that the place has on some keys.
func (s *sparing) backedUp(ctx context.Context, day extent.Day, keys extent.Range) (map[row]bool, error) {
	deleted := map[row]bool{}
	for _, f := range s.Unerased.Files {
		if f.Day != day || !f.Extent.Hull().Overlaps(keys) || len(s.Scopes.During(f.MinTime, f.MaxTime)) == 0 {
			continue
		}
		err := s.from.Peek(ctx, f, func(r *part.Reader) error {
			for contents, err := range r.Scan(r.Footer().BlocksIn(keys)) {
				if err != nil {
					return err
				}
				taken, err := s.takenIn(contents, func(key extent.Key, _ int64) bool { return keys.Contains(key) })
				if err != nil {
					return err
				}
				for _, t := range taken {
					for i := range t.Len() {
						deleted[t.row(i)] = true
					}
				}
			}
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("backup %s: %w", s.Unerased.ID, err)
		}
	}
	return deleted, nil
}

// give saves the rows of some sorted series as a new write, exempt from the deletions.
func (s *sparing) give(ctx context.Context, day extent.Day, fresh []seriesRows) error {
	if len(fresh) == 0 {
		return nil
	}
	minT, maxT := day.End(), day.Start()
	for i, f := range fresh {
		var exempt rows.Samples
		selecting := s.sieve.Selecting(f.Labels)
		for j, at := range f.Times {
			ids := rows.Exemptions(f.Extra(j))
			for _, scope := range selecting {
				if scope.Takes(at, f.Extra(j)) {
					ids = append(ids, uint64(scope.ID))
				}
			}
			exempt.Append(at, f.Values[j], rows.WithExemptions(rows.AsSent(f.Extra(j)), ids))
			minT, maxT = min(minT, at), max(maxT, at)
		}
		fresh[i].Samples, s.Rows = exempt, s.Rows+int64(f.Len())
	}
	s.last.Seq++
	slice, raw, err := sliceOfRows(day, extent.OfWrite(keysOf(fresh), s.last), fresh)
	if err != nil {
		return err
	}
	gift := giftOf(s.rt, slice, raw, "rows saved since a rollback")
	gift.Times, gift.Trusted = extent.Times{}.With(slice.Extent.IDs(), minT, maxT), true
	s.given = extent.UnionByDay(s.given, extent.ByDay{}.With(day, slice.Extent))
	if _, err = insist(ctx, s.rt, s.site.Give, gift); err == nil {
		_, err = insist(ctx, s.rt, s.site.Announce, &salvage.Inventory{Day: day, Known: slice.Extent})
	}
	return err
}
