package loadgen

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
)

// Prometheus pauses between attempts for a time that doubles from agentMinBackoff to agentMaxBackoff.
const agentMinBackoff, agentMaxBackoff = 30 * time.Millisecond, 5 * time.Second

// Agents imitate a Prometheus for each group of series. Each has its own connection and sends its steps in order,
// as they fall due. It repeats a request until that is saved, and so falls behind and then sends without a pause.
type Agents struct {
	d      *Driver
	began  time.Time
	period time.Duration // between two steps of one agent
	rate   float64
	saved  atomic.Int64 // rows
	// Refused counts the attempts that got a status worth retrying, and TimedOut those that got no answer in time.
	Refused, TimedOut atomic.Int64
}

// NewAgents returns agents that together have rate rows a second to send, from now on.
func (d *Driver) NewAgents(rate float64) *Agents {
	first, end := d.owned()
	period := time.Duration(float64(end-first) / rate * float64(time.Second))
	return &Agents{d: d, began: time.Now(), period: period, rate: rate}
}

// Saved returns the rows saved so far.
func (a *Agents) Saved() int64 { return a.saved.Load() }

// Backlog returns how far behind the agents are, as the time in which so many rows fall due.
func (a *Agents) Backlog() time.Duration {
	return time.Since(a.began) - time.Duration(float64(a.Saved())/a.rate*float64(time.Second))
}

// Run sends from the first unsent step onward until ctx ends. It fails if the store rejects a write for good.
func (a *Agents) Run(ctx context.Context) error {
	d, from := a.d, a.d.Ledger.End()
	agents, ctx := errgroup.WithContext(ctx)
	for group := d.first; group < d.end; group++ {
		agents.Go(func() error {
			client := d.Client.another()
			defer client.Close()
			due := a.began.Add(time.Duration(unit(d.Workload.hash(saltOffset, group, 1)) * float64(a.period)))
			for step := from; Sleep(ctx, time.Until(due)); step, due = step+1, due.Add(a.period) {
				if err := a.deliver(ctx, client, Batch{Group: group, From: step, To: step + 1}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return agents.Wait()
}

// deliver sends a batch until it is saved or ctx ends.
func (a *Agents) deliver(ctx context.Context, client *Client, b Batch) error {
	d := a.d
	buf := buffers.Get().(*encoded)
	buf.raw = d.Workload.AppendRequest(buf.raw[:0], b)
	buf.body = s2.EncodeSnappy(buf.body[:cap(buf.body)], buf.raw)
	body := append([]byte(nil), buf.body...) // thousands of agents wait at once, so each keeps only this
	buffers.Put(buf)

	d.Ledger.Sent(b)
	tenant := d.Workload.groups[b.Group].Tenant
	for backoff := agentMinBackoff; ; backoff = min(2*backoff, agentMaxBackoff) {
		attempt, cancel := context.WithTimeout(ctx, d.Timeout)
		err := client.Write(attempt, d.Client.Writes.of(b.Group), tenant, body)
		cancel()
		_, refused := errors.AsType[*StatusError](err)
		switch {
		case err == nil:
			d.Ledger.Saved(b)
			a.saved.Add(int64(d.Workload.Rows(b)))
			return nil
		case !Retryable(err):
			return fmt.Errorf("write for %s rejected: %w", tenant, err)
		case refused:
			a.Refused.Add(1)
		case errors.Is(err, context.DeadlineExceeded):
			a.TimedOut.Add(1)
		}
		if !Sleep(ctx, backoff) {
			return nil
		}
	}
}

// another returns a client with the same credentials, and connections of its own.
func (c *Client) another() *Client {
	return &Client{Tokens: c.Tokens, http: &http.Client{Transport: c.http.Transport.(*http.Transport).Clone()}}
}
