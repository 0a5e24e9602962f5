package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
)

const (
	// maxInFlight bounds the requests of one kind. One that would pass it counts as not served.
	maxInFlight = 4096
	// writeAttempts is how often a write is sent before it is left with an unknown outcome.
	writeAttempts = 2
	statusEvery   = time.Second
	retryEvery    = 20 * time.Millisecond
	sweepWidth    = 4
	// A panel is refreshed once for so many other queries.
	queriesPerPanel = 10
)

// Load is the steady load of a run.
type Load struct {
	Seed     uint64
	Duration time.Duration
	// Rows and Queries are rates, in a second.
	Rows, Queries float64
	// Backfill is the share of writes that fill closed days, one after another. Retention must be over 64 days.
	Backfill float64
	// Overload is how many clients flood the cluster with costly queries. With any, it may shed requests.
	Overload int
	// Rest is how long, now and then, a local run goes on with no fault that excuses a rule's slot. It is not part of Duration.
	// Without it, the run does so only briefly, after its last fault.
	Rest  time.Duration
	rests bool
	// Record is the path of the file to write.
	Record   string
	Progress io.Writer
}

// session is one run's clients.
type session struct {
	*client
	load     Load
	workload *workload
	// editor is set if the run deletes series.
	editor *editor
}

// record runs do with a new session, and completes the record's file.
func record(target Target, load Load, faults bool, do func(*session) error) error {
	run := Run{ID: rand.Text()[:8], Seed: load.Seed, Began: time.Now(), Faults: faults, Rests: load.rests, Overloaded: load.Overload > 0}
	recorder, err := newRecorder(load.Record, run)
	if err != nil {
		return err
	}
	s := &session{client: newClient(target, run.ID, recorder), load: load, workload: newWorkload(load, slices.Sorted(maps.Keys(target.Tenants)), run.Began)}
	defer s.http.CloseIdleConnections()
	return errors.Join(do(s), recorder.close())
}

// Observe records a running cluster under load, while something else inflicts
// faults. It then waits for the cluster to converge, and reads everything back.
// What the cluster got wrong is in the record, not in the error.
func Observe(ctx context.Context, target Target, load Load) error {
	return record(target, load, false, func(s *session) error {
		s.log("sending load for %v", load.Duration)
		stop := s.start(ctx)
		sleep(ctx, load.Duration)
		stop()
		s.log("waiting for the cluster to converge")
		_ = s.converge(ctx) // recorded; the rows are worth reading all the same
		s.audit(ctx, "at the end")
		return ctx.Err()
	})
}

func (s *session) log(format string, args ...any) {
	fmt.Fprintf(s.load.Progress, "%7.1fs  %s\n", s.record.now().Seconds(), fmt.Sprintf(format, args...))
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// start begins the load. stop ends it, and returns once every request has ended.
func (s *session) start(ctx context.Context) (stop func()) {
	sending, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() {
		s.pace(sending, s.load.Rows/writeRows, Event{Write: &Write{}}, func() {
			w := s.workload.write(time.Now())
			for attempt := range writeAttempts {
				if s.write(ctx, w, attempt == 0) {
					s.workload.noteSaved(w)
					return
				}
			}
		})
	})
	loops.Go(func() {
		s.pace(sending, s.load.Queries, Event{Read: &Read{}}, func() {
			if q, ok := s.workload.query(); ok {
				_ = s.read(ctx, q, true) // recorded
			}
		})
	})
	loops.Go(func() {
		s.pace(sending, s.load.Queries/queriesPerPanel, Event{Read: &Read{}}, func() {
			if q, ok := s.workload.panel(time.Now()); ok {
				_ = s.read(ctx, q, true) // recorded
			}
		})
	})
	loops.Go(func() {
		for ; sending.Err() == nil; sleep(sending, statusEvery) {
			_ = s.status(sending) // recorded
		}
	})
	for range s.load.Overload {
		loops.Go(func() { s.flood(ctx, sending) })
	}
	return func() { cancel(); loops.Wait() }
}

// pace calls send at a steady rate however slow the replies are, so that a hang
// lowers the share served as much as a refusal does. It records unsent for each call that it skips.
func (s *session) pace(ctx context.Context, perSecond float64, unsent Event, send func()) {
	var calls errgroup.Group
	calls.SetLimit(maxInFlight)
	unsent.Load, unsent.Error = true, "too many requests are in flight"
	for due := time.Now(); ctx.Err() == nil; sleep(ctx, time.Until(due)) {
		due = due.Add(time.Duration(float64(time.Second) / perSecond))
		if !calls.TryGo(func() error { send(); return nil }) {
			unsent.Start = s.record.now()
			s.record.add(unsent)
		}
	}
	_ = calls.Wait() // none fails
}

// converge waits for as long as P5 allows.
func (s *session) converge(ctx context.Context) error {
	return s.record.step(convergeStep, Converges, func() error {
		return harness.Await(ctx, "the cluster to converge", retryEvery, s.status)
	})
}

// audit exports every row, and has the cluster compare its replicas. Writes must have stopped.
func (s *session) audit(ctx context.Context, when string) {
	s.log("reading every row %s", when)
	_ = s.record.step(sweepStep+" "+when, NeverLost, func() error { return s.sweep(ctx) })
	if s.editor != nil {
		_ = s.record.step("export what deletions have left "+when, NeverLost, func() error {
			return s.persist(ctx, func(ctx context.Context) error { return s.editor.look(ctx, ExportAll) })
		})
	}
	_ = s.record.step("compare the replicas "+when, Converges, func() error { return s.verify(ctx) })
}

func (s *session) sweep(ctx context.Context) error {
	exports, ctx := errgroup.WithContext(ctx)
	exports.SetLimit(sweepWidth)
	for _, q := range s.workload.everything(time.Now()) {
		exports.Go(func() error {
			return s.persist(ctx, func(ctx context.Context) error { return s.read(ctx, q, false) })
		})
	}
	return exports.Wait()
}

// persist repeats a request for a minute, which outlasts a move or a node that is gone for good.
func (s *session) persist(ctx context.Context, try func(context.Context) error) error {
	err := try(ctx)
	for since := time.Now(); err != nil && ctx.Err() == nil && time.Since(since) < time.Minute; err = try(ctx) {
		sleep(ctx, statusEvery)
	}
	return err
}

// verify fails at once for a replica whose index claims rows that it lacks. Any other problem may pass.
func (s *session) verify(ctx context.Context) error {
	var mismatch error
	err := s.persist(ctx, func(ctx context.Context) error {
		result, err := adminapi.NewClient(s.order(false)[0], s.AdminToken, s.TLS).Verify(ctx, nil)
		if err != nil || result.OK {
			return err
		}
		err = fmt.Errorf("%.*s", errorBytes, fmt.Sprintf("%+v", result.Problems))
		if slices.ContainsFunc(result.Problems, func(p verify.Problem) bool { return p.Kind == verify.Mismatch }) {
			mismatch, err = err, nil
		}
		return err
	})
	return errors.Join(mismatch, err)
}
