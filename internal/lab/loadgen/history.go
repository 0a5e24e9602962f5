package loadgen

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	day = 24 * time.Hour
	// historyRequestRows is the most series in one request of a history. With
	// padding there are fewer, so that their labels, of labelBytes without, take no more.
	historyRequestRows, labelBytes = 500, 300
	// podDays is how long a pod of a history lives.
	podDays = 10
)

// HistoryConfig describes the rows that a cluster has gathered.
type HistoryConfig struct {
	Seed            uint64
	Series, Tenants int
	Even, Noise     bool
	Padding         int
	// Days counts the day of Until too. That one has as many rows as the others, closer together.
	Days     int
	DaySteps int // rows of a series in a day: at least 2
	// Backlog is a number of further steps in the last day, which only SendBacklog sends.
	Backlog int
	// Repeats is how many times Again may be called. Each takes another backlog, and another step of each past day.
	Repeats int
	// Until is after every row. A live workload may start there.
	Until time.Time
}

// History fills a store with days of equal size, of uneven tenants whose pods come and go.
// It holds back the last step of each past day, to send as late rows.
type History struct {
	// Past has the whole days, and is nil if there are none. Today has the last day.
	Past, Today *Driver

	cfg HistoryConfig
	// late has the batches that were held back, shuffled. The first lateTaken have been handed out.
	late      []Batch
	lateTaken atomic.Int64
	repeated  atomic.Int64 // calls of Again
}

// NewHistory returns a history of which nothing has been sent. Its share is the index-th of count, as for
// Driver.Share, and it returns nil if that has no series.
func NewHistory(cfg HistoryConfig, client *Client, index, count int) *History {
	h := &History{cfg: cfg}
	midnight, daySteps := cfg.Until.Add(-time.Second).Truncate(day), cfg.DaySteps+cfg.Repeats
	shape := Config{
		Seed: cfg.Seed, Series: cfg.Series, Tenants: cfg.Tenants, Even: cfg.Even, Noise: cfg.Noise, Padding: cfg.Padding,
		RequestRows: max(historyRequestRows*labelBytes/(labelBytes+cfg.Padding), 1), Lifetime: podDays * daySteps,
	}
	between := func(from, to time.Time, steps int) *Driver {
		shape.Start, shape.Steps = from, steps
		shape.Interval = max(time.Millisecond, (to.Sub(from) / time.Duration(steps)).Truncate(time.Millisecond))
		return NewDriver(New(shape), client)
	}
	h.Today = between(midnight, cfg.Until, cfg.DaySteps+cfg.Backlog*(1+cfg.Repeats))
	if !h.Today.Share(index, count) {
		return nil
	}
	if past := cfg.Days - 1; past > 0 {
		h.Past = between(midnight.Add(-time.Duration(past)*day), midnight, past*daySteps)
		h.Past.Share(index, count)
		h.late = slices.Collect(h.Past.stripes(cfg.DaySteps-1, past*daySteps, 1, daySteps))
		rng := rand.New(rand.NewPCG(cfg.Seed, uint64(index)))
		rng.Shuffle(len(h.late), func(i, j int) { h.late[i], h.late[j] = h.late[j], h.late[i] })
	}
	return h
}

// Config returns what the history was made from.
func (h *History) Config() HistoryConfig { return h.cfg }

// Drivers returns Past, if there is one, and Today.
func (h *History) Drivers() []*Driver {
	if h.Past == nil {
		return []*Driver{h.Today}
	}
	return []*Driver{h.Past, h.Today}
}

// Rows returns the number of rows saved.
func (h *History) Rows() (rows int64) {
	for _, d := range h.Drivers() {
		rows += d.Ledger.Rows()
	}
	return rows
}

// filling yields what Fill sends through one of the drivers.
func (h *History) filling(d *Driver) iter.Seq[Batch] {
	steps := h.cfg.DaySteps
	if d == h.Today {
		return d.stripes(0, steps, steps, steps)
	}
	return d.stripes(0, d.Workload.cfg.Steps, steps-1, steps+h.cfg.Repeats)
}

// Fill sends the days in order, each series' day in one request.
func (h *History) Fill(ctx context.Context, senders int) error {
	for _, d := range h.Drivers() {
		if err := d.sendBatches(ctx, h.filling(d), 0, senders); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// AssumeFilled records that another process has run Fill, and with late that it may have sent late rows too.
func (h *History) AssumeFilled(late bool) {
	for _, d := range h.Drivers() {
		for b := range h.filling(d) {
			d.Ledger.Sent(b)
			d.Ledger.Saved(b)
		}
	}
	if late {
		for _, b := range h.late {
			h.Past.Ledger.Sent(b)
		}
	}
}

// SendLate sends rows that were held back, each request for a tenant and a day drawn at random, until there are
// no more or ctx ends. The rate is in requests a second, and 0 is as fast as they are taken.
func (h *History) SendLate(ctx context.Context, rate float64) error {
	if h.Past == nil {
		return nil
	}
	unsent := func(yield func(Batch) bool) {
		for {
			i := int(h.lateTaken.Add(1)) - 1
			if i >= len(h.late) {
				return
			}
			b, shift := h.late[i], int(h.repeated.Load())
			if b.From, b.To = b.From+shift, b.To+shift; !yield(b) {
				return
			}
		}
	}
	return h.Past.sendBatches(ctx, unsent, rate, DefaultSenders)
}

// SendBacklog sends the last day's further steps, as fast as they are taken.
func (h *History) SendBacklog(ctx context.Context) error {
	const span = 40
	from := h.cfg.DaySteps + int(h.repeated.Load())*h.cfg.Backlog
	backlog := h.Today.stripes(from, from+h.cfg.Backlog, span, span)
	return errors.Join(h.Today.sendBatches(ctx, backlog, 0, DefaultSenders), ctx.Err())
}

// Again gives SendLate and SendBacklog as many new rows as they had at first.
func (h *History) Again() {
	h.repeated.Add(1)
	h.lateTaken.Store(0)
}

// stripes yields, for each of the driver's groups, a batch of span steps every stride steps, from from to to-1.
func (d *Driver) stripes(from, to, span, stride int) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		for step := from; step < to; step += stride {
			for group := d.first; group < d.end; group++ {
				if !yield(Batch{Group: group, From: step, To: min(step+span, to)}) {
					return
				}
			}
		}
	}
}

// sendBatches is Send for given batches, at a rate in requests a second.
func (d *Driver) sendBatches(ctx context.Context, batches iter.Seq[Batch], rate float64, senders int) error {
	weighed := func(yield func(Batch, int) bool) {
		batches(func(b Batch) bool { return yield(b, 1) })
	}
	return pace(ctx, weighed, d.scaled(rate), senders, func(j job[Batch]) error { return d.write(ctx, j) })
}
