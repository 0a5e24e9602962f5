package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	soakPoll = 200 * time.Millisecond

	soakTenants, soakRequestRows = 20, 500
	// A visiting tenant writes for visitDays, and then the next one comes. Each is the largest while it stays.
	visitDays = 3
	// Pods are replaced this often.
	livesPerDay = 3
	// These shares of requests come late or again, by up to a quarter of the retention.
	soakLate, soakRepeated = 0.02, 0.005
	soakSenders            = 24
	// soakServed is the least share of requests to be served at once, though faults overlap and no node is avoided.
	soakServed = 0.9
)

// soakLoad is the soak's tenants, and the date that follows from their writes. The cluster's days pass only
// as fast as it saves their rows, so a slow machine makes a longer soak and not a failed one.
type soakLoad struct {
	Soak
	env      Env
	dateFile string
	client   *loadgen.Client
	stays    []*stay
	// step is the one that the date has reached, and checked counts the rows that exports have read.
	step, checked atomic.Int64
}

// stay is some tenants' time in the cluster, from the soak's step first to end-1.
type stay struct {
	*loadgen.Driver
	first, end int
	queries    float64
}

func newSoakLoad(s Soak, env Env, dateFile string) *soakLoad {
	return &soakLoad{Soak: s, env: env, dateFile: dateFile}
}

func (l *soakLoad) connect(urls []string) {
	l.client = loadgen.NewClient(nil, urls...)
	l.addStay(loadgen.Config{Series: l.Series, Tenants: soakTenants}, 0, l.Days, l.Queries)
	for day := 0; day < l.Days; day += visitDays {
		visitor := loadgen.Config{Series: l.Series / 2, Lone: fmt.Sprint("visitor-", day)}
		l.addStay(visitor, day, min(day+visitDays, l.Days), l.Queries/float64(l.Retention))
	}
}

func (l *soakLoad) addStay(cfg loadgen.Config, firstDay, endDay int, queries float64) {
	s := &stay{first: firstDay * l.DaySteps, end: endDay * l.DaySteps, queries: queries}
	cfg.Seed, cfg.RequestRows = l.env.Seed+uint64(len(l.stays)), soakRequestRows
	cfg.Start, cfg.Interval, cfg.Steps = l.dateAt(s.first), l.interval(), s.end-s.first
	cfg.Lifetime = max(l.DaySteps/livesPerDay, 1)
	s.Driver = loadgen.NewDriver(loadgen.New(cfg), l.client)
	s.LongSteps, s.Timeout = l.Retention*l.DaySteps, soakTimeout
	l.stays = append(l.stays, s)
}

func (l *soakLoad) interval() time.Duration { return oneDay / time.Duration(l.DaySteps) }

func (l *soakLoad) dateAt(step int) time.Time {
	return calendar.RehearsalStart.Add(time.Duration(step) * l.interval())
}

// day returns the days that have passed.
func (l *soakLoad) day() float64 { return float64(l.step.Load()) / float64(l.DaySteps) }

// kept returns the first step of the first day that has not expired.
func (l *soakLoad) kept() int { return (int(l.day()) - l.Retention) * l.DaySteps }

func (l *soakLoad) horizon() extent.Day { return extent.DayOf(l.dateAt(l.kept()).UnixMilli()) }

// publish tells the ledgers what may have expired, and only then tells control the date.
func (l *soakLoad) publish() error {
	for _, s := range l.stays {
		s.Ledger.Expire(l.kept() - s.first)
	}
	return disk.ReplaceFile(l.dateFile, []byte(l.dateAt(int(l.step.Load())).Format(time.RFC3339)), 0o600)
}

// run returns when every row is saved.
func (l *soakLoad) run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return l.passDays(ctx) })
	tasks.Go(func() error { return l.verifyDays(ctx) })
	for _, s := range l.stays {
		tasks.Go(func() error { return l.write(ctx, s) })
		tasks.Go(func() error { return l.ask(ctx, s) })
	}
	return tasks.Wait()
}

