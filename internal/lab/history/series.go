package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Three clients share one tenant, and do not wait for each other. One writes rows, many of them again. One reads them all.
// One deletes series as docs/wrong-data.md says, and undoes or purges that.

const (
	editedTenant = "history-edited"
	editedSeries = 8
	// mostStanding bounds the deletions that are never undone. A repeated call may make several, and a tenant can have 100.
	mostStanding = 30
	editEvery    = 150 * time.Millisecond
)

// Purge is the one deed that only that tenant has.
const Purge Deed = "purge"

// Cell is one row of that tenant.
type Cell struct {
	Series int   `json:"series"`
	Time   int64 `json:"time"`
	Value  int   `json:"value"`
}

// Scope is what a deletion covers. All attempts at one deletion, and its undo, have the same Number.
type Scope struct {
	Number int   `json:"number"`
	Series []int `json:"series"`
	From   int64 `json:"from"`
	To     int64 `json:"to"`
}

// Edit is one request about that tenant. An undo is all the requests that it takes.
type Edit struct {
	Deed  Deed   `json:"deed"`
	Scope *Scope `json:"scope,omitempty"`
	// Cells are the rows that were sent or exported. In the answer to a count, Value is a series' number of times.
	Cells []Cell `json:"cells,omitempty"`
	// Malformed says why a whole reply could not be understood.
	Malformed string `json:"malformed,omitempty"`
}

// editor is those clients.
type editor struct {
	*session
	tokens      Tokens
	deleteToken string
}

// start begins them. stop returns once their last requests have ended.
func (d *editor) start(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() { d.keepWriting(ctx, running) })
	loops.Go(func() { d.keepDeleting(ctx, running) })
	loops.Go(func() {
		for ; running.Err() == nil; sleep(running, editEvery) {
			_, _ = d.look(ctx, ExportAll), d.look(ctx, CountAll) // recorded
		}
	})
	return func() { cancel(); loops.Wait() }
}

func (d *editor) keepWriting(ctx, running context.Context) {
	const recent = 40
	random := rand.New(rand.NewPCG(d.load.Seed, 3))
	var sent []Cell
	for ; running.Err() == nil; sleep(running, editEvery) {
		fresh := Cell{random.IntN(editedSeries), time.Now().UnixMilli() - random.Int64N(2)*random.Int64N(pastDays*dayMillis), 1}
		sent = append(sent, fresh)
		again := sent[len(sent)-1-random.IntN(min(len(sent), recent))]
		again.Value += random.IntN(2) // corrected, or the very row
		e := Event{Edit: &Edit{Deed: WriteRow, Cells: []Cell{fresh, again}}}
		r := request{method: http.MethodPost, path: "/api/v1/import", tenant: editedTenant, token: d.tokens.Write, contentType: "application/json"}
		for _, c := range e.Edit.Cells {
			r.body = fmt.Appendf(r.body, `{"metric":{"__name__":"edited","n":"%d"},"timestamps":[%d],"values":[%d]}`+"\n", c.Series, c.Time, c.Value)
		}
		d.call(ctx, &e, r)
		d.record.add(e)
	}
}

// look exports all rows, or counts them with a query that the result cache can answer.
func (d *editor) look(ctx context.Context, deed Deed) error {
	path, parse := "/api/v1/export?match[]=edited", (*Read).parseExport
	if deed == CountAll {
		path = fmt.Sprint("/api/v1/query?query=count_over_time(edited[6d])&time=", d.record.Began.AddDate(0, 0, 2).Unix())
		parse = func(r *Read, body []byte) error { return r.parseEnvelope(body, true) }
	}
	e := Event{Edit: &Edit{Deed: deed}}
	if body := d.call(ctx, &e, request{method: http.MethodGet, path: path, tenant: editedTenant, token: d.tokens.Read}).body; e.succeeded() {
		var answer Read
		if err := parse(&answer, body); err != nil {
			e.Edit.Malformed = fmt.Sprintf("%v in %.*q", err, errorBytes, body)
		}
		for _, s := range answer.Series {
			n, err := strconv.Atoi(s.Labels["n"])
			if err != nil {
				e.Edit.Malformed = fmt.Sprint("it has the series ", s.Labels)
			}
			for i, at := range s.Times {
				e.Edit.Cells = append(e.Edit.Cells, Cell{n, at, int(s.Values[i])})
			}
		}
	}
	d.record.add(e)
	return e.failure()
}

