package history

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// Beside the load of a local run, one client deletes a tenant and undoes that, again and again. In between it writes
// and reads that tenant through random nodes. It makes one request at a time, so each has one rule to be judged by.

const (
	doomedTenant = "history-doomed"
	// probesPerRule is how many rows are written, and exports made, after each command. probeEvery is the pause after each pair.
	probesPerRule, probeEvery = 8, 250 * time.Millisecond
)

// Deed is what a request about that tenant does.
type Deed string

// The deeds.
const (
	Delete    Deed = "delete"
	Undo      Deed = "undo"
	WriteRow  Deed = "write"
	ExportAll Deed = "export"
	CountAll  Deed = "count"
)

// Doomed is one request about that tenant. Each write is of a new series, and Series counts those of an answer.
type Doomed struct {
	Deed   Deed `json:"deed"`
	Series int  `json:"series,omitempty"`
}

// meddle starts that client. stop returns once its last request has ended.
func (s *session) meddle(ctx context.Context, tokens Tokens) (stop func()) {
	operator := s.patient()
	send := func(by *client, deed Deed, r request) bool {
		e := Event{Doomed: &Doomed{Deed: deed}}
		if body := by.call(ctx, &e, r).body; deed == ExportAll || deed == CountAll {
			e.Doomed.Series = bytes.Count(body, []byte(`"metric"`))
		}
		s.record.add(e)
		return e.succeeded()
	}
	var written int
	// The result cache has the answer to this.
	counting := fmt.Sprint("/api/v1/query?query=count_over_time(doomed[4d])&time=", time.Now().AddDate(0, 0, 2).Unix())
	probe := func() bool {
		written++
		row := fmt.Appendf(nil, `{"metric":{"__name__":"doomed","n":"%d"},"values":[1],"timestamps":[%d]}`, written, time.Now().UnixMilli())
		saved := send(s.client, WriteRow, request{
			method: http.MethodPost, path: "/api/v1/import", tenant: doomedTenant, token: tokens.Write, contentType: "application/json", body: row,
		})
		send(s.client, ExportAll, request{method: http.MethodGet, path: "/api/v1/export?match[]=doomed", tenant: doomedTenant, token: tokens.Read})
		send(s.client, CountAll, request{method: http.MethodGet, path: counting, tenant: doomedTenant, token: tokens.Read})
		return saved
	}
	running, cancel := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for running.Err() == nil && !probe() { // a name without rows cannot be deleted
			sleep(running, probeEvery)
		}
		for deed, next := Delete, Undo; running.Err() == nil; {
			form := url.Values{"tenant": {doomedTenant}, "reason": {"history"}, "undo": {fmt.Sprint(deed == Undo)}}
			if !send(operator, deed, request{method: http.MethodPost, path: "/admin/v1/tenants/delete?" + form.Encode(), token: s.AdminToken}) {
				sleep(running, probeEvery)
				continue
			}
			for i := 0; i < probesPerRule && running.Err() == nil; i++ {
				probe()
				sleep(running, probeEvery)
			}
			deed, next = next, deed
		}
	})
	return func() { cancel(); loop.Wait() }
}

// doom is what the record has shown of that tenant so far.
type doom struct {
	// deleted is by the last command that succeeded. unsure says that another has failed since.
	deleted, unsure bool
	saved           int
}

func (c *checker) doomed(e Event) {
	switch d, deed := &c.doom, e.Doomed.Deed; {
	case deed == Delete || deed == Undo:
		if d.unsure = !e.succeeded(); !d.unsure {
			d.deleted = deed == Delete
			c.report.Commands++
		}
	case !e.succeeded() || d.unsure:
	case deed == WriteRow && d.deleted:
		c.violate(e, CommandsHold, "a row of a deleted tenant was reported as saved")
	case deed == WriteRow:
		d.saved++
	case d.deleted && e.Doomed.Series > 0:
		c.violate(e, CommandsHold, "an answer has %d series of a deleted tenant", e.Doomed.Series)
	case !d.deleted && e.Doomed.Series < d.saved:
		c.violate(e, CommandsHold, "an answer has %d of the %d series of a tenant that is not deleted", e.Doomed.Series, d.saved)
	}
}
