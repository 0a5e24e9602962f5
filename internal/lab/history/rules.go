package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Beside the load of a local run, one tenant has rules. Steady groups count rows that were all saved before they were loaded,
// so every result is known. One client changes another group again and again, one request at a time.

const (
	ruledTenant = "history-ruled"
	rulesPath   = "/prometheus/config/v1/rules/history"
	// steadyGroups is enough that nearly every member of the tenant's shard evaluates some.
	steadyGroups = 8
	// countedRows is how many rows a steady group counts, two of each metric, and ruleInterval how often.
	countedRows, ruleInterval = 40, 2 * time.Second

	steadyGroup = `name: steady%[3]d
interval: %[1]v
labels: {group: "%[3]d"}
rules:
- {record: seen, expr: 'sum(count_over_time({job="counted"}[1d])) or vector(0)'}
- {alert: Short, expr: '(sum(count_over_time({job="counted"}[1d])) or vector(0)) != %[2]d'}
- {alert: Steady, expr: 'sum(count_over_time({job="counted"}[1d])) == %[2]d', for: 6s}
`
	changedGroup = "name: changed\nrules:\n- {record: revision_%d, expr: up}\n"
)

// The deeds of that tenant, beside ExportAll.
const (
	ChangeGroup Deed = "change"
	ListGroups  Deed = "list"
)

var revisionName = regexp.MustCompile(`revision_(\d+)`)

// Ruled is one request about that tenant.
type Ruled struct {
	Deed Deed `json:"deed"`
	// Revision is that of the changed group, as it was sent or listed. 0 is its deletion.
	Revision int `json:"revision,omitempty"`
	// Steady says that a list has all the steady groups.
	Steady bool `json:"steady,omitempty"`
	// Series is what the steady groups have recorded.
	Series []Series `json:"series,omitempty"`
}

// rule loads the steady groups, and starts that client. stop returns once its last request has ended.
func (s *session) rule(ctx context.Context, tokens Tokens) (stop func()) {
	config := func(method, path string, body []byte) request {
		return request{method: method, path: rulesPath + path, tenant: ruledTenant, token: tokens.Read, contentType: "application/yaml", body: body}
	}
	write := request{method: http.MethodPost, path: "/api/v1/import", tenant: ruledTenant, token: tokens.Write, contentType: "application/json"}
	// Each series has two rows. A lone one counts as rarely scraped, and then recordings wait for 130 s after a long outage.
	for i := range countedRows / 2 {
		const row = `{"metric":{"__name__":"counted_%d","n":"%[1]d","job":"counted"},"values":[1,1],"timestamps":[%d,%d]}` + "\n"
		at := time.Now().Add(-time.Minute)
		write.body = fmt.Appendf(write.body, row, i, at.Add(-time.Second).UnixMilli(), at.UnixMilli())
	}
	setUp := []request{write}
	for i := range steadyGroups {
		setUp = append(setUp, config(http.MethodPost, "", fmt.Appendf(nil, steadyGroup, ruleInterval, countedRows, i)))
	}
	for _, r := range setUp {
		_ = s.record.step("set up the rules", Serves, func() error {
			return s.persist(ctx, func(ctx context.Context) error {
				var e Event
				s.call(ctx, &e, r)
				return e.failure()
			})
		})
	}
	running, cancel := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for revision := 1; running.Err() == nil; revision++ {
			e, r := Event{Ruled: &Ruled{Deed: ChangeGroup}}, config(http.MethodDelete, "/changed", nil)
			if revision%3 != 0 {
				e.Ruled.Revision, r = revision, config(http.MethodPost, "", fmt.Appendf(nil, changedGroup, revision))
			}
			s.call(ctx, &e, r)
			s.record.add(e)
			for i := 0; i < probesPerRule && running.Err() == nil; i++ {
				e := Event{Ruled: &Ruled{Deed: ListGroups}}
				body := s.call(ctx, &e, config(http.MethodGet, "", nil)).body
				if found := revisionName.FindSubmatch(body); found != nil {
					e.Ruled.Revision, _ = strconv.Atoi(string(found[1])) // it is digits
				}
				e.Ruled.Steady = bytes.Count(body, []byte("name: steady")) == steadyGroups
				s.record.add(e)
				sleep(running, probeEvery)
			}
		}
	})
	return func() { cancel(); loop.Wait() }
}

