//go:build integration

package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/usage"
)

// markup returns text that, if it were ever parsed, would add an element and run a script.
func markup(field string) string {
	return fmt.Sprintf(`"><img class="injected" src="x" onerror="document.title='run'"><b>%s</b>{job="</script>"}`, field)
}

// browser is headless Chromium with one tab.
type browser struct {
	t   *testing.T
	ctx context.Context

	mu                   sync.Mutex
	requests, exceptions []string
}

func openBrowser(t *testing.T, url string) *browser {
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.DisableGPU, chromedp.UserDataDir(t.TempDir()),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() { require.NoError(t, chromedp.Cancel(ctx)) })

	b := &browser{t: t, ctx: ctx}
	require.NoError(t, chromedp.Listen(ctx, func(event any) {
		b.mu.Lock()
		defer b.mu.Unlock()
		switch event := event.(type) {
		case *network.EventRequestWillBeSent:
			b.requests = append(b.requests, event.Request.URL)
		case *runtime.EventExceptionThrown:
			b.exceptions = append(b.exceptions, event.ExceptionDetails.Text)
		}
	}))
	b.do(chromedp.Navigate(url))
	return b
}

func (b *browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// await waits until an element that matches the selector has the text.
func (b *browser) await(selector, text string) {
	b.t.Helper()
	require.Eventually(b.t, func() bool {
		return slices.ContainsFunc(b.texts(selector), func(got string) bool { return strings.Contains(got, text) })
	}, 30*time.Second, 20*time.Millisecond, "%s should show %q", selector, text)
}

func (b *browser) texts(selector string) []string {
	texts, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](fmt.Sprintf("[...document.querySelectorAll(%q)].map((e) => e.textContent)", selector)))
	require.NoError(b.t, err)
	return texts
}

func (b *browser) click(selector string) { b.do(chromedp.Click(chromedp.CSS(selector))) }

// troubledFleet has every kind of trouble, and markup in every string that a user or a machine supplies.
func troubledFleet() *fleet {
	f := newFleet(6, 6)
	f.lose(0, 1, 60, markup("cause"))
	f.seat(0, 0).Holes[0].Tenants = []string{markup("tenant")}
	f.doubt(markup("doubt"), 1)
	f.shards[2].Losses = []quorum.Loss{{Reason: markup("reason")}}
	f.lag(3, 3)
	f.nodes[3].Report.Healed, f.nodes[3].Report.Rate = 400, 20
	f.nodes[4].Report.DiskError = markup("disk")
	f.kill(5)
	f.nodes[5].Zone = markup("zone")
	return f
}

// lostPart is part 1 and the two halves that it was split into.
func lostPart() adminapi.Lineage {
	all, halves := extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: 1, Last: 60})), extent.All.Split(2)
	return adminapi.Lineage{Part: 1, Day: today, Extent: all, Replicas: []adminapi.Family{{
		Node: "n1",
		Claims: []lineage.Claim{
			{Kind: lineage.Flush, Node: markup("claim"), Roots: all, Outputs: []lineage.Output{{Part: 1}}},
			{Kind: lineage.Split, Inputs: []lineage.PartID{1}, Outputs: []lineage.Output{{Part: 2}, {Part: 3}}},
		},
		Parts: []adminapi.Relative{{ID: 1, State: adminapi.Replaced, Extent: all, Covers: false}, {ID: 2, State: adminapi.Live, Extent: all.Clip(halves[0]), Covers: true}, {ID: 3, State: adminapi.Live, Extent: all.Clip(halves[1]), Covers: true}},
	}, {Node: "n5", Error: markup("error")}}}
}

func busyTenants() adminapi.Traffic {
	large, refused := usage.Usage{ActiveSeries: 1_200_000, RowsPerSecond: 20}, usage.Usage{ActiveSeries: 5, LastMinute: usage.Traffic{RejectedRows: 910, Failed: 3}}
	return adminapi.Traffic{
		Total: large.Plus(refused), ActiveTenants: 2, Uncounted: []string{markup("uncounted")},
		Top: []adminapi.Tenant{{Name: markup("large"), Usage: &large}, {Name: "refused", Usage: &refused}},
	}
}

func TestPageInABrowser(t *testing.T) {
	var current atomic.Pointer[censusView]
	current.Store(troubledFleet().census())
	mux := http.NewServeMux()
	servePage(mux)
	for path, reply := range map[string]func() any{
		"status":  func() any { return current.Load().fullStatus() },
		"traffic": func() any { return busyTenants() },
		"holes":   func() any { return current.Load().holes() },
		"parts": func() any {
			return adminapi.Parts{Node: "n0", Parts: []adminapi.Part{{ID: 1, State: adminapi.Quarantined, Day: today, Rows: 12345}}}
		},
		"lineage/0000000000000001": func() any { return lostPart() },
	} {
		mux.Handle(adminapi.Prefix+path, serveJSON(func(context.Context, *form) (any, error) { return reply(), nil }))
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	b := openBrowser(t, server.URL)

	b.await("#verdict", "Rows are missing")
	b.await("#summary", "about 600 B left, at 20 B/s. Done in about 30 s.")
	b.await("#zones .node.bad", "connection refused")
	b.await("#summary [role=alert]", "2 of 6 shards refuse queries")
	b.await("#summary", "down n5")
	require.ElementsMatch(t, []string{"Zone a", "Zone b", "Zone c", "Zone " + markup("zone")}, b.texts("#zones h2"))
	b.await("#holes code", "stemma holes accept "+current.Load().holes().Holes[0].ID)

	b.await("#traffic", "1,200,005active series")
	b.await("#traffic .bad", "3failed")
	b.await("#traffic", markup("uncounted"))
	require.Equal(t, []string{markup("large"), "refused"}, b.texts("#traffic td:first-child"))
	b.click(`#traffic a[href$="rejected"]`)
	b.await("#traffic th b", "Rejected rows")
	require.Equal(t, []string{"refused", "5", "0", "910", "3"}, b.texts("#traffic td"))

	b.click("#zones a")
	b.await("#parts", "12,345")
	b.click("#parts a")
	b.await("#lineage .subject", "60 writes · replaced")
	require.Equal(t, []string{"flush", "split"}, b.texts("#lineage .claim text"))
	require.Equal(t, []string{"0000000000000002", "0000000000000003"}, b.texts("#lineage .covers .id"))
	require.Len(t, b.texts("#lineage .edge"), 4)

	for _, field := range []string{"cause", "tenant", "doubt", "reason", "disk", "zone", "claim", "error"} {
		b.await("main", markup(field))
	}
	require.Empty(t, b.texts(".injected"))

	b.do(chromedp.SendKeys(chromedp.CSS("#find input"), "00000000000000ff\r"))
	b.await("#lineage", "HTTP 404")

	current.Store(newFleet(999, 999).census())
	b.await("#verdict", "Converged")
	require.Len(t, b.texts("#zones .tile"), 999)
	require.Empty(t, b.texts("#holes *"))

	server.Close()
	b.await("#failure", "This node does not answer")

	b.mu.Lock()
	defer b.mu.Unlock()
	require.Empty(t, b.exceptions)
	for _, url := range b.requests {
		require.True(t, strings.HasPrefix(url, server.URL), "the page loaded %s", url)
	}
}
