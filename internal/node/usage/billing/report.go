package billing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// maxDays and maxLines bound a report.
	maxDays, maxLines = 400, 1_000_000
	// maxNotes is how many a day may have.
	maxNotes = 20
)

// ErrBadRequest refuses one that no report can answer.
var ErrBadRequest = errors.New("no usage can be shown")

// Request selects the days from From to To, and some tenants or all.
type Request struct {
	// From is the first of To's month if it is nil, and To is today.
	From, To *extent.Day
	Tenants  []string
	// Sum asks for one line for each tenant.
	Sum bool
}

// Report is what tenants have used, by day and then by name.
type Report struct {
	From  extent.Day `json:"from"`
	To    extent.Day `json:"to"`
	Lines []Line     `json:"usage"`
	// Notes say what the figures may lack.
	Notes []Note `json:"incomplete"`
}

// Line is one tenant's usage on one day, or without a Day on all.
type Line struct {
	Day          string  `json:"day,omitempty"`
	Tenant       string  `json:"tenant"`
	Rows         int64   `json:"rows"`
	ActiveSeries int64   `json:"active_series"`
	StoredBytes  int64   `json:"stored_bytes"`
	Queries      int64   `json:"queries"`
	QuerySeconds float64 `json:"query_seconds"`
	// Complete is false if a note concerns it. The figures may then be too low.
	Complete bool `json:"complete"`
}

// Note says what the figures of some days may lack.
type Note struct {
	From extent.Day `json:"from"`
	To   extent.Day `json:"to"`
	Text string     `json:"text"`
}

// Report saves what the nodes have counted so far, if the request concerns that, and reads the usage.
func (s *Service) Report(ctx context.Context, req Request) (*Report, error) {
	now := s.now()
	today := extent.DayOf(now)
	report, err := req.begin(today)
	if err != nil {
		return nil, err
	}
	latest := &round{}
	if report.To >= today-1 {
		if latest, err = s.catchUp(ctx); err != nil {
			return nil, err
		}
	}
	known := map[extent.Day][]string{}
	if recent(report.To, now) {
		if known[today] = s.unheard(ctx, latest); recent(today-1, now) {
			known[today-1] = known[today]
		}
	}
	return report, s.cfg.Rows.fill(ctx, report, req, latest.Got, known)
}

// unheard returns a note for each node that a round lacks. Only control is sure to know of one that has just joined.
func (s *Service) unheard(ctx context.Context, r *round) (notes []string) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, takeTimeout)
	defer cancel()
	var nodes []quorum.NodeID
	for _, n := range s.cfg.Nodes() {
		nodes = append(nodes, n.ID)
	}
	if o, err := s.cfg.Overview(ctx); err != nil || !o.Formed || o.Rebuilding {
		notes = append(notes, "control did not name the nodes, so it may lack what a new one has served")
	} else {
		for _, n := range o.Nodes {
			if !n.Node.Forgotten {
				nodes = append(nodes, n.Node.ID)
			}
		}
	}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		if _, answered := r.Got[node]; !answered {
			notes = append(notes, fmt.Sprintf("%s did not answer, so it may lack what that node has served lately", node))
		}
	}
	return notes
}

// begin returns a report that has only its days.
func (req Request) begin(today extent.Day) (*Report, error) {
	r := &Report{To: today, Lines: []Line{}, Notes: []Note{}}
	if req.To != nil {
		r.To = min(*req.To, today)
	}
	if r.From = r.To - extent.Day(timeOf(r.To.Start()).Day()-1); req.From != nil {
		r.From = *req.From
	}
	switch {
	case r.From > r.To:
		return nil, fmt.Errorf("%w: the first day, %v, is after the last, %v", ErrBadRequest, r.From, r.To)
	case r.To-r.From >= maxDays:
		return nil, fmt.Errorf("%w: a report has at most %d days", ErrBadRequest, maxDays)
	}
	return r, nil
}

// totals has figures by tenant.
type totals map[string]*[columns]int64

func (t totals) add(tenant string, figures [columns]int64) {
	sum := t[tenant]
	if sum == nil {
		sum = new([columns]int64)
		t[tenant] = sum
	}
	for c, v := range figures {
		if c < colSeries {
			sum[c] += v
		} else {
			sum[c] = max(sum[c], v)
		}
	}
}

// dayBooks is what the books of one day have together.
type dayBooks struct {
	totals   totals
	nodes    []quorum.NodeID
	clusters []quorum.ClusterID
	spans    []span
	seen     []sighting
	sampled  quality
	lacks    []string
	crowded  bool
}

