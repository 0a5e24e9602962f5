package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A row does not say which rule wrote it. It is a rule's own if no other rule of the tenant writes such series at that time.

// output is what all the series of a rule have in common.
type output struct {
	name    string
	metrics []string
	// fixed has the labels that do not depend on its answer. An empty one is absent.
	fixed map[string]string
}

func outputOf(g *rulefile.Group, r *rulefile.Rule) output {
	fixed := g.LabelsOf(r)
	if r.Alert == "" {
		return output{string(r.Record), []string{string(r.Record)}, fixed}
	}
	maps.DeleteFunc(fixed, func(name, value string) bool { return name == stateLabel || strings.Contains(value, "{{") })
	fixed[labels.AlertName] = string(r.Alert)
	return output{string(r.Alert), alertMetrics, fixed}
}

func (o output) has(series labels.Labels) bool {
	for name, value := range o.fixed {
		if series.Get(name) != value {
			return false
		}
	}
	return slices.Contains(o.metrics, series.Get(rows.MetricName))
}

func (o output) overlaps(other output) bool {
	if !slices.Contains(other.metrics, o.metrics[0]) {
		return false
	}
	for name, value := range o.fixed {
		if theirs, fixed := other.fixed[name]; fixed && theirs != value {
			return false
		}
	}
	return true
}

// outline is what one version of a group writes, and when.
type outline struct {
	groups.Head
	schedule
	outputs []output
}

// directory has the outlines of a tenant's groups, for those that a node recalls or resumes at about the same time.
type directory struct {
	reading *sched.Semaphore
	// asked counts the calls for it, and used is the uptime of the last. Ruler.mu guards both.
	asked int
	used  time.Duration
	// outlines are in order, and were read after the call numbered read.
	outlines []outline
	read     int
	// standings are what their evaluators said at the uptime heard.
	standings map[source]standing
	heard     time.Duration
}

const (
	// directoryLife is how long a node keeps a directory that it does not use.
	directoryLife = time.Minute
	// outlinesAtOnce is how many groups are read at once for it.
	outlinesAtOnce = 32
)

// directoryOf returns a tenant's, and the number of this call for it.
func (r *Ruler) directoryOf(tenant string) (*directory, int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := cmp.Or(r.directories[tenant], &directory{reading: sched.NewSemaphore(r.rt, 1)})
	d.asked++
	r.directories[tenant], d.used = d, r.rt.Uptime()
	return d, d.asked
}

// outlinesOf returns those of a tenant's groups, from a whole reading that began after the call.
func (r *Ruler) outlinesOf(ctx context.Context, tenant string) ([]outline, error) {
	d, call := r.directoryOf(tenant)
	if err := d.reading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer d.reading.Release()
	if d.read >= call {
		return d.outlines, nil
	}
	_, last := r.directoryOf(tenant)
	outlines, err := r.readOutlines(ctx, tenant, d.outlines)
	if err == nil {
		d.outlines, d.read = outlines, last
	}
	return outlines, err
}

func (r *Ruler) readOutlines(ctx context.Context, tenant string, known []outline) (outlines []outline, _ error) {
	var doubts groups.Doubts
	heads, err := r.HeadsOf(ctx, groups.ID{Tenant: tenant}, &doubts)
	if err = cmp.Or(err, doubts.Refusal); err != nil {
		return nil, err
	}
	heads = slices.DeleteFunc(heads, func(h groups.Head) bool {
		i, found := slices.BinarySearchFunc(known, h.ID, outline.Compare)
		if found = found && known[i].Version == h.Version; found {
			outlines = append(outlines, known[i])
		}
		return found || h.Version.Deleted()
	})
	for some := range slices.Chunk(heads, outlinesAtOnce) {
		found, err := r.ReadGroups(ctx, some, &doubts)
		if err = cmp.Or(err, doubts.Refusal); err != nil {
			return nil, err
		}
		for _, g := range found {
			h := some[slices.IndexFunc(some, func(h groups.Head) bool { return h.ID == g.ID })]
			o := outline{Head: h, schedule: scheduleOf(h.Key, g.Group)}
			for i := range g.Rules {
				o.outputs = append(o.outputs, outputOf(g.Group, &g.Rules[i]))
			}
			outlines = append(outlines, o)
		}
	}
	slices.SortFunc(outlines, func(a, b outline) int { return a.Compare(b.ID) })
	return outlines, nil
}

// rival is another rule whose series may pass for those of a rule.
type rival struct {
	output
	schedule
	// source names one of another group.
	source source
}

type rivals []rival

// always has a slot at every time.
var always = schedule{interval: 1}

// rivalsOf returns those of a rule, in its own group and in the others. If those are unknown, any row may be a rival's.
func (g *group) rivalsOf(r *rule, others []outline, known bool) (found rivals) {
	if !known {
		return rivals{{output: r.output, schedule: always}}
	}
	for _, other := range g.rules {
		if other != r && other.overlaps(r.output) {
			found = append(found, rival{output: other.output, schedule: always})
		}
	}
	for _, o := range others {
		for j, other := range o.outputs {
			if other.name == r.name && o.ID != g.ID && other.overlaps(r.output) {
				found = append(found, rival{other, o.schedule, source{o.ID, j}})
			}
		}
	}
	return found
}

// writeAt reports whether any dates rows at a time.
func (all rivals) writeAt(at int64) bool {
	return slices.ContainsFunc(all, func(r rival) bool { return r.dates(at) })
}

func (all rivals) mayWrite(series labels.Labels, at int64) bool {
	return slices.ContainsFunc(all, func(r rival) bool { return r.dates(at) && r.has(series) })
}
