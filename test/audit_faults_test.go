//go:build integration

package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// auditedEntry is what these tests read of the JSON of `stemma audit`.
type auditedEntry struct {
	Call      string
	Arguments map[string][]string
	Status    int
	Unsaved   bool
}

type auditListing struct {
	Entries  []auditedEntry
	More     bool
	Warnings []string
}

// changeLedger is the clients' own record. Each change has a number, which its entry must show.
type changeLedger struct {
	mu        sync.Mutex
	confirmed []bool
}

func (l *changeLedger) make(change func(number int) error) error {
	l.mu.Lock()
	number := len(l.confirmed)
	l.confirmed = append(l.confirmed, false)
	l.mu.Unlock()
	err := change(number)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.confirmed[number] = err == nil
	return err
}

func TestTheAuditHasEveryConfirmedChangeOnceThroughFaults(t *testing.T) {
	const firstRate = 1 << 30
	cuts, done := inOwnNetwork(t)
	if done {
		return
	}
	f := start(t, harness.Config{Edit: harness.Island(island)}, oneTenant)
	f.converge()
	var ledger changeLedger
	// An operator's change needs only control. A tenant's needs rows.
	throttle := func(ctx context.Context, n *harness.Node) error {
		return ledger.make(func(number int) error {
			_, err := n.Admin.Throttle(ctx, firstRate+int64(number))
			return err
		})
	}
	load := func(ctx context.Context, n *harness.Node) error {
		return ledger.make(func(number int) error {
			group := fmt.Sprintf("{name: g%d, interval: 1h, rules: [{record: r, expr: up}]}", number)
			reply, err := n.Admin.AsTenant(ctx, fmt.Sprint("t", number%50), http.MethodPost, "/prometheus/config/v1/rules/n", "", strings.NewReader(group))
			if err != nil {
				return err
			}
			return reply.Body.Close()
		})
	}
	running, stop := context.WithCancel(f.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for _, n := range f.Nodes {
		for _, change := range []func(context.Context, *harness.Node) error{throttle, load} {
			clients.Go(func() {
				for running.Err() == nil {
					_ = change(f.ctx, n) // the ledger has the outcome
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
	}
	confirm := func(n *harness.Node, change func(context.Context, *harness.Node) error) {
		f.must(harness.Await(f.ctx, n.ID+" to confirm a change", 10*time.Millisecond, func(ctx context.Context) error { return change(ctx, n) }))
	}

	for _, n := range f.Nodes {
		confirm(n, load)
		f.must(n.Kill(f.ctx))
		confirm(f.Without(n)[0], throttle)
		f.must(n.Start())
		confirm(n, throttle)
	}
	if cuts {
		reconnect, err := f.CutOff(f.ctx, island)
		f.must(err)
		for range 5 {
			confirm(f.Without(f.InZone(island)...)[0], load)
			time.Sleep(time.Second)
		}
		f.must(reconnect())
	}

	// With one node left no row can be saved. That node then dies too, with the only copy of some entries.
	f.converge()
	lone := f.peers[0]
	f.must(harness.Each(f.Without(lone), func(n *harness.Node) error { return n.Kill(f.ctx) }))
	confirm(lone, throttle)
	require.Regexp(t, `(?s)throttle .* ok \(only on `+lone.ID+` and in control so far\).*warning: these nodes did not answer`, succeed(t, f.operator("audit")))
	f.must(lone.Kill(f.ctx))
	stop()
	clients.Wait()
	f.must(harness.Each(f.Nodes, (*harness.Node).Start))
	f.converge()
	f.must(harness.Await(f.ctx, "every entry to be saved", 100*time.Millisecond, func(ctx context.Context) error {
		return harness.Each(f.Nodes, func(n *harness.Node) error {
			if left, err := n.Counter(ctx, "stemma_audit_unsaved_entries"); err != nil || left > 0 {
				return errors.Join(err, fmt.Errorf("%v wait", left))
			}
			return nil
		})
	}))
	f.must(lone.Kill(f.ctx))
	f.must(lone.Wipe(f.ctx))
	f.must(lone.Run(f.ctx))
	f.converge()

	listing := ask[auditListing](f, "audit", "--count", "10000")
	require.Empty(t, listing.Warnings)
	require.False(t, listing.More)
	listed, unknown := map[int]auditedEntry{}, 0
	for _, e := range listing.Entries {
		if e.Status == 0 {
			unknown++
		}
		var number int
		if _, err := fmt.Sscanf(strings.Join(e.Arguments["bytes_per_second"], ""), "%d", &number); err == nil {
			number -= firstRate
		} else if _, err := fmt.Sscanf(strings.Join(e.Arguments["group"], ""), "g%d", &number); err != nil {
			require.NotEqual(t, 2, e.Status/100, "%+v", e) // it did not get as far as its file
			continue
		}
		require.NotContains(t, listed, number)
		require.Less(t, number, len(ledger.confirmed))
		require.False(t, e.Unsaved)
		listed[number] = e
	}
	confirmed := 0
	for number, ok := range ledger.confirmed {
		if ok {
			require.Equal(t, 2, listed[number].Status/100, "change %d: %+v", number, listed[number])
			confirmed++
		}
	}
	t.Logf("%d changes were sent and %d confirmed; the audit has %d entries, %d with no result", len(ledger.confirmed), confirmed, len(listing.Entries), unknown)
}
