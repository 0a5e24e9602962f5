package history

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"
)

// One client changes a tenant's limit on labels by command, one request at a time. In between it lists the
// limit, and writes series that have just as many labels, and one more.

const (
	limitedTenant = "history-limited"
	limitsPath    = "/admin/v1/tenants/limits?tenant=" + limitedTenant
)

// The deeds of that tenant, beside WriteRow.
const (
	SetLimit  Deed = "set limit"
	ListLimit Deed = "list limit"
)

// Limited is one request about that tenant.
type Limited struct {
	Deed Deed `json:"deed"`
	// Labels is the limit that was set or listed, or the number that a written series has.
	Labels int `json:"labels"`
	// Late says that the reply to a command names nodes that have missed it.
	Late bool `json:"late,omitempty"`
}

// limit starts that client. stop returns once its last request has ended.
func (s *session) limit(ctx context.Context, tokens Tokens) (stop func()) {
	admin := func(by *client, e Event, method, path string) {
		var reply struct {
			Tenants map[string]map[string]int
			Late    []string
		}
		body := by.call(ctx, &e, request{method: method, path: path, token: s.AdminToken}).body
		_ = json.Unmarshal(body, &reply) // a list then has no limit
		if e.Limited.Late = len(reply.Late) > 0; e.Limited.Deed == ListLimit {
			e.Limited.Labels = reply.Tenants[limitedTenant]["labels_per_series"]
		}
		s.record.add(e)
	}
	write := func(labels int) {
		row := []byte(`{"metric":{"__name__":"limited"`)
		for i := range labels - 1 {
			row = fmt.Appendf(row, `,"l%d":"v"`, i)
		}
		e := Event{Limited: &Limited{Deed: WriteRow, Labels: labels}}
		s.call(ctx, &e, request{
			method: http.MethodPost, path: "/api/v1/import", tenant: limitedTenant, token: tokens.Write, contentType: "application/json",
			body: fmt.Appendf(row, `},"values":[1],"timestamps":[%d]}`, time.Now().UnixMilli()),
		})
		s.record.add(e)
	}
	running, cancel := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for turn := 0; running.Err() == nil; turn++ {
			labels := 2 + turn*7%16 // up and down
			admin(s.patient(), Event{Limited: &Limited{Deed: SetLimit, Labels: labels}}, http.MethodPost, fmt.Sprint(limitsPath, "&labels_per_series=", labels))
			for i := 0; i < probesPerRule && running.Err() == nil; i++ {
				write(labels)
				write(labels + 1)
				admin(s.client, Event{Limited: &Limited{Deed: ListLimit}}, http.MethodGet, limitsPath)
				sleep(running, probeEvery)
			}
		}
	})
	return func() { cancel(); loop.Wait() }
}

// limiting is what the record has shown of that limit so far. Both lists are empty until a command has succeeded.
type limiting struct {
	// stored has the last limit that was confirmed, and those that have failed since.
	stored []int
	// enforced has the last that every node confirmed, and all since.
	enforced []int
}

func (c *checker) limited(e Event) {
	l, labels := &c.limits, e.Limited.Labels
	widen := func(limits []int) []int {
		if len(limits) == 0 {
			return nil
		}
		return append(limits, labels)
	}
	switch deed := e.Limited.Deed; {
	case deed == SetLimit:
		if l.stored, l.enforced = widen(l.stored), widen(l.enforced); e.succeeded() {
			c.report.LimitChanges++
			if l.stored = []int{labels}; !e.Limited.Late {
				l.enforced = []int{labels}
			}
		}
	case deed == ListLimit:
		if e.succeeded() && len(l.stored) > 0 && !slices.Contains(l.stored, labels) {
			c.violate(e, LimitsHold, "a list has the limit %d, after %d was confirmed", labels, l.stored[0])
		}
	case len(l.enforced) == 0:
	case e.Code == http.StatusBadRequest:
		if c.report.LimitProbes++; labels <= slices.Min(l.enforced) {
			c.violate(e, LimitsHold, "a series of %d labels was rejected under a limit among %v: %s", labels, l.enforced, e.Error)
		}
	case e.succeeded() && c.tolerated(e): // a node that has started and cannot read the limits admits rows
		if c.report.LimitProbes++; labels > slices.Max(l.enforced) {
			c.violate(e, LimitsHold, "a series of %d labels was saved under a limit among %v", labels, l.enforced)
		}
	}
}
