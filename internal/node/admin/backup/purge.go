package backup

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// A backup has no rows that the cluster had purged when it began. Of an earlier backup's file with such rows it makes a copy
// without them. It changes and deletes nothing: the old file stays for the backups that list it, and expires with the last.

// replacePurged replaces the draft's files that have purged rows. It takes the other rows from those
// files, since the cluster may have lost them. Only for one that is damaged are they asked of the cluster.
func (c *creation) replacePurged(ctx context.Context) error {
	line := int64(math.MinInt64)
	c.purges = make(map[string]int64, len(c.outline.Purges))
	for _, p := range c.outline.Purges {
		c.purges[p.Tenant], line = p.Before, max(line, p.Before)
	}
	files := slices.DeleteFunc(c.draft.Files(), func(f place.File) bool { return f.MinTime >= line })
	clean := make([]bool, len(files))
	err := c.failure.Each(c.rt, len(files), slicesAtOnce, func(i int) error {
		clean[i] = c.isClean(ctx, files[i])
		return ctx.Err()
	})
	var replaced []place.File
	for i, f := range files {
		if !clean[i] {
			replaced = append(replaced, f)
		}
	}
	if err != nil || len(replaced) == 0 {
		return err
	}
	c.draft.Drop(replaced)
	held := c.draft.Held() // an earlier backup may have replaced them already
	replaced = slices.DeleteFunc(replaced, func(f place.File) bool { return held.On(f.Day).Contains(f.Extent) })
	return c.failure.Each(c.rt, len(replaced), slicesAtOnce, func(i int) error { return c.copyFile(ctx, replaced[i]) })
}

// isClean reports whether a file is seen to have no purged row.
func (c *creation) isClean(ctx context.Context, f place.File) bool {
	var has bool
	err := c.to.Peek(ctx, f, func(r *part.Reader) (err error) {
		for _, tenant := range r.Footer().Tenants {
			if before, purged := c.purges[tenant]; purged && !has && err == nil {
				has, err = r.HasRows(tenant, math.MinInt64, before-1)
			}
		}
		return err
	})
	return err == nil && !has
}

func (c *creation) copyFile(ctx context.Context, f place.File) error {
	buf := make([]byte, f.Size)
	r, err := c.to.Read(ctx, f, buf)
	if errors.Is(err, place.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	footer := r.Footer()
	c.progress(c.copied.Add(f.Size))
	return c.add(ctx, place.Slice{Day: f.Day, Extent: f.Extent, Tenants: footer.Tenants, Blocks: footer.Blocks}, buf[:part.Bytes(footer.Blocks)])
}

// add stores a slice, less its purged rows. A holder may not have erased them yet.
func (c *creation) add(ctx context.Context, slice place.Slice, raw []byte) (err error) {
	if sel := withoutPurged(slice, c.purges); len(sel.cuts) > 0 {
		if slice.Blocks, raw, err = sel.cut("the rows to back up", slice.Blocks, raw, slice.Tenants); err != nil {
			return err
		}
		slice.Tenants = sel.kept(slice.Tenants)
	}
	return c.draft.Add(ctx, slice, raw)
}
