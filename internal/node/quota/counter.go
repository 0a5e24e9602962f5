package quota

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A reading justifies refusals for freshFor, or for freshRatio times as long as it took. It is renewed after half of that.
	freshFor, freshRatio = 10 * time.Second, 40
	// readTimeout bounds a reading. One that failed is tried again after retryAfter, or later if it was slow.
	readTimeout, retryAfter = 2 * time.Minute, 200 * time.Millisecond
	readingsAtOnce          = 4
	// idleAfter is the silence after which another node may have been counting the tenant.
	idleAfter = 2 * time.Minute
)

var errNoMemory = errors.New("the node has too little memory to count so many series")

// ReadFunc hands over every series of a tenant that has a saved row in the last ActiveFor, or fails.
type ReadFunc func(ctx context.Context, tenant string, each func(*rows.Series) error) error

// Counter keeps the counts of the tenants that it is asked about. It is safe for concurrent use.
//
// Its sets of series are only a cache of the store. It reads a tenant's before it first admits a new series,
// and again before it refuses one, so neither a restart nor a change of counter can cost an established series its place.
type Counter struct {
	life     context.Context //nolint:containedctx // readings outlive the requests that start them
	rt       sched.Runtime
	read     ReadFunc
	reading  *sched.Semaphore
	maxBytes int64
	bytes    atomic.Int64

	mu       sync.Mutex
	accounts map[string]*account
}

// account is one tenant's counts. Its times are uptimes.
type account struct {
	rate Bucket
	// used is guarded by Counter.mu.
	used time.Duration

	mu sync.Mutex
	seriesSet
	// life is the highest Request.Life so far, which the set is of.
	life int64
	// deleted is the highest Request.Deleted so far, which the histories begin after.
	deleted int64
	// charged is its part of Counter.bytes.
	charged int64
	// asked is when the counter was last asked about series, and full when it last had no room for one.
	asked, full time.Duration
	wasFull     bool
	// current says that no series is known to have been admitted elsewhere since the last whole reading began, at readAt.
	current      bool
	readAt, took time.Duration
	// added counts the series admitted since then.
	added int
	// While running, a reading that began at began is under way. It is outdated if it will not make the account current.
	running, outdated bool
	began, retryAt    time.Duration
	// failingSince is when the present run of failed readings began, if retryAt is set.
	failingSince time.Duration
	readings     uint16
	// top is nil if it may have changed.
	top []MetricCount
}

// NewCounter returns a Counter that works until life ends. A tenant may use as much of memoryBytes as it leaves free.
func NewCounter(life context.Context, rt sched.Runtime, read ReadFunc, memoryBytes int64) *Counter {
	return &Counter{
		life: life, rt: rt, read: read, reading: sched.NewSemaphore(rt, readingsAtOnce), maxBytes: memoryBytes, accounts: map[string]*account{},
	}
}

func (c *Counter) account(tenant string) *account {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.accounts[tenant]
	if a == nil {
		a = new(account)
		c.accounts[strings.Clone(tenant)] = a
	}
	a.used = c.rt.Uptime()
	return a
}

// Judge answers a request without waiting.
func (c *Counter) Judge(_ context.Context, req *Request) (*Verdict, error) {
	a, v := c.account(req.Tenant), new(Verdict)
	if req.Rows < 0 {
		a.rate.Return(-req.Rows)
	} else if now := c.rt.Now(); req.RowsPerSecond != 0 && !req.Repeated {
		if wait := a.rate.Take(now, req.RowsPerSecond, req.BurstRows, req.Rows); wait > 0 {
			return &Verdict{OverRate: true, Wait: wait}, nil
		}
		v.Wait = a.rate.Take(now, req.RowsPerSecond, req.BurstRows, 0)
	}
	if req.ActiveSeries != 0 && c.judgeSeries(a, req, v) {
		tenant := req.Tenant
		c.rt.Go(func() { c.recount(a, tenant) })
	}
	if len(req.Origins) > 0 && !v.Pending {
		a.mu.Lock()
		defer a.mu.Unlock()
		c.claimByClock(a, req.Origins, v)
	} else if len(req.Claims) > 0 && !v.Pending {
		c.judgeClaims(a, req, v)
	}
	return v, nil
}

