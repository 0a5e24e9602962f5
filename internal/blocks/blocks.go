// Package blocks imports the blocks of Prometheus, Thanos and Mimir, as an ordinary client of a cluster.
//
// find.go lists them, read.go turns one into requests, and cluster.go sends those and counts the rows afterwards.
package blocks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// requestsAtOnce is how many writes of one block are under way.
	requestsAtOnce = 3
	progressEvery  = 2 * time.Second
)

// Import says what to import, and where to.
type Import struct {
	Source Source
	Node   *admin.Client
	// Tenant takes the blocks that lie in no tenant's directory. Among such directories it chooses one.
	Tenant string
	// From and To are the first and last times to import, in Unix milliseconds.
	From, To int64
	// Labels are set on every series.
	Labels []labels.Label
	// Record is the path of the file that says which blocks are done.
	Record string
	// Concurrency is how many blocks are read at once.
	Concurrency int
	// Patience is how long a request may go on failing.
	Patience time.Duration
	DryRun   bool
	// Progress is called every few seconds.
	Progress func(line string)
}

type run struct {
	Import
	mu     sync.Mutex
	began  time.Time
	report Report
}

// span is one tenant's blocks that have the same range of time, as Mimir's shards and replicas do. They are counted together.
type span struct {
	retention
	blocks []*block
	// from and to are the first and last times that are imported.
	from, to int64
}

func (s *span) names() string {
	names := make([]string, len(s.blocks))
	for i, b := range s.blocks {
		names[i] = b.name()
	}
	return strings.Join(names, " ")
}

func (b *block) name() string { return cmp.Or(b.dir, ".") }

// Run imports what it can. A block that fails is in the report. An error means that the import broke off.
func (im Import) Run(ctx context.Context) (Report, error) {
	r := &run{Import: im, report: Report{DryRun: im.DryRun, Tenants: map[string]int{}, Passed: map[Reason]int{}, Failures: []Failure{}}}
	ctx, cancel := context.WithCancel(ctx)
	var shown sync.WaitGroup
	shown.Go(func() { r.showProgress(ctx) })
	err := r.importAll(ctx)
	cancel()
	shown.Wait()
	slices.SortStableFunc(r.report.Failures, func(a, b Failure) int { return strings.Compare(a.Blocks, b.Blocks) })
	return r.report, err
}

func (r *run) note(change func(*Report)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.began.IsZero() {
		r.report.Seconds = time.Since(r.began).Seconds()
	}
	change(&r.report)
}

func (r *run) fail(blocks string, err error) {
	r.note(func(report *Report) { report.Failures = append(report.Failures, Failure{blocks, err.Error()}) })
}

func (r *run) showProgress(ctx context.Context) {
	for sched.Sleep(ctx, sched.Real, progressEvery) {
		var line string
		r.note(func(report *Report) { line, report.Retrying = report.Progress(), "" })
		r.Progress(line)
	}
}

func (r *run) importAll(ctx context.Context) error {
	found, err := r.find(ctx)
	if err != nil {
		return err
	}
	spans, err := r.plan(ctx, found)
	if err != nil {
		return err
	}
	record, err := readRecord(r.Record)
	if err != nil {
		return err
	}
	spans = slices.DeleteFunc(spans, func(s *span) bool {
		done := record.done[r.keyOf(s)]
		r.note(func(report *Report) { report.expect(s, done) })
		return done
	})
	if r.DryRun {
		return nil
	}
	file, err := record.open()
	if err != nil {
		return err
	}
	defer file.Close()
	r.note(func(*Report) { r.began = time.Now() })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Concurrency)
	for _, s := range spans {
		group.Go(func() error {
			whole, err := r.importSpan(ctx, s)
			if !whole {
				return err
			}
			r.note(func(report *Report) { report.Imported += len(s.blocks) })
			_, err = fmt.Fprintln(file, r.keyOf(s), s.Tenant, s.names())
			return err
		})
	}
	return group.Wait()
}

// expect counts a span among those to come, unless it is done.
func (r *Report) expect(s *span, done bool) {
	if done {
		r.Passed[Earlier] += len(s.blocks)
		return
	}
	for _, b := range s.blocks {
		r.Planned++
		r.Tenants[s.Tenant]++
		r.PlannedRows += int64(float64(b.meta.Stats.NumSamples) * float64(s.to+1-s.from) / float64(b.meta.MaxTime-b.meta.MinTime))
		if max(b.meta.MinTime, s.from-1) < s.Oldest {
			r.Trimmed++
		}
	}
}

