package salvage

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// legible takes a label that a failing disk cannot read for none. Whose the place is must then be shown otherwise.
func legible(label owner.Label, err error) (owner.Label, error) {
	if disk.Unreadable(err) {
		return owner.Label{}, nil
	}
	return label, err
}

func hasRows(e disk.Entry) bool {
	return slices.Contains([]string{part.Suffix, pack.Suffix}, path.Ext(e.Name))
}

// adoptBucket refuses a bucket that does not go with the directory, since the store takes up every part that it finds
// there. If the directory does not say whose it is, the bucket's label does.
func (s *Source) adoptBucket(ctx context.Context, b bucket.Bucket) error {
	label, err := legible(owner.OfBucket(ctx, b))
	if err != nil {
		return err
	}
	if label.Node == "" {
		return s.checkUnlabelled(ctx, b)
	}
	if label.Cluster.Differs(s.cluster) || s.disk.Node != "" && label.Node != s.disk.Node {
		ofDisk := owner.Label{Cluster: s.cluster, Node: s.disk.Node}
		return fmt.Errorf("%w: the bucket belongs to %v, but the directory to %v; correct --bucket", ErrStranger, label, ofDisk)
	}
	s.cluster = cmp.Or(s.cluster, label.Cluster)
	return nil
}

// checkUnlabelled refuses a bucket that has parts, but none of those that the directory's index lists.
// If that lists none, nothing ties the two together.
func (s *Source) checkUnlabelled(ctx context.Context, b bucket.Bucket) error {
	listed := s.store.Parts()
	objects, err := b.List(ctx)
	if err != nil {
		return err
	}
	found := map[string]bool{}
	for _, o := range objects {
		if hasRows(o) {
			found[o.Name] = true
		}
	}
	if len(found) > 0 && len(listed) > 0 && !slices.ContainsFunc(listed, func(p store.PartStatus) bool { return found[p.File] }) {
		return fmt.Errorf("%w: the bucket has no label, and none of the directory's %d parts; correct --bucket, "+
			"or salvage the bucket by itself, beside an empty directory", ErrStranger, len(listed))
	}
	if len(listed) == 0 {
		s.untied = found
	}
	return nil
}

// untiedWrites returns those of the parts that only the cluster can show to be its own.
func (s *Source) untiedWrites() (writes extent.ByDay) {
	for _, p := range s.store.Parts() {
		if s.untied[p.File] {
			writes = extent.UnionByDay(writes, extent.ByDay{}.With(p.Day, p.Extent))
		}
	}
	return writes
}

// checkUntied refuses those unless the cluster knows one of them. The directory's label and its log say nothing of the bucket.
func (s *Source) checkUntied(ctx context.Context, to Cluster) error {
	writes := s.untiedWrites()
	for _, d := range writes {
		if shortfall, err := to.Compare(ctx, &Inventory{Cluster: s.cluster, Day: d.Day, Known: d.Extent}); err != nil || shortfall.Familiar {
			return err
		}
	}
	if len(writes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the bucket has no label, the directory lists none of its parts, and it shares no write with this cluster; "+
		"correct --bucket, or if it is this cluster's, pass --force", ErrStranger)
}
