// Package loadgen makes seeded metrics traffic, sends it to any remote-write
// store, and checks what the store returns.
//
// A Workload is a pure function: the seed, a series number and a step number
// decide a row's labels, time and value. Nothing about a row is remembered
// except whether its request was sent and acknowledged, so a Ledger of billions
// of rows takes kilobytes, and several machines can share one workload without
// talking to each other.
package loadgen

import (
	"cmp"
	"fmt"
	"sort"
	"time"
)

// Defaults for the zero fields of a Config.
const (
	DefaultSeries      = 300_000
	DefaultInterval    = 15 * time.Second
	DefaultRequestRows = 2000
)

// Config describes a workload. With only Start set it is the reference
// workload: one tenant, 300,000 series of ten labels, and 15-second steps.
type Config struct {
	Seed   uint64
	Series int // active at any one time
	// Tenants share the series unevenly: the first has a third of them, and the
	// sizes of the others follow Zipf's law. A lone tenant is named "default".
	Tenants     int
	Lone        string        // another name for a lone tenant
	Even        bool          // all tenants are the same size instead
	Start       time.Time     // when step 0 begins
	Interval    time.Duration // between two steps
	Steps       int           // after which another workload's time begins; zero means never
	RequestRows int           // the most series in one request
	// Lifetime is the number of steps after which a pod is replaced by one with
	// another name, and so with new series. Zero means no churn.
	Lifetime int
	// Noise makes every value a full-precision random float, which barely compresses.
	Noise bool
	// Padding gives each series one more label, of so many random characters. That fills a disk for little CPU.
	Padding int
}

// Group is the run of one tenant's series, First to End-1, that travels in one request.
type Group struct {
	Tenant     string
	First, End int

	tenantFirst, tenantEnd int // all the tenant's series
}

// Workload maps series and step numbers to rows. It is immutable.
type Workload struct {
	cfg    Config
	groups []Group // tile the series in order
}

// New returns the workload that cfg describes.
func New(cfg Config) *Workload {
	cfg.Series = cmp.Or(cfg.Series, DefaultSeries)
	cfg.Tenants = min(max(cfg.Tenants, 1), cfg.Series)
	cfg.Interval = cmp.Or(cfg.Interval, DefaultInterval)
	cfg.RequestRows = cmp.Or(cfg.RequestRows, DefaultRequestRows)

	w := &Workload{cfg: cfg}
	first := 0
	for i, size := range tenantSizes(cfg.Series, cfg.Tenants, cfg.Even) {
		tenant := cmp.Or(cfg.Lone, "default")
		if cfg.Tenants > 1 {
			tenant = fmt.Sprintf("tenant-%d", i)
		}
		for begin, end := first, first+size; first < end; {
			next := min(first+cfg.RequestRows, end)
			w.groups = append(w.groups, Group{Tenant: tenant, First: first, End: next, tenantFirst: begin, tenantEnd: end})
			first = next
		}
	}
	return w
}

// tenantSizes gives each tenant at least one series. The first takes what the others leave.
func tenantSizes(series, tenants int, even bool) []int {
	const zipfOffset = 4 // keeps the second tenant well below the first
	var total float64
	for rank := 1; rank < tenants; rank++ {
		total += 1 / float64(rank+zipfOffset)
	}
	shared := float64(series-tenants) * 2 / 3
	sizes := make([]int, tenants)
	sizes[0] = series
	for rank := 1; rank < tenants; rank++ {
		sizes[rank] = 1 + int(shared/total/float64(rank+zipfOffset))
		if even {
			sizes[rank] = series / tenants
		}
		sizes[0] -= sizes[rank]
	}
	return sizes
}

// Config returns the configuration with its defaults filled in.
func (w *Workload) Config() Config { return w.cfg }

// Groups returns the groups in series order. The caller must not change them.
func (w *Workload) Groups() []Group { return w.groups }

// GroupOf returns the index of the group that holds a series.
func (w *Workload) GroupOf(series int) int {
	return sort.Search(len(w.groups), func(i int) bool { return w.groups[i].End > series })
}

// Tenant returns the tenant that owns a series.
func (w *Workload) Tenant(series int) string { return w.groups[w.GroupOf(series)].Tenant }

// FirstOfTenant returns the first series of a tenant, counting from the largest.
func (w *Workload) FirstOfTenant(rank int) (first int) {
	for range rank {
		first = w.groups[w.GroupOf(first)].tenantEnd
	}
	return first
}

// StepStart returns the first millisecond of a step.
func (w *Workload) StepStart(step int) int64 {
	return w.cfg.Start.UnixMilli() + int64(step)*w.cfg.Interval.Milliseconds()
}

// Time returns a row's timestamp in milliseconds. As under Prometheus, each pod
// is scraped at its own fixed offset into the step.
func (w *Workload) Time(series, step int) int64 {
	offset := w.hash(saltOffset, series/PodSeries, 0) % uint64(w.cfg.Interval.Milliseconds())
	return w.StepStart(step) + int64(offset)
}

// life is one incarnation of a pod. It has the steps from first to end-1; first
// is negative for a pod that was already running at step 0.
type life struct{ generation, first, end int }

// lifeAt returns the incarnation of a pod that has a step.
func (w *Workload) lifeAt(pod, step int) life {
	const forever = 1 << 30
	n := w.cfg.Lifetime
	if n == 0 {
		const maxAgeSteps = 20_000
		return life{first: -int(w.hash(saltAge, pod, 0) % maxAgeSteps), end: forever}
	}
	age := int(w.hash(saltAge, pod, 0) % uint64(n))
	generation := (step + age) / n
	return life{generation: generation, first: generation*n - age, end: (generation+1)*n - age}
}

// A salt keeps the random choices made for one series or pod independent.
type salt uint64

const (
	saltOffset salt = iota + 1
	saltAge
	saltShape
	saltValue
	saltName
	saltNode
	saltDisorder
	saltQuery
	saltPadding
)

func (w *Workload) hash(s salt, a, b int) uint64 {
	return mix(mix(w.cfg.Seed<<8^uint64(s), uint64(a)), uint64(b))
}

// mix hashes n under a key, with the finaliser of SplitMix64.
func mix(key, n uint64) uint64 {
	x := key*0xd6e8feb86659fd93 + (n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unit maps a hash to [0, 1).
func unit(h uint64) float64 { return float64(h>>11) / (1 << 53) }