// judgeSeries fills in a verdict, and reports whether the caller must start a reading.
func (c *Counter) judgeSeries(a *account, req *Request, v *Verdict) (read bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := c.rt.Uptime()
	if req.Life > a.life {
		a.life, a.seriesSet, a.top = req.Life, seriesSet{}, nil
		a.missed(now)
	}
	if now-a.asked > idleAfter {
		a.missed(now)
	} else if req.Bypassed > 0 {
		a.missed(now - req.Bypassed)
	}
	a.asked = now
	unknown := a.touch(req, tickAt(now))
	if len(unknown) == 0 && !req.Describe {
		return false
	}

	lifetime := max(freshFor, freshRatio*a.took)
	full := a.lacksRoom(req, unknown)
	if req.Describe && !req.Insists && a.current && a.retryAt == 0 && a.took < patience/2 && a.lacksNames() && (a.running || !req.Repeated) {
		v.Pending = true // only a reading finds them
		return a.beginReading(now)
	}
	if full {
		// The first refusal gets a reading of its own, unless that would outlast the writes' patience, and so let a flood in.
		if (!a.wasFull || now-a.full > lifetime) && a.took < patience/2 {
			a.missed(now)
		}
		a.wasFull, a.full = true, now
	}
	if !a.current || now-a.readAt > lifetime && (full || req.Describe) {
		if now > a.retryAt+freshFor && !a.running {
			a.retryAt = 0
		}
		// Writes wait out a brief failure, as while a node starts, and not a lasting one.
		v.Uncounted = req.Insists || a.retryAt != 0 && (now-a.failingSince > patience || a.retryAt-now > patience)
		if v.Pending = !v.Uncounted; v.Uncounted { // the reading may have passed them already
			c.admit(a, new(req.unlimited()), unknown, v)
		}
		return a.beginReading(now)
	}

	c.admit(a, req, unknown, v)
	if len(v.Refused) > 0 || req.Describe {
		if a.top == nil {
			a.top = a.largest()
		}
		v.Active, v.Top = len(a.byHash), a.top
	}
	// Growth is checked too, since nodes that cannot reach this counter may be using another.
	age, grown := now-a.readAt, a.added > int(req.ActiveSeries)/50
	nearlyFull := full || len(a.byHash) > int(req.ActiveSeries)/10*9
	return (nearlyFull && age > lifetime/2 || grown && age > 4*a.took) && a.beginReading(now)
}

// admit adds some of a request's series to the set, up to its limits, and refuses the rest.
func (c *Counter) admit(a *account, req *Request, unknown []int, v *Verdict) {
	now := c.rt.Uptime()
	for _, i := range unknown {
		hash, metric := req.series(i)
		switch _, repeated := a.byHash[hash]; {
		case repeated:
		case len(a.byHash) >= int(req.ActiveSeries):
			v.Refused = append(v.Refused, i)
		case req.SeriesPerMetric != 0 && a.seriesOf(metric) >= int(req.SeriesPerMetric):
			v.Refused, v.ByMetric = append(v.Refused, i), append(v.ByMetric, i)
		case c.hasRoom(a):
			a.add(hash, sighting{metric: metric, at: tickAt(now)})
			a.added, a.top = a.added+1, nil
		default:
			v.Uncounted = true
			a.missed(now)
		}
	}
}

// forward has another counter judge a request, and tells it what it has missed.
func (c *Counter) forward(req Request, call func(*Request) (*Verdict, error)) (*Verdict, error) {
	a := c.account(req.Tenant)
	a.mu.Lock()
	if ago := c.rt.Uptime() - a.asked; a.asked != 0 && (req.Bypassed == 0 || ago < req.Bypassed) {
		req.Bypassed = ago + 1
	}
	a.mu.Unlock()
	req.Forwarded = true
	v, err := call(&req)
	if err == nil && !v.Unreached {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.missed(c.rt.Uptime())
	}
	return v, err
}

