package main

import (
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// shownDefaults returns the defaults of a node's settings, for its help to show.
// They are applied by shareMemory or the packages that own them, to a flag that is left at zero.
func shownDefaults() kong.Vars {
	period := func(d time.Duration) string { return model.Duration(d).String() }
	size := func(bytes uint64) string {
		return strings.NewReplacer(".0 ", "", " ", "").Replace(humanize.IBytes(bytes))
	}
	return kong.Vars{
		"flush_interval":     period(store.DefaultFlushInterval),
		"keep_log":           period(store.DefaultKeepLog),
		"compact_interval":   period(compact.DefaultInterval),
		"sync_interval":      period(repair.DefaultSyncInterval),
		"scrub_interval":     period(store.DefaultScrubInterval),
		"max_head_bytes":     headShare.String(),
		"max_part_bytes":     size(store.DefaultMaxPartBytes),
		"block_bytes":        size(part.DefaultBlockBytes),
		"block_cache_bytes":  cacheShare.String(),
		"label_index_bytes":  indexShare.String(),
		"repair_cycle_bytes": size(fetch.DefaultCycleBytes),
		"repair_ship_rows":   strconv.Itoa(fetch.DefaultFlushRows),
		"catalog_claims":     strconv.Itoa(store.DefaultCatalogClaims),
		"write_memory_bytes": writeShare.String(),
		"query_memory_bytes": queryShare.String(),
	}
}
