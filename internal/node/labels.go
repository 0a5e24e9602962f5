package node

import (
	"cmp"
	"log/slog"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
)

// fileCacheShare of Tuning.IndexBytes, by its denominator, is for pieces of label files.
const fileCacheShare = 4

// openLabels sets up the node's label files, and returns the memory that is left for the indexes of other rows.
func (n *Node) openLabels(cfg Config, log *slog.Logger) (indexBytes int64) {
	indexBytes = cmp.Or(cfg.IndexBytes, scan.DefaultIndexBytes)
	n.archive = labelindex.NewArchive(labelindex.ArchiveConfig{
		Runtime: n.rt, Dir: cfg.Dir, Log: log, Metrics: cfg.Metrics, CacheBytes: indexBytes / fileCacheShare,
	})
	n.labeller = labelindex.NewBuilder(labelindex.BuilderConfig{
		Archive: n.archive, Store: n.Store, Budget: n.Budget, Interval: cfg.CompactInterval, MinBytes: cfg.BlockBytes,
		Tenants: n.View.ToldTenants,
		Owned: func(day extent.Day) extent.Ranges {
			if !n.View.History().Closed(day) {
				return nil
			}
			return extent.RangesOf(n.ownedKeys(day)...)
		},
		Healing: func() bool {
			return n.Fetcher.Pending(extent.All, extent.MaxDay) || n.Store.Backfilling(n.View.History().Open)
		},
	})
	return indexBytes - indexBytes/fileCacheShare
}