// plan asks the cluster how far back each tenant takes rows, and returns the spans within that, the newest first.
func (r *run) plan(ctx context.Context, found []*block) (spans []*span, _ error) {
	byTenant := map[string][]*block{}
	for _, b := range found {
		if b.passed == "" && b.err == nil {
			byTenant[b.tenant] = append(byTenant[b.tenant], b)
		}
	}
	names := slices.Sorted(maps.Keys(byTenant))
	ofTenants := make([][]*span, len(names))
	err := inParallel(len(names), func(i int) error {
		kept, err := r.retention(ctx, names[i])
		ofTenants[i] = r.spansOf(kept, byTenant[names[i]])
		return err
	})
	for _, b := range found {
		if b.err != nil {
			r.fail(b.name(), b.err)
		} else if b.passed != "" {
			r.note(func(report *Report) { report.Passed[b.passed]++ })
		}
	}
	spans = slices.Concat(ofTenants...)
	slices.SortStableFunc(spans, func(a, b *span) int { return cmp.Compare(b.to, a.to) })
	return spans, err
}

func (r *run) spansOf(kept retention, blocks []*block) (spans []*span) {
	byRange := map[[2]int64]*span{}
	for _, b := range blocks {
		times := [2]int64{b.meta.MinTime, b.meta.MaxTime}
		switch from, to := max(times[0], r.From), min(times[1]-1, r.To); {
		case from > to:
			b.passed = OutOfRange
		case to < kept.Oldest:
			b.passed = TooOld
		case byRange[times] == nil:
			byRange[times] = &span{kept, []*block{b}, max(from, kept.Oldest), to}
			spans = append(spans, byRange[times])
		default:
			byRange[times].blocks = append(byRange[times].blocks, b)
		}
	}
	return spans
}

// importSpan sends a span's blocks, and counts their rows in the cluster. It returns only the errors that end the import.
func (r *run) importSpan(ctx context.Context, s *span) (whole bool, fatal error) {
	whole = true
	judge := func(blocks string, err error) {
		if fatal = context.Cause(ctx); fatal == nil && (errors.Is(err, errOutage) || statusOf(err) == http.StatusUnauthorized) {
			fatal = err
		}
		if fatal == nil && err != nil {
			r.fail(blocks, err)
		}
		whole = whole && err == nil && fatal == nil
	}
	// A long import sees the horizon move.
	kept, err := r.retention(ctx, s.Tenant)
	if judge(s.names(), err); !whole {
		return false, fatal
	}
	from, counts := max(s.from, kept.Oldest), tally{}
	for _, b := range s.blocks {
		if judge(b.name(), r.send(ctx, s.Tenant, &reader{block: b, from: from, to: s.to, extra: r.Labels, counts: counts})); fatal != nil {
			break
		}
	}
	if !whole || len(counts) == 0 {
		return whole, fatal
	}
	short, err := r.lacking(ctx, s.Tenant, from, s.to, counts)
	if err == nil && short > 0 {
		err = fmt.Errorf("read back, the cluster lacks %d of the rows, as when they have just expired or the tenant was deleted", short)
	}
	judge(s.names(), err)
	return whole, fatal
}

// send saves one block's rows. It goes on past those that the cluster rejects, and then fails with the first reason.
func (r *run) send(ctx context.Context, tenant string, from *reader) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	var rejection error
	var once sync.Once
	from.emit = func(req *writev2.Request, rows int64) error {
		group.Go(func() error {
			switch err := r.write(ctx, tenant, req); {
			case err == nil:
				r.note(func(report *Report) { report.Saved += rows })
			case statusOf(err) == http.StatusBadRequest:
				once.Do(func() { rejection = fmt.Errorf("some of its rows were rejected; the first such reply was %w", err) })
			default:
				return err
			}
			return nil
		})
		return ctx.Err()
	}
	err := onDisk(ctx, r.Source, from.dir, func(dir string) error { return from.read(ctx, dir) })
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(err, rejection)
}
