package blocks

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Names in the layouts of Prometheus, Thanos and Mimir.
const (
	metaFile           = "meta.json"
	chunksDir          = "chunks"
	logDir             = "wal"
	deletionMark       = "deletion-mark.json"
	markersDir         = "markers"
	tenantDeletionMark = "tenant-deletion-mark.json"
	mimirsOwnDir       = "__mimir_cluster"

	// listingsAtOnce is how many requests of the source are under way while blocks are found.
	listingsAtOnce = 32
)

// block is a directory that is named like one.
type block struct {
	dir, tenant string
	meta        struct {
		tsdb.BlockMeta
		Thanos struct {
			Labels     map[string]string `json:"labels"`
			Downsample struct {
				Resolution int64 `json:"resolution"`
			} `json:"downsample"`
		} `json:"thanos"`
	}
	// passed says why it is not to be imported, and err why it cannot be.
	passed Reason
	err    error
}

func isBlockName(name string) bool {
	_, err := ulid.ParseStrict(name)
	return err == nil
}

// find returns the blocks of a source, which is one block, a directory of them, or a directory of tenants' directories.
func (r *run) find(ctx context.Context) (found []*block, _ error) {
	files, dirs, err := r.Source.List(ctx, "")
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(files, metaFile):
		found = []*block{{tenant: r.Tenant}}
	case slices.ContainsFunc(dirs, func(dir string) bool { return isBlockName(dir) && !r.hasBlocks(ctx, dir) }):
		found, err = r.blocksIn(ctx, "", r.Tenant)
	default:
		found, err = r.tenantsBlocks(ctx, dirs)
	}
	if err != nil {
		return nil, err
	}
	if len(found) == 0 {
		return nil, errors.New("found no blocks: they must lie at ULID/ or TENANT/ULID/, and in the second case --tenant may only name one of those tenants")
	}
	return found, inParallel(len(found), func(i int) error {
		found[i].err = r.describe(ctx, found[i])
		return ctx.Err()
	})
}

// hasBlocks tells a tenant that is named like a block from one.
func (r *run) hasBlocks(ctx context.Context, dir string) bool {
	_, dirs, _ := r.Source.List(ctx, dir) // a failure shows when it is listed again
	return slices.ContainsFunc(dirs, isBlockName)
}

func (r *run) tenantsBlocks(ctx context.Context, names []string) ([]*block, error) {
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == mimirsOwnDir || name == "lost+found" || (r.Tenant != "" && name != r.Tenant)
	})
	found := make([][]*block, len(names))
	err := inParallel(len(names), func(i int) (err error) {
		if found[i], err = r.blocksIn(ctx, names[i], names[i]); err != nil {
			r.fail(names[i], err)
		}
		return ctx.Err()
	})
	return slices.Concat(found...), err
}

// blocksIn lists one tenant's blocks. Mimir keeps its marks of deletion beside them.
func (r *run) blocksIn(ctx context.Context, dir, name string) (found []*block, _ error) {
	_, dirs, err := r.Source.List(ctx, dir)
	var marks []string
	if err == nil && slices.Contains(dirs, markersDir) {
		marks, _, err = r.Source.List(ctx, path.Join(dir, markersDir))
	}
	if err != nil {
		return nil, err
	}
	if slices.Contains(dirs, logDir) {
		r.note(func(report *Report) { report.Logs++ })
	}
	for _, id := range dirs {
		if !isBlockName(id) {
			continue
		}
		b := &block{dir: path.Join(dir, id), tenant: name}
		if slices.Contains(marks, tenantDeletionMark) || slices.Contains(marks, id+"-"+deletionMark) {
			b.passed = Deleted
		}
		found = append(found, b)
	}
	return found, nil
}

// describe reads what a block says of itself.
func (r *run) describe(ctx context.Context, b *block) error {
	if b.passed != "" {
		return nil
	}
	switch files, _, err := r.Source.List(ctx, b.dir); {
	case err != nil:
		return err
	case slices.Contains(files, deletionMark):
		b.passed = Deleted
		return nil
	case !slices.Contains(files, metaFile):
		return fmt.Errorf("it has no %s, as when its upload has not finished", metaFile)
	}
	var text bytes.Buffer
	if err := r.Source.Copy(ctx, path.Join(b.dir, metaFile), &text); err != nil {
		return err
	}
	if err := json.Unmarshal(text.Bytes(), &b.meta); err != nil {
		return fmt.Errorf("%s: %w", metaFile, err)
	}
	switch {
	case b.meta.MinTime >= b.meta.MaxTime:
		return fmt.Errorf("%s has no range of time", metaFile)
	case b.meta.Compaction.Deletable:
		b.passed = Deleted
	case b.meta.Thanos.Downsample.Resolution != 0:
		b.passed = Downsampled
	case b.tenant != "":
		return tenant.Check(b.tenant)
	}
	return nil
}

func inParallel(n int, f func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(listingsAtOnce)
	for i := range n {
		group.Go(func() error { return f(i) })
	}
	return group.Wait()
}
