// Package query reads rows from the cluster, and never silently skips a saved one.
//
// For each shard in range, what two proven members know is what must be covered
// (poll.go, turns.go). The rows come from one replica, a page at a time (fetch.go), and
// each page ends with the extent that was actually read (scan.go). Coverage is
// judged on that alone. A remainder comes from whoever holds it, and what nobody
// supplies is a Gap (shard.go).
package query

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	defaultWorkers  = 4
	defaultPageRows = 2 << 20
	// defaultScanBytes is just enough for pages of defaultPageRows.
	defaultScanBytes = defaultPageRows * pagesInRoom * rowBytes
	// pagesInRoom keeps large scans, whose pages may run over, to half of Config.ScanBytes.
	pagesInRoom = 2 * largeScans * pageOverrun
	// workerBytes of Config.ScanBytes are needed to keep a task busy.
	workerBytes = 4 << 20
)

// View is what a Reader needs to know of the cluster. *member.View implements it.
type View interface {
	Self() quorum.NodeID
	Addr(quorum.NodeID) string
	Shards(keys extent.Range) []*quorum.Record
	Adopt(...*quorum.Record)
	Refresh()
	Vouch(rec *quorum.Record, read func()) error
}

// DefaultIndexBytes is the default of Config.IndexBytes.
const DefaultIndexBytes = 256 << 20

// Config is what a Reader is made of. A limit of zero means its default.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     View
	Store    *store.Store
	Metrics  prometheus.Registerer
	// Workers is how many tasks can run at once. Scans share most of them.
	Workers int
	// PageRows is the size at which a replica ends a page. The rest comes in the next.
	PageRows int64
	// PageBytes lowers the limit on an encoded page, so that a test can reach it.
	PageBytes int
	// IndexBytes bounds the memory of all label indexes. Past it, queries scan.
	IndexBytes int64
	// ScanBytes bounds the blocks and pages that all scans hold. Past it, they wait.
	ScanBytes int64
}

// Reader answers this node's queries, and serves its rows to the queries of others.
type Reader struct {
	cfg    Config
	rt     sched.Runtime
	labels *labelindex.Cache
	crew   *crew
	fills  atomic.Int32 // of label indexes, under way
	// usualAsk is a moving average of the nanoseconds that another node takes to answer a poll.
	usualAsk atomic.Int64
	metrics  metrics
}

type metrics struct {
	pages, rolled, remainders, hedges, refused, partial prometheus.Counter
}

// New returns a Reader, and registers its peer calls with the endpoint.
func New(cfg Config) *Reader {
	cfg.ScanBytes = cmp.Or(cfg.ScanBytes, defaultScanBytes)
	cfg.Workers = min(cmp.Or(cfg.Workers, defaultWorkers), 1+int(cfg.ScanBytes/workerBytes))
	cfg.PageRows = cmp.Or(cfg.PageRows, min(defaultPageRows, cfg.ScanBytes/pagesInRoom/rowBytes))
	cfg.PageBytes = cmp.Or(cfg.PageBytes, maxPageBytes)
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: "stemma_query_" + name + "_total", Help: help})
	}
	r := &Reader{cfg: cfg, rt: cfg.Runtime, crew: newCrew(cfg.Runtime, cfg.Workers, cfg.ScanBytes), labels: labelindex.NewCache(cmp.Or(cfg.IndexBytes, DefaultIndexBytes)), metrics: metrics{
		pages:      counter("pages", "Pages of rows that this node scanned."),
		rolled:     counter("rolled_pages", "Pages that one replica covered alone, and so evaluated itself."),
		remainders: counter("remainders", "Reads of what the first replica did not cover."),
		hedges:     counter("hedges", "Reads sent to another replica because one was slow."),
		refused:    counter("refused", "Selections refused for lack of coverage."),
		partial:    counter("partial", "Selections answered in part."),
	}}
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_query_index_bytes", Help: "Memory taken by label indexes."},
		func() float64 { return float64(r.labels.Bytes()) })
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_query_scan_bytes", Help: "Memory reserved by running scans."},
		func() float64 { return float64(r.crew.room.held.Load()) })
	askMethod.Handle(cfg.Endpoint, r.serveAsk)
	readMethod.Handle(cfg.Endpoint, r.serveRead)
	pingMethod.Handle(cfg.Endpoint, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	return r
}
