package history

import (
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Promise is something that the documents say, and that a record can contradict.
type Promise string

// The promises. docs/history-checker.md says how each is checked.
const (
	NeverLost         Promise = "P1, P2, P6: a saved row is not lost"
	NeverTwice        Promise = "P3: no row counts twice"
	NeverShort        Promise = "P4, P7: no saved row is silently skipped"
	Converges         Promise = "P5: replicas converge unaided"
	NothingInvented   Promise = "a tenant reads only what it sent"
	CommandsHold      Promise = "a deletion and its undo hold once they have succeeded"
	SeriesStayDeleted Promise = "no answer has the rows of deleted series"
	LimitsHold        Promise = "a limit that was set by command holds"
	GroupsHold        Promise = "a confirmed change of rule groups holds"
	RulesAreRight     Promise = "no rule records or alerts on a short answer, and an alert keeps its time"
	HonestStatus      Promise = "status tells the truth"
	ClearReplies      Promise = "replies are as documented"
	Serves            Promise = "requests are served"
	StaysUp           Promise = "no process crashes"
)

const (
	// toleratedShare is the least share of requests to be served with no fault, or one that is promised to cost nothing.
	toleratedShare = 0.999
	replicas       = 3

	convergeStep = "converge"
	sweepStep    = "read every row"
)

type checker struct {
	run    *Run
	ledger *ledger
	faults []Event
	doom   doom
	rules  ruling
	edits  *edits
	limits limiting
	// recordings is the last export of what rules have recorded.
	recordings *Event
	report     Report
}

// Check judges a record, which it ranges over twice. At least the share minServed of
// its writes, and of its queries, must have been served. The error is about the record itself.
func Check(events iter.Seq2[Event, error], minServed float64) (*Report, error) {
	c := newChecker()
	for e, err := range events {
		if err != nil {
			return nil, err
		}
		c.gather(e)
	}
	if c.run == nil {
		return nil, errors.New("the record names no run")
	}
	c.ledger.sort()
	for e, err := range events {
		if err != nil {
			return nil, err
		}
		c.event(e)
	}
	c.conclude(minServed)
	return &c.report, nil
}

func newChecker() *checker {
	return &checker{ledger: newLedger(), edits: newEdits(), report: Report{
		Faults: map[string]int{}, Broken: map[Promise]int{}, Failures: map[string]int{}, SavedBy: map[string]int{},
		Edits: map[string]int{}, Shed: map[string]int{},
	}}
}

// gather is the first pass, and event the second.
func (c *checker) gather(e Event) {
	switch {
	case e.Run != nil:
		c.run = e.Run
	case e.Write != nil:
		c.ledger.add(e)
	case e.Edit != nil:
		c.edits.add(e)
	case e.Fault != nil:
		c.faults = append(c.faults, e)
	}
}

func (c *checker) event(e Event) {
	switch {
	case e.Write != nil:
		c.request(e, &c.report.Writes)
		c.write(e)
	case e.Read != nil:
		c.request(e, &c.report.Queries)
		c.read(e)
	case e.Status != nil:
		c.status(e)
	case e.Doomed != nil:
		c.doomed(e)
	case e.Ruled != nil:
		c.ruled(e)
	case e.Edit != nil:
		c.edited(e)
	case e.Limited != nil:
		c.limited(e)
	case e.Flood != nil:
		c.flooded(e)
	case e.Heals != nil:
		c.report.Heals = e.Heals
	case e.Step != nil:
		c.step(e)
	case e.Fault != nil && !e.Fault.Episode:
		c.report.Faults[e.Fault.Name]++
	}
}

func (c *checker) violate(e Event, promise Promise, format string, args ...any) {
	if c.report.Broken[promise]++; c.report.Broken[promise] > maxExamples {
		return
	}
	v := Violation{Promise: promise, At: c.run.Began.Add(e.Start).UTC(), Took: e.End - e.Start, Node: e.Node, Detail: fmt.Sprintf(format, args...)}
	if e.Read != nil {
		v.Detail = fmt.Sprintf("%s: %s: %s", e.Read.Tenant, e.Read.path(c.run.ID), v.Detail)
	}
	c.report.Violations = append(c.report.Violations, v)
}

// statusCode checks that of a request which is valid.
func (c *checker) statusCode(e Event) {
	if c.shed(e) {
		c.report.Shed[strconv.Itoa(e.Code)]++
	} else if e.Code != 0 && !e.succeeded() && e.Code != http.StatusServiceUnavailable {
		c.violate(e, ClearReplies, "HTTP %d: %s", e.Code, e.Error)
	}
}

// request counts a write or a query, and checks its status code.
func (c *checker) request(e Event, share *Share) {
	if c.statusCode(e); !e.Load {
		return
	}
	share.count(e.served())
	if !e.served() {
		c.report.Failures[outcome(e)]++
	}
	if c.tolerated(e) && !c.shed(e) {
		c.report.Tolerated.count(e.served())
		if !e.served() && len(c.report.Unexcused) < maxExamples {
			c.report.Unexcused = append(c.report.Unexcused, fmt.Sprintf("%v to %v, %s: %s: %s", e.Start, e.End, e.Node, outcome(e), e.Error))
		}
	}
}

func outcome(e Event) string {
	switch {
	case e.Code == 0:
		return "no reply"
	case e.Write != nil:
		return "write refused"
	case e.succeeded():
		return "partial answer"
	}
	return "query refused"
}

// tolerated says that nothing that was done to the cluster excuses it from serving a request.
func (c *checker) tolerated(e Event) bool {
	return c.run.Faults && !slices.ContainsFunc(c.faults, func(f Event) bool {
		return f.Fault.Episode && f.Start <= e.End && e.Start <= f.End && (!f.Fault.Tolerated || slices.Contains(f.Fault.Victims, e.Node))
	})
}

func (c *checker) write(e Event) {
	w := e.Write
	if w.Shortfall != "" {
		c.violate(e, ClearReplies, "%s: HTTP %d: %s", w.Protocol, e.Code, w.Shortfall)
	}
	if !e.succeeded() {
		return
	}
	form := string(w.Protocol)
	if len(w.Scrapes) > 0 && w.Scrapes[0].Histogram {
		form += " histograms"
	}
	c.report.SavedBy[form]++
}

func (c *checker) read(e Event) {
	r := e.Read
	switch {
	case r.Malformed != "":
		c.violate(e, ClearReplies, "HTTP %d: %s", e.Code, r.Malformed)
		return
	case !e.succeeded():
		return
	case r.IsPartial && !r.Partial:
		c.violate(e, ClearReplies, "the answer is partial, which the query did not allow: %q", r.Warnings)
	case r.IsPartial && len(r.gaps()) == 0:
		c.violate(e, ClearReplies, "a partial answer states no gap: %q", r.Warnings)
	}
	if r.IsPartial {
		c.report.PartialChecked++
	}
	rows := c.ledger.rowsFor(c.run.ID, e)
	for _, series := range rows {
		c.report.RowsChecked += len(series)
	}
	if w := judge(c.run.ID, r, rows); w != nil {
		if !e.Load && w.promise == NeverShort { // the cluster has converged, so the row is gone
			w.promise = NeverLost
		}
		c.violate(e, w.promise, "%s", w.detail)
	}
}

func (c *checker) status(e Event) {
	s := e.Status
	if !e.succeeded() {
		return
	}
	if c.report.FirstShards == 0 {
		c.report.FirstShards = s.Shards
	}
	c.report.MostShards, c.report.MostStandIns = max(c.report.MostShards, s.Shards), max(c.report.MostStandIns, s.StandIns)
	c.report.MostShelves = max(c.report.MostShelves, s.Shelves)
	c.report.Moving.count(s.BytesToMove > 0)
	switch {
	case s.ThreeCopies && s.Holes+s.Doubts > 0,
		s.Converged && s.Holes+s.Doubts+s.StandIns+s.Moves > 0, s.Converged != (len(s.Reasons) == 0):
		c.violate(e, HonestStatus, "it contradicts itself: %+v", *s)
	case c.run.Faults && s.Holes+s.Doubts > 0:
		c.violate(e, HonestStatus, "it reports a loss, though a copy of every row survives: %+v", *s)
	}
	if !s.Converged {
		return
	}
	var seats int
	for _, n := range s.Nodes {
		down := func(f Event) bool { return slices.Contains(f.Fault.Down, n.URL) && f.Start < e.Start && e.End < f.End }
		if !slices.ContainsFunc(c.faults, down) {
			seats += n.Shards
		}
	}
	if seats != replicas*s.Shards {
		c.violate(e, HonestStatus, "converged, but running nodes have %d seats of %d shards: %v", seats, s.Shards, s.Nodes)
	}
}

func (c *checker) step(e Event) {
	switch {
	case e.Error != "":
		c.violate(e, e.Step.Promise, "%s: %s", e.Step.Name, e.Error)
	case e.Step.Name == convergeStep:
		c.report.Convergences = append(c.report.Convergences, (e.End - e.Start).Round(time.Millisecond))
	case strings.HasPrefix(e.Step.Name, sweepStep):
		c.report.Sweeps++
	}
}

// conclude fails a record that shows too little to mean anything.
func (c *checker) conclude(minServed float64) {
	r := &c.report
	r.Run = *c.run
	for _, s := range c.ledger.entries {
		if s.saved != never {
			r.RowsSaved += jobSeries
		}
	}
	if r.Writes.Served == 0 || r.Queries.Served == 0 || min(r.Writes.Ratio(), r.Queries.Ratio()) < minServed {
		c.violate(Event{}, Serves, "%v of writes and %v of queries, where %g%% are required", r.Writes, r.Queries, 100*minServed)
	}
	if r.Tolerated.Ratio() < toleratedShare {
		c.violate(Event{}, Serves, "%v of those that no fault excuses, where %g%% are required", r.Tolerated, 100*toleratedShare)
	}
	if c.recordings != nil {
		c.slots(*c.recordings)
	}
	if c.run.Rests && r.SlotsChecked == 0 {
		c.violate(Event{}, RulesAreRight, "the run rested, and yet no slot was checked")
	}
	if len(c.edits.writes) > 0 && (r.HiddenChecked == 0 || r.LimitChanges == 0) {
		c.violate(Event{}, Serves, "%d deleted rows were seen to be hidden, and %d limits were set", r.HiddenChecked, r.LimitChanges)
	}
	if len(r.Convergences) == 0 {
		c.violate(Event{}, Converges, "the cluster was never seen to converge")
	}
	if r.Sweeps == 0 {
		c.violate(Event{}, NeverLost, "the rows were never read back")
	}
}
