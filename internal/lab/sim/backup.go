package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// NewPlace returns an empty place on the operator's own disk.
func (c *Cluster) NewPlace() place.Place {
	return place.Place{Runtime: c.main, Bucket: bucket.InDir(simdisk.New(c.rand.Uint64()).Dir(c.main, BucketDir))}
}

// Backup backs the cluster up through a node. A backup that finishes must have every row
// that was saved before it began, outside its gaps, and each file the rows that it claims.
func (c *Cluster) Backup(via *Host, to place.Place) (place.Summary, error) {
	c.note("backup", via)
	began := c.World.Elapsed()
	made, err := backup.Create(context.Background(), operatorVia{via}, to, func(int64) {})
	c.World.Tracef("backed up: %+v, %v", made, err)
	if err == nil {
		if err := c.checkBackup(to, made, began); err != nil {
			c.Failf("backup %s: %w", made.ID, err)
		}
	}
	return made, err
}

// isChecked reports whether a backup has no unchecked file. A restore gives the rows of those as new writes, which the ledger has not seen made.
func (c *Cluster) isChecked(in place.Place, made place.Summary) bool {
	_, manifest, err := in.Choose(context.Background(), string(made.ID))
	if err != nil {
		c.Failf("backup %s: %w", made.ID, err)
	}
	return !slices.ContainsFunc(manifest.Files, place.File.Unchecked)
}

func (c *Cluster) checkBackup(in place.Place, made place.Summary, began time.Duration) error {
	ctx := context.Background()
	_, manifest, err := in.Choose(ctx, string(made.ID))
	if err != nil {
		return err
	}
	all := rowSet{}
	for _, f := range manifest.Files {
		found, err := c.rowsOf(ctx, in, f)
		if err == nil {
			err = auditor{ledger: c.ledger, found: func(r *Row) { all[r] = true }}.credit(f.Day, f.Extent, found)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	var gaps query.Gaps
	for _, g := range made.Gaps {
		gaps.List = append(gaps.List, query.Gap{Shard: g.Keys, MinTime: g.MinTime, MaxTime: g.MaxTime})
	}
	horizon := c.horizon()
	if i := slices.IndexFunc(c.ledger.rows, func(r *Row) bool { return !all[r] && r.due(began, horizon, gaps) }); i >= 0 {
		return fmt.Errorf("it silently lacks %v", c.ledger.rows[i])
	}
	return nil
}

func (c *Cluster) rowsOf(ctx context.Context, in place.Place, f place.File) (rowSet, error) {
	reader, err := in.Read(ctx, f, make([]byte, f.Size))
	if err != nil {
		return nil, err
	}
	found := rowSet{}
	var samples rows.Samples
	for contents, err := range reader.Scan(reader.Footer().Blocks) {
		for i := 0; err == nil && i < contents.Len(); i++ {
			var series *rows.Series
			if series, err = contents.Series(i); err == nil {
				err = contents.Samples(i, math.MinInt64, math.MaxInt64, &samples)
			}
			if err == nil {
				err = c.ledger.collect(found, series, &samples)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Restore gives the cluster what it lacks of a place's newest backup, through a node.
func (c *Cluster) Restore(via *Host, from place.Place) (backup.Restored, error) {
	c.note("restore", via)
	everything := backup.Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	return backup.Restore(context.Background(), from, operatorVia{via}, everything, func(int64) {})
}

// operatorVia has a host take each step as a request of its own, so that the operator outlives the host's process.
type operatorVia struct{ host *Host }

func step[Req, Reply any](o operatorVia, take func(*backup.Server, context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	var reply *Reply
	err := o.host.Do(func(ctx context.Context, n *node.Node) (err error) {
		reply, err = take(n.Admin.Backups, ctx, req)
		return err
	})
	return reply, err
}

func (o operatorVia) Outline(_ context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	return step(o, (*backup.Server).Outline, req)
}

func (o operatorVia) Survey(_ context.Context, req *backup.Holdings) (*query.Needs, error) {
	return step(o, (*backup.Server).Survey, req)
}

func (o operatorVia) Read(_ context.Context, req *query.Need) (*backup.Slices, error) {
	return step(o, (*backup.Server).Read, req)
}

func (o operatorVia) Compare(_ context.Context, req *salvage.Inventory) (*salvage.Shortfall, error) {
	return step(o, (*backup.Server).Compare, req)
}

func (o operatorVia) Give(_ context.Context, req *salvage.Rows) (*salvage.Empty, error) {
	return step(o, (*backup.Server).Give, req)
}

func (o operatorVia) Announce(_ context.Context, req *salvage.Inventory) (*salvage.Empty, error) {
	return step(o, (*backup.Server).Announce, req)
}

func (o operatorVia) Mark(_ context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	return step(o, (*backup.Server).Mark, req)
}

// Backups returns the steps of a backup and of a restore, through the host.
func (h *Host) Backups() backup.Cluster { return operatorVia{h} }

// CopySite restarts the site, and takes a cold copy of every disk meanwhile. The result puts them all back,
// which undoes the operator's orders about tenants, and the changes of rule groups. No other row may be written in between.
func (c *Cluster) CopySite() (putBack func()) {
	images, fates := make([]*simdisk.Disk, len(c.Hosts)), map[string]fate{}
	for i, h := range c.Hosts {
		h.Kill()
		images[i] = h.Disk.Durable()
	}
	records, copied := c.Control.Backup(), len(c.ledger.rows)
	for tenant, f := range c.ledger.fates {
		fates[tenant] = fate{slices.Clone(f.orders), f.purgeable, slices.Clone(f.deletions)}
	}
	putBack = func() {
		c.note("site put back")
		for i, h := range c.Hosts {
			h.Kill()
			h.Disk.Restore(images[i])
			h.Memory.Wipe()
		}
		for tenant, f := range fates {
			*c.ledger.fates[tenant] = f
		}
		for _, r := range c.ledger.rows[copied:] {
			if rows.IsAnnex(r.series.Tenant) {
				r.saved, r.tripled = never, false
			}
		}
		c.Control.Restore(records)
		for _, h := range c.Hosts {
			h.Start()
		}
	}
	putBack()
	return putBack
}
