// Package scan reads one page of a selection from this node's own store. It knows
// nothing of shards or of other nodes. Each page says exactly which writes it was
// read from, so that package query can judge whether an answer is whole.
package scan

import (
	"cmp"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/lru"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	defaultWorkers  = 4
	defaultPageRows = 2 << 20
	defaultKeyBytes = 64 << 20
	// defaultScanBytes is just enough for pages of defaultPageRows.
	defaultScanBytes = defaultPageRows * pagesInBudget * rowBytes
	// pagesInBudget keeps large scans, whose pages may run over, to half of Limits.ScanBytes.
	pagesInBudget = 2 * largeScans * pageOverrun
	// workerBytes of Limits.ScanBytes are needed to keep a task busy.
	workerBytes = 4 << 20
)

// Limits bound what scans may use. Zero means the default.
type Limits struct {
	// Workers is how many tasks can run at once. Scans share most of them.
	Workers int
	// PageRows is the size at which a replica ends a page. The rest comes in the next.
	PageRows int64
	// KeyBytes bounds what all scans take from the label index. Past it, they read every block.
	KeyBytes int64
	// ScanBytes bounds the blocks and pages that all scans hold. Past it, they wait.
	ScanBytes int64
	// Memory is the pool that both are taken from.
	Memory *memory.Pool
	// Shares divides all that among tenants.
	Shares *pace.Shares
}

// Scanner reads pages from a store. It is safe for concurrent use.
type Scanner struct {
	cfg       Limits
	rt        sched.Runtime
	store     *store.Store
	index     *labelindex.Index
	pool      *pool
	bookmarks *lru.Cache[bookmarkID, bookmark]
	verdicts  *lru.Cache[verdictID, bool]
	sieves    *lru.Cache[uint64, *tenant.Sieve]
	// checking is the one place for a scan that checks many unindexed series of a head.
	checking *pace.Places
	// patterns and borrowersPatterns are the memory for long regular expressions.
	patterns, borrowersPatterns *claims

	// allowances is the memory of the keys that scans take from label files.
	allowances *memory.Class
	pages      prometheus.Counter
}

// New returns a Scanner, and registers its metrics.
func New(rt sched.Runtime, st *store.Store, index *labelindex.Index, reg prometheus.Registerer, cfg Limits) *Scanner {
	cfg.ScanBytes = cmp.Or(cfg.ScanBytes, defaultScanBytes)
	cfg.Workers = min(cmp.Or(cfg.Workers, defaultWorkers), 1+int(cfg.ScanBytes/workerBytes))
	cfg.PageRows = cmp.Or(cfg.PageRows, min(defaultPageRows, cfg.ScanBytes/pagesInBudget/rowBytes))
	r := &Scanner{cfg: cfg, rt: rt, store: st, index: index, pool: newPool(rt, cfg.Shares, cfg.Workers, cfg.Memory.Class("scans", cfg.ScanBytes))}
	r.bookmarks = lru.New[bookmarkID, bookmark](cfg.ScanBytes / bookmarkShare)
	cfg.Memory.Cache("scan_bookmarks", cfg.ScanBytes/bookmarkShare, r.bookmarks.Bytes, r.bookmarks.Resize)
	r.sieves = lru.New[uint64, *tenant.Sieve](cfg.ScanBytes / sieveShare)
	cfg.Memory.Cache("scan_sieves", cfg.ScanBytes/sieveShare, r.sieves.Bytes, r.sieves.Resize)
	r.patterns = newClaims(rt, cfg.Shares, cfg.Memory.Class("patterns", cfg.ScanBytes/patternShare))
	r.borrowersPatterns = newClaims(rt, cfg.Shares, cfg.Memory.Class("patterns", cfg.ScanBytes/patternShare))
	r.allowances = cfg.Memory.Class("scan_keys", cmp.Or(cfg.KeyBytes, defaultKeyBytes))
	r.checking, r.verdicts = cfg.Shares.NewSingle(), lru.New[verdictID, bool](mostVerdicts)
	r.pages = promauto.With(reg).NewCounter(prometheus.CounterOpts{Name: "stemma_query_pages_total", Help: "Pages of rows that this node scanned."})
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_query_index_bytes", Help: "Memory taken by label indexes."},
		func() float64 { return float64(index.Bytes()) })
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_query_scan_bytes", Help: "Memory reserved by running scans."},
		func() float64 { return float64(r.pool.budget.Held()) })
	return r
}

// ErrMalformed reports a request or a page that no node would send.
var ErrMalformed = errors.New("malformed query message")

// Request asks for the selected rows of the writes in Want, lowest keys first.
type Request struct {
	Selection Selection    `cbor:"1,keyasint"`
	Want      extent.ByDay `cbor:"2,keyasint"`
	// Optional says that another replica can be read, so this one may decline if it is busy or its index is cold.
	Optional bool `cbor:"3,keyasint,omitempty"`
	// Open is the first day that is not closed. Writes of earlier days are not waited for.
	Open extent.Day `cbor:"5,keyasint"`
	// Long says that the asker has room for a long series. Without it, one fails the read with ErrLong.
	Long bool `cbor:"6,keyasint,omitempty"`
	// Small says that the asker has no room for a large page. One fails the read with ErrLarge.
	Small bool `cbor:"7,keyasint,omitempty"`
	// Borrowed, if set, is a page of rows from other nodes, to be evaluated with this node's own.
	Borrowed *Page `cbor:"-"`
}
