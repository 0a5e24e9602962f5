package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	metric, entryLabel = "audit1", "entry"

	// operatorPatience is how long an operator's reply waits for the row, and tenantPatience how long a tenant's does.
	operatorPatience, tenantPatience = 2 * time.Second, 10 * time.Second
	// diskPatience is how long a call waits for one change of its file.
	diskPatience = 3 * time.Second
	// The pause between tries to save what waits grows from firstRetry to lastRetry.
	firstRetry, lastRetry = time.Second, 8 * time.Second

	// Once tenantsWaiting entries wait on a node, it refuses tenants' changes. Past maxWaiting, operators' entries are only logged.
	tenantsWaiting, maxWaiting = 1000, 10_000
	// entriesAtOnce bounds one write.
	entriesAtOnce = 100
)

// Config is what a Log needs of its node.
type Config struct {
	Runtime sched.Runtime
	Self    quorum.NodeID
	Dir     disk.Dir
	Write   func(context.Context, *rows.Batch) error
	// Control may be nil.
	Control Control
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Log takes one node's entries. It is safe for concurrent use.
type Log struct {
	cfg Config
	rt  sched.Runtime
	// tenantsDisk keeps a flood of tenants' calls from filling the disk with syncs.
	tenantsDisk *sched.Semaphore
	added       sched.Signal

	mu sync.Mutex
	// waiting has the calls that have ended and are not saved, oldest first. Only Run removes any.
	waiting []*Call
}

// Call is one that has an entry. Its caller may change the Entry until it calls End or Drop.
type Call struct {
	Entry
	log *Log
	// filed is closed once the last change of its file is over. It is nil before the first.
	filed chan struct{}
}

// NewLog returns a Log with the entries that earlier starts did not save.
func NewLog(cfg Config) *Log {
	l := &Log{cfg: cfg, rt: cfg.Runtime, tenantsDisk: sched.NewSemaphore(cfg.Runtime, 1), added: sched.NewSignal()}
	for _, e := range l.readFiles() {
		filed := make(chan struct{})
		close(filed)
		l.waiting = append(l.waiting, &Call{Entry: e, log: l, filed: filed})
	}
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_audit_unsaved_entries", Help: "Audit entries that wait on this node, because their rows could not be saved yet.",
	}, func() float64 { return float64(len(l.Unsaved())) })
	return l
}

// Open gives an entry its id, time and node.
func (l *Log) Open(e Entry) *Call {
	e.ID, e.Time, e.Node = fmt.Sprintf("%016x", l.rt.Uint64()), l.rt.Now().UTC().Truncate(time.Microsecond), l.cfg.Self
	return &Call{Entry: e, log: l}
}

// Announce keeps the entry on the node's disk before the change is made. It refuses only a tenant's call.
func (c *Call) Announce(ctx context.Context) error {
	l := c.log
	if c.Tenant != "" {
		if len(l.snapshot()) >= tenantsWaiting {
			return errors.New("nothing was changed, because the audit cannot be saved; send the change again later")
		}
		if err := l.tenantsDisk.Acquire(ctx); err != nil {
			return err
		}
		defer l.tenantsDisk.Release()
	}
	c.keep(ctx)
	return nil
}

// Drop ends a call that has changed nothing.
func (c *Call) Drop(ctx context.Context) {
	if c.filed != nil {
		c.onDisk(ctx, func() error { return c.log.removeFile(c.ID) })
	}
}

// End saves the entry, or else keeps it for later. If it fails, the change must not be confirmed.
func (c *Call) End(ctx context.Context) error {
	l, ctx, patience := c.log, context.WithoutCancel(ctx), operatorPatience
	if c.Entry = c.bounded(); c.Tenant != "" {
		patience = tenantPatience
	}
	err := l.save(ctx, patience, c)
	if err == nil {
		c.Drop(ctx)
		return nil
	}
	l.cfg.Log.Warn("an audit entry is not saved yet", "id", c.ID, "call", c.Call, "token", c.Token, "address", c.Address, "status", c.Status, "err", err)
	c.keep(ctx)
	defer l.postpone(c) // only after control has it, so that control hears when it is saved
	if c.Tenant == "" && (!l.controlHolds() || l.hold(ctx, c.Entry) == nil) {
		return nil
	}
	return fmt.Errorf("the change has been made, but its entry in the audit is not saved yet: %w", err)
}

func (c *Call) keep(ctx context.Context) {
	e := c.bounded()
	c.onDisk(ctx, func() error { return c.log.writeFile(e) })
}

// onDisk changes the call's file, after all earlier changes of it. A disk that is full or hangs must not stop an operator.
func (c *Call) onDisk(ctx context.Context, change func() error) {
	l, id, before, done := c.log, c.ID, c.filed, make(chan struct{})
	c.filed = done
	l.rt.Go(func() {
		defer close(done)
		if before != nil {
			l.rt.Wait(context.WithoutCancel(ctx), before, sched.Forever)
		}
		if err := change(); err != nil {
			l.cfg.Log.Warn("cannot change the file of an audit entry", "id", id, "err", err)
		}
	})
	l.rt.Wait(context.WithoutCancel(ctx), done, diskPatience)
}

func (l *Log) postpone(c *Call) {
	l.mu.Lock()
	fits := len(l.waiting) < maxWaiting
	if fits {
		l.waiting = append(l.waiting, c)
	}
	l.mu.Unlock()
	if l.added.Notify(); !fits {
		l.cfg.Log.Error("too many audit entries wait, so this one is saved only after a restart", "id", c.ID)
	}
}

func (l *Log) snapshot() []*Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.waiting)
}

// Unsaved returns the entries that wait on this node.
func (l *Log) Unsaved() (entries []Entry) {
	for _, c := range l.snapshot() {
		entries = append(entries, c.Entry)
	}
	return entries
}

// rowTime returns the time of the rows of an entry's day.
func rowTime(t time.Time) int64 {
	return extent.LastingRecords + min(max(t.Unix()/(24*60*60), 0), extent.LastingRecordsMillis-1)
}

func (l *Log) save(ctx context.Context, patience time.Duration, calls ...*Call) error {
	batch := rows.NewBatch(len(calls))
	for _, c := range calls {
		text, err := json.Marshal(c.Entry)
		if err != nil {
			return err
		}
		batch.Add(rows.ClusterSeries(labels.FromStrings(rows.MetricName, metric, entryLabel, string(text))), rowTime(c.Time), 0, "")
	}
	ctx, cancel := l.rt.WithTimeout(ctx, patience)
	defer cancel()
	return l.cfg.Write(ctx, batch)
}

// Run saves the entries that wait, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for pause, look := firstRetry, l.rt.Uptime(); ctx.Err() == nil; {
		if now := l.rt.Uptime(); now >= look {
			look = now + adoptEvery
			l.adopt(ctx)
		}
		calls := l.snapshot()
		switch calls = calls[:min(len(calls), entriesAtOnce)]; {
		case len(calls) == 0:
			pause = firstRetry
			l.rt.Wait(ctx, l.added, adoptEvery)
		case l.save(ctx, tenantPatience, calls...) == nil:
			l.forget(ctx, calls)
		default:
			sched.Sleep(ctx, l.rt, pause)
			pause = min(2*pause, lastRetry)
		}
	}
}

// forget removes the oldest calls that wait, which have been saved.
func (l *Log) forget(ctx context.Context, saved []*Call) {
	for _, c := range saved {
		c.Drop(ctx)
	}
	l.release(ctx, saved)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.Delete(l.waiting, 0, len(saved))
}