// LimitsChanged has the tenants that were full read again. One may have had no limit for a while, and its series then went uncounted.
func (c *Counter) LimitsChanged() {
	c.mu.Lock()
	accounts := slices.Collect(maps.Values(c.accounts))
	c.mu.Unlock()
	now := c.rt.Uptime()
	for _, a := range accounts {
		a.mu.Lock()
		if a.wasFull {
			a.missed(now)
		}
		a.mu.Unlock()
	}
}

// missed notes that series may have been admitted without this counter, up to a time.
func (a *account) missed(until time.Duration) {
	a.current = a.current && a.readAt > until
	a.outdated = a.outdated || a.running && a.began <= until
}

func (a *account) beginReading(now time.Duration) bool {
	if a.running || now < a.retryAt {
		return false
	}
	a.running, a.outdated, a.began = true, false, now
	a.readings = max(1, a.readings+1)
	return true
}

// hasRoom charges for the account's set, and reports whether that may grow. The caller holds a.mu.
func (c *Counter) hasRoom(a *account) bool {
	own := a.bytes()
	all := c.bytes.Add(own - a.charged)
	a.charged = own
	return own < c.maxBytes-all
}

// recount adds the series that the store has, and drops those that only earlier readings found.
func (c *Counter) recount(a *account, tenant string) {
	ctx, cancel := c.rt.WithTimeout(c.life, readTimeout)
	defer cancel()
	err := c.reading.Acquire(ctx)
	started := c.rt.Uptime()
	if err == nil {
		err = c.read(ctx, tenant, func(s *rows.Series) error { return c.found(a, s) })
		c.reading.Release()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	now := c.rt.Uptime()
	if a.running, a.top = false, nil; a.retryAt == 0 {
		a.failingSince = a.began
	}
	switch {
	case errors.Is(err, errNoMemory):
		a.seriesSet, a.current, a.retryAt = seriesSet{}, false, now+max(freshFor, freshRatio*(now-started))
	case err != nil:
		a.retryAt = now + max(retryAfter, now-started)
	default:
		a.forget(func(seen sighting) bool { return seen.reading != 0 && seen.reading != a.readings })
		a.current, a.readAt, a.took, a.added, a.retryAt = !a.outdated, started, now-started, 0, 0
	}
	c.hasRoom(a)
}

func (c *Counter) found(a *account, s *rows.Series) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	seen, known := a.byHash[s.Key.Lo]
	switch {
	case !known && !c.hasRoom(a):
		return errNoMemory
	case !known && isOfAlerts(rows.LabelValue(s.Labels, rows.MetricName)):
		if a.ofAlerts == nil {
			a.ofAlerts = map[uint64]sighting{}
		}
		a.ofAlerts[s.Key.Lo] = sighting{at: tickAt(a.began), reading: a.readings}
		return nil
	case !known:
		seen = sighting{MetricOf(s.Key), tickAt(a.began), a.readings}
		a.add(s.Key.Lo, seen)
	case seen.reading != 0:
		a.byHash[s.Key.Lo] = sighting{seen.metric, tickAt(a.began), a.readings}
	}
	if metric := a.metrics[seen.metric]; metric.Metric == "" {
		name := rows.LabelValue(s.Labels, rows.MetricName)
		metric.Metric = strings.Clone(name[:min(len(name), maxNameBytes)])
	}
	return nil
}

// Sweep forgets the series, and the tenants, that are no longer active. It must be called every minute or so.
func (c *Counter) Sweep() {
	now := c.rt.Uptime()
	c.mu.Lock()
	accounts := maps.Clone(c.accounts)
	maps.DeleteFunc(c.accounts, func(_ string, a *account) bool { return now-a.used > ActiveFor+readTimeout })
	c.mu.Unlock()
	for _, a := range accounts {
		a.mu.Lock()
		at := tickAt(c.rt.Uptime())
		a.forget(func(seen sighting) bool { return at-seen.at > tickAt(ActiveFor) })
		a.forgetOwners(at)
		a.forgetHistories(at)
		a.top = nil
		c.hasRoom(a)
		a.mu.Unlock()
	}
}