func (e Event) failure() error {
	if e.succeeded() {
		return nil
	}
	return fmt.Errorf("HTTP %d: %s", e.Code, e.Error)
}

// auditRules exports what the steady groups have recorded, once each has a row for now.
func (s *session) auditRules(ctx context.Context, tokens Tokens) {
	until, path := time.Now().UnixMilli(), "/api/v1/export?match[]="+url.QueryEscape(`{__name__=~"seen|ALERTS_FOR_STATE"}`)
	_ = s.record.step("evaluate every group after the faults", RulesAreRight, func() error {
		return s.persist(ctx, func(ctx context.Context) error {
			e := Event{Ruled: &Ruled{Deed: ExportAll}}
			body := s.call(ctx, &e, request{method: http.MethodGet, path: path, tenant: ruledTenant, token: tokens.Read}).body
			if !e.succeeded() {
				return e.failure()
			}
			for line := range bytes.Lines(body) {
				var series Series
				if err := json.Unmarshal(line, &series); err != nil {
					return fmt.Errorf("%v has more than numbers, as when it has been marked stale: %w", series.Labels, err)
				}
				e.Ruled.Series = append(e.Ruled.Series, series)
			}
			s.record.add(e)
			return evaluatedUntil(e.Ruled.Series, until)
		})
	})
}

// evaluatedUntil fails unless every steady group has recorded a slot at or after a time.
func evaluatedUntil(exported []Series, until int64) error {
	recorded := recordedTimes(exported)
	for group := range steadyGroups {
		if times := recorded[strconv.Itoa(group)]; len(times) == 0 || times[len(times)-1] < until {
			return fmt.Errorf("group %d is not being evaluated", group)
		}
	}
	return nil
}

// ruling is what the record has shown of the changed group so far.
type ruling struct {
	// confirmed is its last revision that was. Those that have failed since may take effect at any time.
	confirmed int
	failed    []int
}

func (c *checker) ruled(e Event) {
	answered := e.succeeded() || e.Code == http.StatusNotFound
	switch r := e.Ruled; {
	case r.Deed == ChangeGroup && answered:
		c.rules = ruling{confirmed: r.Revision}
		c.report.RuleChanges++
	case r.Deed == ChangeGroup:
		c.rules.failed = append(c.rules.failed, r.Revision)
	case !answered:
	case r.Deed == ExportAll:
		c.recordings = &e
		for _, s := range r.Series {
			c.recorded(e, s)
		}
	case !r.Steady:
		c.violate(e, GroupsHold, "a list lacks a group that was loaded at the start")
	case r.Revision != c.rules.confirmed && !slices.Contains(c.rules.failed, r.Revision):
		c.violate(e, GroupsHold, "a list has revision %d of a group, after %d was confirmed", r.Revision, c.rules.confirmed)
	}
}

func (c *checker) recorded(e Event, s Series) {
	c.report.Evaluations = max(c.report.Evaluations, len(s.Times))
	switch alert, values := s.Labels["alertname"], slices.Compact(slices.Clone(s.Values)); {
	case alert == "Short":
		c.violate(e, RulesAreRight, "an alert on missing rows was active at %v", s.Times)
	case alert == "Steady" && len(values) > 1:
		c.violate(e, RulesAreRight, "an alert that always held has begun at each of %.0f", values)
	case alert == "" && !slices.Equal(values, []float64{countedRows}):
		c.violate(e, RulesAreRight, "a count of %d rows was recorded as %v", countedRows, values)
	}
}