// passDays keeps the date at the step that the slowest writer has reached.
func (l *soakLoad) passDays(ctx context.Context) error {
	for last := l.Days * l.DaySteps; int(l.step.Load()) < last && loadgen.Sleep(ctx, soakPoll); {
		step := last
		for _, s := range l.stays {
			if reached := s.first + s.Ledger.End(); reached < s.end {
				step = min(step, reached)
			}
		}
		l.step.Store(int64(step))
		if err := l.publish(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// await waits until the date has reached a step, or the last one, and reports whether ctx is still live.
func (l *soakLoad) await(ctx context.Context, step int) bool {
	for int(l.step.Load()) < min(step, l.Days*l.DaySteps) {
		if !loadgen.Sleep(ctx, soakPoll) {
			return false
		}
	}
	return true
}

func (l *soakLoad) write(ctx context.Context, s *stay) error {
	// A visitor begins half a day early, or the date would stand still at each change of visitors.
	if !l.await(ctx, s.first-l.DaySteps/2) {
		return nil
	}
	rowsPerDay := float64(s.Workload.Config().Series*l.DaySteps) * (1 + soakRepeated)
	return s.Send(ctx, loadgen.Plan{
		To: s.end - s.first, Rate: rowsPerDay / l.Day.Seconds(), Senders: soakSenders,
		Disorder: loadgen.Disorder{Late: soakLate, Repeated: soakRepeated}, LateSteps: l.Retention * l.DaySteps / 4,
	})
}

// ask queries a stay's rows until the last have expired.
func (l *soakLoad) ask(ctx context.Context, s *stay) error {
	if !l.await(ctx, s.first) {
		return nil
	}
	asking, expired := context.WithCancel(ctx)
	defer expired()
	go func() {
		l.await(asking, s.end+l.Retention*l.DaySteps)
		expired()
	}()
	return s.Ask(asking, s.queries)
}

// verifyDays exports each day shortly before it expires, when it has been through all that it ever will.
func (l *soakLoad) verifyDays(ctx context.Context) error {
	for day := 0; day+l.Retention < l.Days && l.await(ctx, (day+l.Retention-1)*l.DaySteps); day++ {
		if _, err := l.verify(ctx, day*l.DaySteps, (day+1)*l.DaySteps); err != nil {
			return fmt.Errorf("reading day %d: %w", day, err)
		}
	}
	return nil
}

// verifyAll exports the days that are kept, and requires that the others have no rows.
func (l *soakLoad) verifyAll(ctx context.Context) error {
	expired, err := l.verify(ctx, 0, l.kept())
	if err == nil && expired > 0 {
		return fmt.Errorf("%d rows can be read that are before the horizon", expired)
	}
	for step := max(l.kept(), 0); step < l.Days*l.DaySteps && err == nil; step += l.DaySteps {
		_, err = l.verify(ctx, step, step+l.DaySteps)
	}
	return err
}

// verify checks every row of some steps, and returns their number. It asks again after a refusal.
func (l *soakLoad) verify(ctx context.Context, from, to int) (total int64, err error) {
	for _, s := range l.stays {
		var wrong error
		err := harness.Await(ctx, "an export", soakPoll, func(ctx context.Context) error {
			rows, err := s.VerifySteps(ctx, from-s.first, to-s.first)
			if err != nil && !loadgen.IsWrong(err) {
				return err
			}
			total, wrong = total+rows, err
			return nil
		})
		if err = errors.Join(err, wrong); err != nil {
			return 0, err
		}
	}
	l.checked.Add(total)
	return total, nil
}

func (l *soakLoad) summarize(r *Report) {
	var writes, queries []loadgen.Request
	var saved int64
	for _, s := range l.stays {
		writes, queries = slices.Concat(writes, s.Writes.All()), slices.Concat(queries, s.Queries.All())
		saved += s.Ledger.Rows()
	}
	r.add("days", l.day())
	r.add("saved_rows", float64(saved))
	r.add("exported_rows", float64(l.checked.Load()))
	r.add("queries", float64(len(queries)))
	r.atLeast("write_served_share", loadgen.Summarize(writes, nil).Served(), soakServed)
	r.atLeast("query_served_share", loadgen.Summarize(queries, nil).Served(), soakServed)
}
