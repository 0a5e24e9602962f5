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
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// A backup has no rows that the cluster had purged when it began. Of an earlier backup's file with such rows it makes a copy
// without them. It changes and deletes nothing: the old file stays for the backups that list it, and expires with the last.

// A backup that a purge overtakes has only some of those rows, and its time says that it has all. So it stays
// unfinished, to expire with those rows, and another begins with its files.

// purgeAttempts is how often a backup begins while purges overtake it.
const purgeAttempts = 3

var errPurged = errors.New("rows were purged during the backup")

// decidedPurges returns all the rows that some node may have erased.
func (o *Outline) decidedPurges() []place.Cut { return slices.Concat(o.Purges, o.Coming) }

func (o *Outline) lines() place.Lines {
	return place.Lines{PurgeLine: o.PurgeLine, Horizon: o.Horizon, Cuts: o.Cuts, Purges: o.decidedPurges(), Deletions: o.Deletions, Tenure: o.Tenure}
}

// purgedSince returns the purges that nodes may have begun between the backup's first outline and a later one, each from its first row on.
// The members may not have heard of a purge that some node has begun, but they have stored that it is coming.
func (c *creation) purgedSince(later *Outline) []place.Undone {
	return place.Lines{PurgeLine: max(c.outline.Horizon, 0), Purges: c.outline.Purges}.Lacks(later.decidedPurges())
}

// gapsOf lists the rows of such purges as lost. A gap cannot name series, and would mark all that their tenant still has.
func gapsOf(purged []place.Undone) (gaps []place.Gap) {
	for _, p := range purged {
		if !p.Series {
			gaps = append(gaps, place.Gap{
				Keys: rows.TenantRange(p.Tenant), MinTime: p.From, MaxTime: p.Before - 1, Accepted: true,
				Cause: fmt.Sprintf("those of the tenant %q were purged during the backup", rows.OwnerOf(p.Tenant)),
			})
		}
	}
	return gaps
}

// replacePurged replaces the draft's files that have purged rows. It takes the other rows from those files, since the
// cluster may have lost them. A file that is damaged is dropped, so that its rows are copied again. One that gives no answer stays, and is counted.
func (c *creation) replacePurged(ctx context.Context) error {
	line, annexLine := int64(math.MinInt64), int64(math.MinInt64)
	c.purges, c.unread = tenant.Group(c.outline.Purges), 0
	var series []place.Cut
	for _, p := range c.outline.Purges {
		switch {
		case p.Series != nil:
			series = append(series, p)
		case rows.IsAnnex(p.Tenant):
			annexLine = max(annexLine, p.Before)
		default:
			line = max(line, p.Before)
		}
	}
	files := slices.DeleteFunc(c.draft.Files(), func(f place.File) bool {
		return f.MinTime >= line && (f.Day != extent.LastingDay || f.MinTime >= annexLine) &&
			!slices.ContainsFunc(series, func(p place.Cut) bool { return c.draft.MayHave(f, p) })
	})
	has, failures := make([]bool, len(files)), make([]error, len(files))
	err := c.failure.Each(c.rt, len(files), slicesAtOnce, func(i int) error {
		has[i], failures[i] = c.hasPurged(ctx, files[i])
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	var clean, dirty, replaced []place.File
	for i, f := range files {
		if has[i] || failures[i] != nil { // reading all of it shows what is wrong
			dirty = append(dirty, f)
		} else {
			clean = append(clean, f)
		}
	}
	held := place.Held(place.Checked(clean)) // an earlier backup may have replaced them already
	needless := make([]bool, len(dirty))
	err = c.failure.Each(c.rt, len(dirty), slicesAtOnce, func(i int) (err error) {
		if needless[i] = held.On(dirty[i].Day).Contains(dirty[i].Extent); !needless[i] {
			needless[i], err = c.copyFile(ctx, dirty[i])
		}
		return err
	})
	for i, f := range dirty {
		if needless[i] {
			replaced = append(replaced, f)
		}
	}
	c.unread += len(dirty) - len(replaced)
	c.draft.Drop(replaced)
	return err
}

// cleared returns the deletions of series of which the draft's files have no row.
func (c *creation) cleared() (ids []tenant.DeletionID) {
	for _, p := range c.outline.Purges {
		if p.Series != nil && c.unread == 0 {
			ids = append(ids, p.Series.ID)
		}
	}
	return ids
}

// rescue adds what the place has of the rows that the cluster could not supply.
func (c *creation) rescue(ctx context.Context, gaps []place.Gap) error {
	unread, err := c.draft.Rescue(ctx, gaps, c.add)
	for _, f := range unread {
		if slices.ContainsFunc(c.outline.Purges, func(p place.Cut) bool { return p.Reaches(f.Day) && p.During(f.MinTime, f.Day.End()) }) {
			c.unread++
		}
	}
	return err
}

func (c *creation) hasPurged(ctx context.Context, f place.File) (has bool, err error) {
	err = c.to.Peek(ctx, f, func(r *part.Reader) (err error) {
		for _, name := range r.Footer().Tenants {
			for _, p := range c.purges[name] {
				if p.Series != nil && !c.draft.MayHave(f, p) {
					continue
				}
				if has, err = r.HasPurged(p); has || err != nil {
					return err
				}
			}
		}
		return nil
	})
	return has, err
}

// copyFile adds a file's other rows to the draft, or finds it damaged. It reports whether the draft can then do without the file.
func (c *creation) copyFile(ctx context.Context, f place.File) (needless bool, err error) {
	buf := make([]byte, f.Size)
	r, err := c.to.Read(ctx, f, buf)
	if err != nil {
		return c.draft.NoteDamage(ctx, f, err), ctx.Err()
	}
	footer := r.Footer()
	c.progress(c.copied.Add(f.Size))
	slice := place.Slice{Day: f.Day, Extent: f.Extent, Tenants: footer.Tenants, Blocks: footer.Blocks, Awaits: f.CopyAwaits()}
	err = c.add(ctx, slice, buf[:part.Bytes(footer.Blocks)])
	return err == nil, err
}

// add stores a slice, less its purged rows. A holder may not have erased them yet.
func (c *creation) add(ctx context.Context, slice place.Slice, raw []byte) error {
	slice, raw, err := withoutPurged(slice, raw, c.purges)
	if err != nil {
		return err
	}
	return c.draft.Add(ctx, slice, raw)
}