func (rs Rows) readDay(ctx context.Context, day extent.Day, wanted func(tenant string) bool) (d dayBooks, err error) {
	d.totals = totals{}
	d.lacks, err = rs.read(ctx, day, func(r *record) {
		d.nodes, d.spans, d.sampled = append(d.nodes, r.Nodes...), append(d.spans, r.Spans...), max(d.sampled, r.Sampled)
		d.seen = append(d.seen, r.Seen...)
		if r.Cluster != 0 && !slices.Contains(d.clusters, r.Cluster) {
			d.clusters = append(d.clusters, r.Cluster)
		}
		for i, tenant := range r.Tenants {
			if wanted(tenant) {
				var figures [columns]int64
				for c := range figures {
					figures[c] = r.Columns[c][i]
				}
				d.totals.add(tenant, figures)
			}
		}
		if slices.Contains(r.Tenants, Others) {
			d.crowded = true
		}
	})
	if err != nil {
		err = fmt.Errorf("the usage of %v cannot be read: %w", day, err)
	}
	return d, err
}

// notes returns all that the day may lack.
func (d *dayBooks) notes(before *dayBooks, present map[quorum.NodeID]mark) []string {
	notes := d.lacks
	switch {
	case len(d.spans) == 0:
		return append(notes, "no requests were recorded, as before a cluster has begun")
	case d.sampled == noSample:
		notes = append(notes, "active series and stored bytes were not counted")
	case d.sampled == shortSample:
		notes = append(notes, "active series and stored bytes were counted only while some node was away or lacked rows")
	}
	if d.crowded {
		notes = append(notes, fmt.Sprintf("the tenants past the first %d are counted as %s", maxTenants, Others))
	}
	if !entersFrom(before.spans, d.spans) {
		notes = append(notes, "counting was not under way when the day began, so it lacks anything that was served earlier, as by a lost site")
	}
	// Nothing shows whether the source of a backup ran on. After a step back to 0.8.0 no book names a cluster.
	if len(d.clusters) > 0 && slices.ContainsFunc(before.clusters, func(c quorum.ClusterID) bool { return !slices.Contains(d.clusters, c) }) {
		notes = append(notes, "it may lack what another cluster served, whose restored usage ends on the day before")
	}
	return slices.Concat(notes, gapsOf(d.nodes, d.spans, before.spans, present), unheardOf(d.seen, slices.Concat(before.spans, d.spans)))
}

// fill gives a report its lines and notes, of which some are known already.
func (rs Rows) fill(ctx context.Context, r *Report, req Request, present map[quorum.NodeID]mark, known map[extent.Day][]string) error {
	named := map[string]bool{}
	for _, name := range req.Tenants {
		named[name] = true
	}
	last, err := rs.readDay(ctx, r.From-1, func(string) bool { return false })
	if err != nil {
		return err
	}
	sums := totals{}
	for day := r.From; day <= r.To; day++ {
		d, err := rs.readDay(ctx, day, func(tenant string) bool { return len(named) == 0 || named[tenant] })
		if err != nil {
			return err
		}
		notes := slices.Concat(known[day], d.notes(&last, present))
		if r.note(day, notes); !req.Sum {
			r.list(day.String(), d.totals, len(notes) == 0)
		} else {
			for tenant, figures := range d.totals {
				sums.add(tenant, *figures)
			}
		}
		if last = d; len(r.Lines)+len(sums) > maxLines {
			return fmt.Errorf("%w: a report has at most %d lines; ask for fewer days or tenants, or for sums", ErrBadRequest, maxLines)
		}
	}
	r.list("", sums, len(r.Notes) == 0)
	return nil
}

// note adds a day's notes. One that repeats the last extends it.
func (r *Report) note(day extent.Day, texts []string) {
	if len(texts) > maxNotes {
		texts = append(texts[:maxNotes], fmt.Sprintf("and %d more", len(texts)-maxNotes))
	}
	for _, text := range texts {
		if n := len(r.Notes); n > 0 && r.Notes[n-1].Text == text && r.Notes[n-1].To >= day-1 {
			r.Notes[n-1].To = day
		} else {
			r.Notes = append(r.Notes, Note{day, day, text})
		}
	}
}

func (r *Report) list(day string, t totals, complete bool) {
	for _, tenant := range slices.Sorted(maps.Keys(t)) {
		f := t[tenant]
		r.Lines = append(r.Lines, Line{
			Day: day, Tenant: tenant, Rows: f[colRows], ActiveSeries: f[colSeries], StoredBytes: f[colBytes],
			Queries: f[colQueries], QuerySeconds: float64(f[colQueryMillis]) / 1000, Complete: complete,
		})
	}
}
