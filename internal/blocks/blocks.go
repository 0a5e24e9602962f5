// Package blocks imports the blocks of Prometheus, Thanos and Mimir, as an ordinary client of a cluster.
//
// find.go lists them and plan.go chooses among them. check.go shows that one is sound, send.go saves its rows, and compare.go reads them back.
package blocks

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const progressEvery = 2 * time.Second

// Import says what to import, and where to.
type Import struct {
	Source Source
	Node   *adminapi.Client
	// Tenant takes the blocks that lie in no tenant's directory. Among such directories it chooses one.
	Tenant string
	// From and To are the first and last times to import, in Unix milliseconds.
	From, To int64
	// Labels are added to every series that lacks them. One with no value is removed.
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

// Run imports what it can. A block that fails is in the report. An error means that the import broke off.
func (im Import) Run(ctx context.Context) (Report, error) {
	r := &run{Import: im, report: Report{
		DryRun: im.DryRun, Tenants: map[string]int{}, Passed: map[Reason]int{}, PassedBlocks: map[Reason][]string{}, Unread: []string{}, Failures: []Failure{},
	}}
	ctx, cancel := context.WithCancel(ctx)
	var shown sync.WaitGroup
	shown.Go(func() { r.showProgress(ctx) })
	err := r.importAll(ctx)
	cancel()
	shown.Wait()
	slices.SortStableFunc(r.report.Failures, func(a, b Failure) int { return strings.Compare(a.Blocks, b.Blocks) })
	slices.Sort(r.report.Unread)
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
	if spans, err = r.withoutImported(ctx, spans, record); err != nil {
		return err
	}
	for _, s := range spans {
		r.note(func(report *Report) { report.expect(s, 1) })
	}
	if r.DryRun {
		return nil
	}
	file, err := record.open()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := r.revoke(record, spans, file); err != nil {
		return err
	}
	r.note(func(*Report) { r.began = time.Now() })
	return inParallel(ctx, r.Concurrency, len(spans), func(ctx context.Context, i int) error { return r.importSpan(ctx, spans[i], file) })
}

// judge puts a failure of some blocks in the report, or returns it if it ends the import.
func (r *run) judge(ctx context.Context, blocks string, err error) error {
	end := fatal(ctx, err)
	if end == nil && err != nil {
		r.fail(blocks, err)
	}
	return end
}

// importSpan sends a span's blocks, reads them back, and records the span if it is whole. It returns only the errors that end the import.
func (r *run) importSpan(ctx context.Context, s *span, record io.Writer) error {
	defer s.end()
	if within, err := r.followHorizon(ctx, s); !within {
		return r.judge(ctx, s.names(), err)
	}
	if err := s.recallNear(); err != nil {
		return r.judge(ctx, s.names(), err)
	}
	stored, err := r.stored(ctx, s)
	if err != nil {
		return r.judge(ctx, s.names(), err)
	}
	sent := map[*block]contents{}
	for _, b := range s.blocks {
		if want, err := r.importBlock(ctx, s, b, stored); err == nil {
			sent[b] = want
		} else if err := r.judge(ctx, b.name(), err); err != nil {
			return err
		}
	}
	if len(sent) == 0 {
		return nil
	}
	if stored, err = r.stored(ctx, s); err != nil {
		return r.judge(ctx, s.names(), err)
	}
	var whole int
	for b, want := range sent {
		if err := r.readBack(ctx, s, b, want, stored.tally); err == nil {
			whole++
		} else if err := r.judge(ctx, b.name(), err); err != nil {
			return err
		}
	}
	if r.note(func(report *Report) { report.Imported += whole }); whole == len(s.blocks) {
		_, err = fmt.Fprintln(record, r.keyOf(s)+proofMark+proofOf(stored.tally, s.Tenure), s.Tenant, s.names())
	}
	return err
}

// followHorizon cuts a span to the retention, which moves during a long import, and reports whether any of it is left.
func (r *run) followHorizon(ctx context.Context, s *span) (within bool, _ error) {
	kept, err := r.retention(ctx, s.Tenant)
	if err != nil {
		return false, err
	}
	s.Tenure = kept.Tenure // from before any row is sent
	r.note(func(report *Report) {
		report.expect(s, -1)
		s.Oldest, s.times.Mint = max(s.Oldest, kept.Oldest), max(s.times.Mint, kept.Oldest)
		if within = s.times.Mint <= s.times.Maxt; within {
			report.expect(s, 1)
		} else {
			report.pass(TooOld, s.blocks...)
		}
	})
	return within, nil
}

// importBlock checks a block, and sends its rows.
func (r *run) importBlock(ctx context.Context, s *span, b *block, stored inventory) (want contents, _ error) {
	err := b.read(ctx, r.Source, func(from *reader) (err error) {
		if err := from.check(ctx); err != nil {
			return err
		}
		if want, err = from.survey(ctx, s.times); err != nil {
			return err
		}
		joined, err := s.admit(from, want.origins)
		if err != nil {
			return err
		}
		if err := b.dropOvertakenMarkers(want, s.previews); err != nil {
			return err
		}
		r.note(func(report *Report) { report.Joined += joined })
		return r.send(ctx, s, from, want, stored)
	})
	return want, err
}

// readBack requires that each row of a block is stored.
func (r *run) readBack(ctx context.Context, s *span, b *block, want contents, stored tally) error {
	if want.matches(stored) {
		return nil
	}
	short, err := r.lacking(ctx, s, b, want, stored)
	if err == nil && short > 0 {
		err = fmt.Errorf("read back, the cluster lacks %d of the rows, as when they have just expired or the tenant was deleted, or its limits drop or relabel them", short)
	}
	return err
}

// inParallel calls f for each number below n, so many at once, until one fails.
func inParallel(ctx context.Context, atOnce, n int, f func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return f(ctx, i) })
	}
	return group.Wait()
}