func (d *editor) keepDeleting(ctx, running context.Context) {
	random := rand.New(rand.NewPCG(d.load.Seed, 4))
	rest := func() { sleep(running, time.Duration(random.Int64N(int64(2*time.Second)))) }
	for number, standing := 1, 0; running.Err() == nil; number++ {
		rest()
		scope := &Scope{Number: number, Series: random.Perm(editedSeries)[:1+random.IntN(3)], From: math.MinInt64, To: math.MaxInt64}
		if random.IntN(3) > 0 {
			scope.To = time.Now().UnixMilli() - random.Int64N(2)*random.Int64N(dayMillis)
			scope.From = scope.To - random.Int64N([]int64{20_000, pastDays * dayMillis}[random.IntN(2)])
		}
		if !d.delete(ctx, running, scope) {
			return
		}
		if rest(); standing == mostStanding || random.IntN(4) > 0 {
			d.undo(ctx, running, scope)
		} else if standing++; standing%2 == 0 {
			d.tsdb(ctx, &Edit{Deed: Purge}, "clean_tombstones")
		}
	}
}

func (d *editor) tsdb(ctx context.Context, edit *Edit, call string) bool {
	e := Event{Edit: edit}
	d.patient().call(ctx, &e, request{method: http.MethodPost, path: "/api/v1/admin/tsdb/" + call, tenant: editedTenant, token: d.deleteToken})
	d.record.add(e)
	return e.succeeded()
}

// delete repeats the call until it succeeds, or the client stops.
func (d *editor) delete(ctx, running context.Context, scope *Scope) bool {
	var names []string
	for _, n := range scope.Series {
		names = append(names, strconv.Itoa(n))
	}
	form := url.Values{"match[]": {fmt.Sprintf("edited{n=~%q,%s}", strings.Join(names, "|"), scope.mark())}}
	if scope.To != math.MaxInt64 {
		form.Set("start", seconds(scope.From))
		form.Set("end", seconds(scope.To))
	}
	for ; running.Err() == nil; sleep(running, probeEvery) {
		if d.tsdb(ctx, &Edit{Deed: Delete, Scope: scope}, "delete_series?"+form.Encode()) {
			return true
		}
	}
	return false
}

// mark is a matcher that every series satisfies, by which a list shows the deletions that the attempts have made.
func (s *Scope) mark() string { return fmt.Sprintf(`number!="%d"`, s.Number) }

// undo takes back all of those. It repeats each call until it succeeds, or the client stops.
func (d *editor) undo(ctx, running context.Context, scope *Scope) {
	var last Event
	admin := func(method, call string) []byte {
		for last = (Event{}); running.Err() == nil; sleep(running, probeEvery) {
			last = Event{}
			if answer := d.patient().call(ctx, &last, request{method: method, path: "/admin/v1/" + call, token: d.AdminToken}); last.succeeded() {
				return answer.body
			}
		}
		return nil
	}
	var list struct {
		Deletions []struct {
			ID        string
			Selectors []string
		}
	}
	body := admin(http.MethodGet, "series?tenant="+editedTenant)
	if body == nil {
		return
	}
	start, edit := d.record.now(), &Edit{Deed: Undo, Scope: scope}
	edit.Malformed = fmt.Sprintf("the list lacks a deletion that has succeeded: %.*s", errorBytes, bytes.TrimSpace(body))
	_ = json.Unmarshal(body, &list) // it then lacks the deletion
	for _, listed := range list.Deletions {
		if slices.ContainsFunc(listed.Selectors, func(s string) bool { return strings.Contains(s, scope.mark()) }) {
			edit.Malformed = ""
			admin(http.MethodPost, "series/undo?id="+listed.ID)
		}
	}
	d.record.add(Event{Start: start, Node: last.Node, Code: last.Code, Error: last.Error, Edit: edit})
}
