package store

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The defaults of Config.
const (
	DefaultFlushInterval = 10 * time.Minute
	DefaultKeepLog       = 15 * time.Minute
	DefaultKeepUnread    = 2 * time.Minute
	// DefaultScrubInterval finds rot in a mean of half a day. On 5 TB it reads 55 MiB/s.
	DefaultScrubInterval = 24 * time.Hour
	// DefaultRemoteScrubInterval is longer because S3 checks its own disks, and charges for reads.
	DefaultRemoteScrubInterval = 7 * 24 * time.Hour
	DefaultMaxHeadBytes        = 1 << 30
	DefaultMaxPartBytes        = 256 << 20
	DefaultKeepLogBytes        = 2 << 30
	DefaultCacheBytes          = 128 << 20
	DefaultCatalogClaims       = 512
	DefaultWorkers             = 4
)

// Config is what a Store needs. A zero limit means its default.
type Config struct {
	Node    string
	Runtime sched.Runtime
	// Dir holds the index and the log. Seal is the directory of the seal, and may be nil.
	Dir, Seal disk.Dir
	Bucket    bucket.Bucket
	// RemoteBucket says that Bucket is on S3. BucketDir is set only if it has a local disk of its own.
	RemoteBucket bool
	BucketDir    disk.Dir
	Table        *rows.SeriesTable
	Log          *slog.Logger
	Metrics      prometheus.Registerer
	// ClusterVersion, if set, is asked before each commit to the index, which records it.
	ClusterVersion func() compat.Version

	// FlushInterval is the longest that rows wait in a head, except at the start of a peer's outage.
	FlushInterval time.Duration
	// KeepLog is how long a flushed segment still serves wants by id, unless
	// such segments pass KeepLogBytes or the disk is full.
	KeepLog      time.Duration
	KeepLogBytes int64
	// KeepUnread is how long a file of unknown contents in the bucket must have kept its size
	// before DropUnread deletes it. Someone may be copying it in.
	KeepUnread time.Duration
	// SegmentRows is the number of rows by which a segment ends and its heads are
	// flushed. The default grows with the number of series.
	SegmentRows int64
	// ScrubInterval is the time in which the continuous scrub reads everything once.
	ScrubInterval time.Duration
	// ReserveBytes is the least room that Dir and BucketDir keep for when their disks are full. With zero they keep none.
	ReserveBytes int64
	// MaxHeadBytes bounds unflushed rows. Flushing starts at half of it, and at all of it Append fails.
	MaxHeadBytes int64
	// MaxPartBytes is the size at which a flush starts another part.
	MaxPartBytes int64
	BlockBytes   int64
	// CacheBytes bounds the blocks kept for queries.
	CacheBytes int64
	// OpenParts bounds the local files that are open. Only reads that are under way go beyond it. Zero sets no bound.
	OpenParts int
	// CatalogClaims is the number of claims beyond which a day's catalog is folded.
	CatalogClaims int
	// Workers is the number of tasks that share a start or a scrub.
	Workers int
	// Budget paces flushes, replay and scrubs, and is told what requests feel. The default is one of the store's own.
	Budget *pace.Budget

	// BucketAway, if set, returns an error while Bucket does not answer.
	BucketAway func() error
	// StakeOf, if set, says from Boot.Meta which keys the last process had, and of which losses it knew.
	StakeOf func(meta []byte) kept.Stake
	// Changed, if set, is called when damage is found or a part is adopted. It must not block.
	Changed func()
	// OnGiveUp, if set, sees the writes whose rows Drop or Release is about to delete. It must not block.
	OnGiveUp func(extent.ByDay)
	// Flushed, if set, is called as a part of each flush, before parts take the head's place.
	// For a head with many series it runs while they are written, so the flush may still fail, and its context ends if writes are refused meanwhile.
	Flushed func(context.Context, Flush)
}

func (c Config) withDefaults() Config {
	c.FlushInterval = cmp.Or(c.FlushInterval, DefaultFlushInterval)
	c.KeepLog = cmp.Or(c.KeepLog, DefaultKeepLog)
	c.KeepLogBytes = cmp.Or(c.KeepLogBytes, DefaultKeepLogBytes)
	c.KeepUnread = cmp.Or(c.KeepUnread, DefaultKeepUnread)
	if c.RemoteBucket {
		c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultRemoteScrubInterval)
	}
	c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultScrubInterval)
	c.MaxHeadBytes = cmp.Or(c.MaxHeadBytes, DefaultMaxHeadBytes)
	c.MaxPartBytes = cmp.Or(c.MaxPartBytes, DefaultMaxPartBytes)
	c.BlockBytes = cmp.Or(c.BlockBytes, min(part.DefaultBlockBytes, c.MaxPartBytes/4+1))
	c.CacheBytes = cmp.Or(c.CacheBytes, DefaultCacheBytes)
	c.CatalogClaims = cmp.Or(c.CatalogClaims, DefaultCatalogClaims)
	c.OpenParts = cmp.Or(c.OpenParts, math.MaxInt)
	c.Workers = cmp.Or(c.Workers, DefaultWorkers)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	if c.Table == nil {
		c.Table = rows.NewSeriesTable(0)
	}
	if c.Budget == nil {
		c.Budget = pace.New(pace.Config{Runtime: c.Runtime, Processors: c.Workers})
	}
	if c.BucketAway == nil {
		c.BucketAway = func() error { return nil }
	}
	if c.OnGiveUp == nil {
		c.OnGiveUp = func(extent.ByDay) {}
	}
	if c.Changed == nil {
		c.Changed = func() {}
	}
	return c
}
