// Package drawn draws rule groups and their inputs at random, and checks what a cluster makes of them against Prometheus's rule manager.
package drawn

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Each service has a group with some of these rules, in which SERVICE selects its series. So all groups share their rules' names.
var drawnRules = []string{`
      - record: service:load
        expr: |
          sum by (service) (
            load{SERVICE}   # of all pods
          )
      - record: service:load:peak
        expr: max_over_time(service:load{SERVICE}[20s])
      - alert: Peaked
        expr: >-
          service:load:peak{SERVICE}
            > 14
        labels: *ticket`, `
      - {record: "pod:busiest", expr: 'topk(1, load{SERVICE})', labels: {rank: 1}}`, `
      - {record: service:rate, expr: 'max by (service) (deriv(load{SERVICE}[15s])) > 0', labels: {way: up}}
      - {record: service:rate, expr: 'min by (service) (deriv(load{SERVICE}[15s])) < 0', labels: {way: down}}`, `
      - record: total
        expr: (total{SERVICE} + 1) or max by (service) (load{SERVICE}) * 0 unless on (service) total{SERVICE}`, `
      - alert: High
        expr: load{SERVICE} > 5
        for: WAIT
        keep_firing_for: KEEP
        labels:
          <<: *ticket
          severity: page
          half: '{{ if eq $labels.pod "0" }}first{{ else }}second{{ end }}'
        annotations:
          summary: "{{ $labels.service | toUpper }} is at {{ $value | humanize }}"
          pods: |
            {{ range printf "load{service='%s'}" $labels.service | query | sortByLabel "pod" -}}
              {{ .Labels.pod }}={{ .Value }};
            {{- end }}
      - {record: alerting, expr: 'count by (service) (ALERTS{SERVICE,alertname="High"})'}`,
}

// longestRange is more than any of those rules reads of an input.
const longestRange = 20 * time.Second

const drawnHeader = `# Anchors may be defined anywhere.
groups:
  - name: anchors
    rules:
      - alert: Never
        expr: vector(0) > 0
        labels: &ticket {severity: ticket, team: ops, paged: no}
`

// drawnIntervals all divide the last.
var drawnIntervals = []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second, 12 * time.Second}

// ReadersWait is how long after an outage's wait the last rule may resume. It reads a recording of a recording, which may be
// any group's. Each of those steps takes up to an interval and an offset.
const ReadersWait = 2 * (12 + 3) * time.Second

// Home is where groups are loaded, which decides when they are due.
type Home struct{ Tenant, Namespace string }

// phaseOf returns how many milliseconds past a multiple of its interval a group is due.
func (p Home) phaseOf(group string, interval time.Duration) int64 {
	id := xxh3.HashString128(p.Tenant + "\x00" + p.Namespace + "\x00" + group).Bytes()
	head := labels.FromStrings(rows.MetricName, fmt.Sprintf("group1:%x", id), "tenant", p.Tenant, "namespace", p.Namespace, "group", group)
	return int64(rows.NewSeries(rows.AnnexOf(p.Tenant), rows.EncodeLabels(head)).Key.Lo % uint64(interval.Milliseconds()))
}

// InStep returns names of groups that are due at the same instants, as some of any few hundred are.
func (p Home) InStep(n int, interval time.Duration) (names []string) {
	for i := 0; len(names) < n; i++ {
		if name := fmt.Sprint("g", i); p.phaseOf(name, interval) == 300 {
			names = append(names, name)
		}
	}
	return names
}

// Groups are a rule file and the series that it reads.
type Groups struct {
	File   string
	Inputs Inputs
	// The inputs begin at Begin, and cease to change after Changing. Both must be set before they are read.
	Begin    time.Time
	Changing time.Duration
	place    Home
	// texts has each group's part of the file, by its name.
	texts map[string]string
}

// Draw returns groups of which half are due at the same instants.
func Draw(random *rand.Rand, place Home, n int) *Groups {
	g := &Groups{place: place, texts: map[string]string{}}
	var file strings.Builder
	file.WriteString(drawnHeader)
	names := place.InStep(n/2, drawnIntervals[len(drawnIntervals)-1])
	for len(names) < n {
		names = append(names, fmt.Sprint("s", random.Uint32()))
	}
	oneOf := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	for _, name := range names {
		for pod := range 2 {
			seed, lasts := random.Uint64(), 5+random.Int64N(25)
			g.Inputs = append(g.Inputs, Input{Labels: labels.FromStrings(rows.MetricName, "load", "service", name, "pod", fmt.Sprint(pod)), Value: func(at time.Time) float64 {
				if v := rand.NewPCG(seed, uint64(int64(min(at.Sub(g.Begin), g.Changing)/time.Second)/lasts)).Uint64() % 12; v < 11 && !at.Before(g.Begin) {
					return float64(v) + float64(pod)/4
				}
				return math.NaN()
			}})
		}
		begins := file.Len()
		fmt.Fprintf(&file, "  - name: %s\n    interval: %v\n%s    rules:", name, drawnIntervals[random.IntN(len(drawnIntervals))],
			oneOf("", "", "    query_offset: 3s\n", "    labels: {team: payments}\n", "    limit: 2\n"))
		fill := strings.NewReplacer("SERVICE", fmt.Sprintf("service=%q", name), "WAIT", oneOf("0s", "5s", "12s"), "KEEP", oneOf("0s", "0s", "15s"))
		for _, i := range random.Perm(len(drawnRules))[:1+random.IntN(2)] {
			file.WriteString(fill.Replace(drawnRules[i]))
		}
		file.WriteString("\n")
		g.texts[name] = file.String()[begins:]
	}
	g.File = file.String()
	return g
}

// MostSeries returns how many the inputs and the recording rules can have. Each of those rules has one, or with topk one for either pod.
func (g *Groups) MostSeries() int {
	return len(g.Inputs) + strings.Count(g.File, "record: ") + strings.Count(g.File, "topk(")
}
