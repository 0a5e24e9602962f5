package sim

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// requestTimeout is how long a node works on a client's or an operator's request.
	requestTimeout = 30 * time.Second
	// maxAhead is how far ahead of the present a row may be.
	maxAhead = 9 * time.Minute
	// clientWidth is the most requests that one client has open.
	clientWidth = 8
	// metrics is how many names the series of a tenant share.
	metrics = 3
	// idLabel tells the series of a tenant apart.
	idLabel = "id"
)

func makeSeries(r *rand.Rand, s Settings) (series []*rows.Series) {
	for t := range s.Tenants {
		tenant := fmt.Sprintf("t%d%03d", t, r.IntN(1000))
		for i := range s.SeriesPerTenant {
			set := labels.FromStrings(rows.MetricName, fmt.Sprint("m", i%metrics), idLabel, fmt.Sprint(i))
			if s.SeriesDeletions && len(series) == 0 {
				set = labels.NewBuilder(set).Set("email", Marker).Labels()
			}
			series = append(series, rows.NewSeries(tenant, rows.EncodeLabels(set)))
		}
	}
	if s.Namesakes {
		return withNamesakes(series, s.SeriesPerTenant)
	}
	return series
}

// NewRows makes a row at the given time, with a value of its own, for each of the series.
func (c *Cluster) NewRows(at time.Time, series ...*rows.Series) []*Row {
	made := make([]*Row, len(series))
	for i, s := range series {
		c.values++
		made[i] = c.ledger.enter(s, sample{time: at.UnixMilli(), value: math.Float64bits(float64(c.values))})
	}
	return made
}

// Scrape makes a row for every series, at the present time.
func (c *Cluster) Scrape() []*Row { return c.NewRows(c.World.Now(), c.Series...) }

// randomRows makes a request's rows: mostly fresh, and some late, ahead,
// sent before, in conflict with earlier ones, or of odd kinds.
func (c *Cluster) randomRows() []*Row {
	w := c.World
	at := w.Now()
	if w.Chance(c.LateChance) {
		at = at.Add(w.Between(-c.MaxLate, maxAhead))
	}
	made := make([]*Row, 1+c.rand.IntN(c.BatchRows))
	for i := range made {
		s, x := pick(c.rand, c.Series...), sample{time: at.UnixMilli() - c.rand.Int64N(1000), value: math.Float64bits(float64(c.rand.IntN(1000)))}
		switch kind := c.rand.IntN(40); {
		case kind == 0:
			x.value = c.rand.Uint64()
		case kind == 1:
			x.extra = rows.EncodeExtra(rows.Extra{Start: x.time - 1})
		case kind == 2 && len(c.ledger.rows) > 0:
			if old := pick(c.rand, c.ledger.rows...); old.series.Tenant != Ruled && !rows.IsAnnex(old.series.Tenant) {
				s, x.time, x.value = old.series, old.time, pick(c.rand, old.value, x.value)
			}
		}
		made[i] = c.ledger.enter(s, x)
	}
	return made
}

// Write sends rows to a node, once. If it succeeds they are saved.
func (c *Cluster) Write(via *Host, sent []*Row) error { return c.write(via, via.Do, sent) }

// WriteEarly is Write through a node that may not have registered yet.
func (c *Cluster) WriteEarly(via *Host, sent []*Row) error { return c.write(via, via.operate, sent) }

func (c *Cluster) write(via *Host, do func(func(context.Context, *node.Node) error) error, sent []*Row) error {
	end := c.beginRequest(&c.Stats.Writes)
	err := do(func(ctx context.Context, n *node.Node) error {
		// The HTTP front, which these writes bypass, would reject the rows of purged days.
		sent := slices.DeleteFunc(slices.Clone(sent), func(r *Row) bool { return r.day() < n.View.PurgeLine() })
		sent = c.admit(n, sent)
		batch, began := rows.NewBatch(len(sent)), c.World.Elapsed()
		for _, r := range sent {
			r.struck |= c.harm.unreliable
			batch.Add(n.Table.Intern(r.series.Tenant, r.series.Labels), r.time, r.value, r.extra)
		}
		if err := n.Router.Write(ctx, batch); err != nil {
			return err
		}
		if err := checkSaved(n, sent); err != nil {
			return err
		}
		for _, r := range sent {
			if r.saved = min(r.saved, c.World.Elapsed()); len(r.fate.deletions) > 0 {
				r.acknowledged = append(r.acknowledged, call{began, c.World.Elapsed()})
			}
		}
		return nil
	})
	end(err)
	c.World.Tracef("client wrote %d rows via %s: %v", len(sent), via, err)
	return err
}

// StartClients starts writers and readers, and a watch on what the nodes would
// vouch for. The function that it returns stops them and waits.
func (c *Cluster) StartClients() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	clients := sched.NewGroup(c.main)
	repeat := func(act func()) {
		slots := sched.NewSemaphore(c.main, clientWidth)
		clients.Go(func() {
			for c.rest(ctx, c.Rest) && slots.Acquire(ctx) == nil {
				clients.Go(func() {
					act()
					slots.Release()
				})
			}
		})
	}
	for range c.Writers {
		repeat(func() { c.writeOnce(ctx) })
	}
	for range c.Readers {
		repeat(c.readOnce)
	}
	repeat(c.CheckVouchers)
	return func() {
		cancel()
		clients.Wait()
	}
}

// writeOnce sends new rows, and may send them again through another node whether or not they were saved.
func (c *Cluster) writeOnce(ctx context.Context) {
	for sent := c.randomRows(); ; {
		via := c.anyServing()
		if via == nil {
			return
		}
		again := 0.5
		if c.Write(via, sent) == nil {
			again = 0.03
			if via := c.anyServing(); via != nil && c.World.Chance(0.2) {
				_ = c.Query(via, c.randomQuery(pick(c.rand, sent...))) // a refusal is counted, and breaks no promise
			}
		}
		if !c.World.Chance(again) || !c.rest(ctx, 2*time.Second) {
			return
		}
	}
}

// anyReader returns a host whose port is open. It may still be waiting for control.
func (c *Cluster) anyReader() *Host {
	if h := pick(c.rand, c.Hosts...); h.Running() && h.opened != nil && !h.Serving() {
		return h
	}
	return c.anyServing()
}

func (c *Cluster) readOnce() {
	all := c.ledger.rows
	if via := c.anyReader(); via != nil && len(all) > 0 {
		recent := all[max(len(all)-pick(c.rand, 50, len(all)), 0):]
		if req := c.randomQuery(pick(c.rand, recent...)); c.World.Chance(0.3) {
			_ = c.Count(via, req)
		} else {
			_ = c.Query(via, req) // as above
		}
		if via := c.anyServing(); via != nil && c.World.Chance(0.15) {
			_ = c.Panel(via, pick(c.rand, recent...).series.Tenant)
		}
	}
}
