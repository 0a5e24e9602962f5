package blocks

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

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

	// While blocks are found, so many requests of the source are under way for each of so many tenants.
	listingsAtOnce, tenantsAtOnce = 32, 4
)

var (
	// blockless are the directories that those programs keep beside their blocks.
	blockless = []string{markersDir, "wbl", "chunks_head", "__mimir_cluster", "lost+found"}
	// resolutions are those of Thanos's downsampled blocks, in milliseconds.
	resolutions = []int64{300_000, 3_600_000}
)

// block is a directory that is named like one.
type block struct {
	dir, tenant string
	meta        struct {
		tsdb.BlockMeta
		Thanos struct {
			Labels     map[string]string `json:"labels"`
			Source     string            `json:"source"`
			Downsample struct {
				Resolution int64 `json:"resolution"`
			} `json:"downsample"`
		} `json:"thanos"`
	}
	labelling labelling
	// passed says why it is not to be imported, and err why it cannot be.
	passed Reason
	err    error
	// doubtful says that only meta.json speaks for passing it over.
	doubtful bool
	// overtaken has the time of each stale marker that is left out.
	overtaken map[storage.SeriesRef][]int64
}

func (b *block) name() string { return cmp.Or(b.dir, ".") }

func (b *block) times() interval { return interval{Mint: b.meta.MinTime, Maxt: b.meta.MaxTime - 1} }

func isBlockName(name string) bool {
	_, err := ulid.ParseStrict(name)
	return err == nil
}

// find returns the blocks of a source, which is one block, or a directory of blocks and of tenants' directories.
func (r *run) find(ctx context.Context) ([]*block, error) {
	files, dirs, err := r.Source.List(ctx, "")
	if err != nil {
		return nil, err
	}
	if slices.Contains(files, metaFile) {
		b := &block{tenant: r.Tenant}
		b.err = r.describe(ctx, b)
		return []*block{b}, ctx.Err()
	}
	tenants, err := r.tenantsAmong(ctx, dirs)
	if err != nil {
		return nil, err
	}
	found, err := r.blocksIn(ctx, "", r.Tenant, tenants)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(tenants, r.Tenant):
		tenants = []string{r.Tenant}
		for _, b := range found {
			b.passed, b.err = NotTheTenants, nil
		}
	case r.Tenant != "" && len(found) == 0:
		tenants = nil
	case r.Tenant != "":
		for _, name := range tenants {
			r.fail(name, fmt.Errorf("it seems to be a tenant's directory, and was not read; import it with --tenant %s", name))
		}
		tenants = nil
	}
	ofTenants := make([][]*block, len(tenants))
	err = inParallel(ctx, tenantsAtOnce, len(tenants), func(ctx context.Context, i int) (err error) {
		if ofTenants[i], err = r.blocksIn(ctx, tenants[i], tenants[i], nil); err != nil {
			r.fail(tenants[i], err)
		}
		return ctx.Err()
	})
	if found = append(found, slices.Concat(ofTenants...)...); err == nil && len(found) == 0 {
		err = errors.New("found no blocks: they must lie at ULID/ or TENANT/ULID/, and in the second case --tenant may only name one of those tenants")
	}
	return found, err
}

// tenantsAmong returns the directories that have blocks in them, whatever their names are, or that cannot be listed and so may have.
func (r *run) tenantsAmong(ctx context.Context, dirs []string) ([]string, error) {
	tenants := make([]string, len(dirs))
	err := inParallel(ctx, listingsAtOnce, len(dirs), func(ctx context.Context, i int) error {
		_, inner, err := r.Source.List(ctx, dirs[i])
		// One that is named like a block fails as a block.
		if slices.ContainsFunc(inner, isBlockName) || err != nil && !isBlockName(dirs[i]) && dirs[i] != "lost+found" {
			tenants[i] = dirs[i]
		}
		return ctx.Err()
	})
	return slices.DeleteFunc(tenants, func(name string) bool { return name == "" }), err
}

// blocksIn describes one tenant's blocks, which are all in a directory but for some of its entries. A compactor uploads
// a block before it marks that block's sources, so the directory is listed again until it has nothing new.
func (r *run) blocksIn(ctx context.Context, dir, name string, except []string) (found []*block, _ error) {
	seen := map[string]bool{}
	for _, entry := range except {
		seen[entry] = true
	}
	for {
		fresh, err := r.listUnseen(ctx, dir, name, seen)
		if err != nil || len(fresh) == 0 {
			return found, err
		}
		err = inParallel(ctx, listingsAtOnce, len(fresh), func(ctx context.Context, i int) error {
			fresh[i].err = r.describe(ctx, fresh[i])
			return ctx.Err()
		})
		if err != nil {
			return found, err
		}
		found = append(found, fresh...)
	}
}

// listUnseen lists the blocks of a directory that are not yet seen. Mimir keeps its marks of deletion beside them.
func (r *run) listUnseen(ctx context.Context, dir, name string, seen map[string]bool) (found []*block, _ error) {
	_, dirs, err := r.Source.List(ctx, dir)
	var marks []string
	if err == nil && slices.Contains(dirs, markersDir) {
		marks, _, err = r.Source.List(ctx, path.Join(dir, markersDir))
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range dirs {
		switch {
		case seen[entry]:
		case isBlockName(entry):
			b := &block{dir: path.Join(dir, entry), tenant: name}
			if slices.Contains(marks, tenantDeletionMark) || slices.Contains(marks, entry+"-"+deletionMark) {
				b.passed = Deleted
			}
			found = append(found, b)
		case entry == logDir:
			r.note(func(report *Report) { report.Logs++ })
		case !slices.Contains(blockless, entry):
			r.note(func(report *Report) { report.Unread = append(report.Unread, path.Join(dir, entry)) })
		}
		seen[entry] = true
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
	b.labelling = newLabelling(b.meta.Thanos.Labels, r.Labels)
	switch resolution := b.meta.Thanos.Downsample.Resolution; {
	case b.meta.MinTime >= b.meta.MaxTime:
		return fmt.Errorf("%s has no range of time", metaFile)
	case b.meta.Compaction.Deletable:
		b.passed = Deleted
	case slices.Contains(resolutions, resolution):
		b.passed = Downsampled
	case resolution != 0:
		return fmt.Errorf("%s has the unknown resolution %d", metaFile, resolution)
	case b.tenant != "":
		return tenant.Check(b.tenant)
	}
	return nil
}
