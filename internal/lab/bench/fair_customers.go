package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	// A customer that reads has an hour of storedSeries, and another tenant an hour of panelSeries.
	storedSeries, panelSeries, storedSteps = 30_000, 6000, 240
	// slowBytes is what a slow reader takes in a second.
	slowBytes = 8 << 10
	// retryPause is how soon a refused customer is back.
	retryPause = 30 * time.Millisecond
)

// behaviour is one way of being a bad customer.
type behaviour struct {
	name string
	// clients each make one request after another.
	clients int
	// A reader has a call, with the expression or selector that it asks for over the stored hour.
	call, expr string
	slow       bool
	// A writer has a workload, which ends about now, and sends span steps of it in a request.
	writes      loadgen.Config
	steps, span int
}

var customers = []behaviour{
	{name: "exports", clients: 300, call: "export", expr: `{__name__=~".+"}`, slow: true},
	{name: "answers", clients: 60, call: "query_range", expr: `{__name__=~"http.+"}`, slow: true},
	{name: "dashboards", clients: 200, call: "query_range",
		expr: fmt.Sprintf(`sum by(pod)(rate(%s{job=%q}[5m]))`, loadgen.WideMetric, loadgen.Job(0))},
	{name: "quantiles", clients: 30, call: "query_range",
		expr: fmt.Sprintf(`quantile(0.99, quantile_over_time(0.9, %s{job=%q}[10m]))`, loadgen.WideMetric, loadgen.Job(0))},
	{name: "series", clients: 60, writes: loadgen.Config{Series: 1_000_000, Lifetime: 1, RequestRows: 5000}, steps: 1000, span: 1},
	{name: "burst", clients: 200, writes: loadgen.Config{Series: 100_000, Interval: time.Second, RequestRows: 10_000}, steps: 20_000, span: 1},
	{name: "backfill", clients: 30, writes: loadgen.Config{Series: 1_000_000, Interval: 6 * time.Hour, RequestRows: 100}, steps: 89 * 4, span: 89 * 4},
}

// customer is a tenant with a behaviour.
type customer struct {
	behaviour
	own, another *loadgen.Driver
	// served counts a reader's answers, or a writer's rows. refused counts requests.
	served, refused atomic.Int64
	// sent counts a writer's requests.
	sent atomic.Int64
	// buffers has one for each core on which a writer encodes. The rest are left for timing the others' requests.
	buffers chan []byte
	// asksLargePanel says that another tenant asks for a large answer at the end, to show that there is memory for one.
	asksLargePanel bool
}

// newCustomer stores what the customer will read.
func newCustomer(ctx context.Context, env Env, c *harness.Cluster, name string) (_ *customer, err error) {
	i := slices.IndexFunc(customers, func(b behaviour) bool { return b.name == name })
	if i < 0 {
		return nil, fmt.Errorf("there is no customer %q; there are %s", name, strings.Join(CustomerNames(), ", "))
	}
	bad := &customer{behaviour: customers[i], asksLargePanel: customers[i].slow}
	if bad.call == "" {
		bad.writes.Lone, bad.buffers = "bad", make(chan []byte, max(runtime.GOMAXPROCS(0)*3/4, 1))
		for range cap(bad.buffers) {
			bad.buffers <- nil
		}
		bad.own, err = c.Driver(env.workload(bad.writes, bad.steps))
		return bad, err
	}
	store := func(tenant string, series int) (*loadgen.Driver, error) {
		d, err := c.Driver(env.workload(loadgen.Config{Lone: tenant, Series: series, RequestRows: 200}, storedSteps))
		if err != nil {
			return nil, err
		}
		return d, d.Advance(ctx, storedSteps, loadgen.Plan{Span: storedSteps, Senders: 6})
	}
	if bad.own, err = store("bad", storedSeries); err != nil {
		return nil, err
	}
	if bad.asksLargePanel {
		if bad.another, err = store("another", panelSeries); err != nil {
			return nil, err
		}
	}
	return bad, c.Settle(ctx)
}

// act makes requests until ctx ends. It fails only if one is refused for good.
func (c *customer) act(ctx context.Context) error {
	var clients errgroup.Group
	for range c.clients {
		clients.Go(func() error {
			request := c.read
			if c.call == "" {
				request = c.newWriter()
			}
			for ctx.Err() == nil {
				if err := request(ctx); err != nil && ctx.Err() == nil {
					if !loadgen.Retryable(err) {
						return err
					}
					c.refused.Add(1)
					loadgen.Sleep(ctx, retryPause)
				}
			}
			return nil
		})
	}
	return clients.Wait()
}

func (c *customer) read(ctx context.Context) error {
	w, client := c.own.Workload, c.own.Client
	form := rangeForm(c.expr, w.StepStart(0), w.StepStart(storedSteps), 15*time.Second)
	if c.call == "export" {
		form = url.Values{"match[]": {c.expr}}
	}
	err := client.Read(ctx, client.Reads.Next(), w.Tenant(0), c.call, form, func(body io.Reader) (err error) {
		for c.slow && err == nil && loadgen.Sleep(ctx, time.Second) {
			_, err = io.CopyN(io.Discard, body, slowBytes)
		}
		if err == nil || errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, body)
		}
		return err
	})
	if err == nil {
		c.served.Add(1)
	}
	return err
}

// newWriter returns a function that sends the customer's next request, or again the last one if that failed.
func (c *customer) newWriter() func(context.Context) error {
	w, client := c.own.Workload, c.own.Client
	var body []byte
	var rows int
	return func(ctx context.Context) error {
		if rows == 0 {
			n, groups := int(c.sent.Add(1))-1, len(w.Groups())
			from := n / groups * c.span % c.steps
			batch := loadgen.Batch{Group: n % groups, From: from, To: from + c.span}
			raw := w.AppendRequest(<-c.buffers, batch)
			body, rows = s2.EncodeSnappy(body[:cap(body)], raw), w.Rows(batch)
			c.buffers <- raw[:0]
		}
		err := client.Write(ctx, client.Writes.Next(), w.Tenant(0), body)
		if err == nil {
			c.served.Add(int64(rows))
			rows = 0
		} else {
			body = slices.Clone(body) // net/http may still be reading it
		}
		return err
	}
}

// timeAnothersPanel has another tenant ask each node for an answer of some megabytes, and records the slowest.
func (c *customer) timeAnothersPanel(ctx context.Context, r *Report) error {
	const patience = 10 * time.Second
	p := rangeProbe("panel", loadgen.WideMetric, c.another.Workload, storedSteps, time.Hour, 15*time.Second)
	var slowest time.Duration
	for range 3 {
		asking, cancel := context.WithTimeout(ctx, patience)
		began := time.Now()
		reply, err := p.ask(asking, c.another)
		slowest = max(slowest, time.Since(began))
		if cancel(); err != nil {
			r.Misses = append(r.Misses, fmt.Sprintf("another tenant's large panel was not served: %v", err))
			return nil
		}
		if err := p.check(ctx, c.another, reply); err != nil {
			return fmt.Errorf("wrong answer to the large panel: %w", err)
		}
	}
	r.add("large_panel_ms", 1000*slowest.Seconds())
	return nil
}
