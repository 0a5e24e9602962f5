package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Call is one request, or one query from within the node. Its selections share one budget and one list of gaps.
type Call struct {
	// The exported fields may be changed until the call runs.

	// Texts is all its PromQL.
	Texts []string
	// Partial allows an answer with gaps.
	Partial bool
	// NoCache has every step evaluated from the rows.
	NoCache bool
	// Timeout may lower the tenant's limit.
	Timeout time.Duration
	// ParseFilters, if set, gives the filters of all its selectors. It is called once their text has been paid for.
	ParseFilters func() (Filters, error)

	engine *Engine
	// origin is the context of whoever asks.
	origin context.Context
	reader *query.Reader
	tenant string
	// ofRule says that the ruler asks.
	ofRule bool
	// tenants is set if it reads several, and mixedPairs if those differ in how they join twins.
	tenants    []View
	mixedPairs bool
	// replicaLabel tells the twins of a pair of agents apart. If it is empty, they are not joined.
	replicaLabel string
	*budget
	// place is one of places, and turn one of shares. They belong to the caller's own task.
	shares *pace.Shares
	places *pace.Places
	place  pace.Place
	turn   pace.Turn
	// mu guards the findings' notes, gaps and conflicts.
	mu sync.Mutex
	findings
}

// findings belong to one attempt at a call.
type findings struct {
	piece
	stats Stats
	// terms is the size of the call's PromQL, which it is charged for. filters is part of that.
	terms   int
	filters Filters
	// windows has those of the selectors that need only some rows, by their first matchers.
	windows map[*labels.Matcher]*scan.Windows
	// uses says how each selector is looked at, by its first matcher.
	uses map[*labels.Matcher]use
	// lookback is the statement's, in milliseconds.
	lookback int64
	// patterns has the expressions of its label_replace.
	patterns   map[string]*pattern.Regexp
	relabelled relabelled
	infoReads  infoReads
	// lastJoined is the latest twins that a function has looked at. No others keep decoded rows.
	lastJoined *pairs.Joined
	// apart has the first matchers of the selectors whose twins are not joined.
	apart []*labels.Matcher
	// selected has the series of each selector, by its first matcher. Some stand for pushed-down results.
	selected map[*labels.Matcher]*selected
	// unselected counts the selectors that the engine has yet to name. When it has named all and they are read, allRead is called.
	unselected int
	allRead    func(error)

	// noteOrder is nil until two parts of the query have had the same note.
	noteOrder noteOrder
	// notes has the warnings and infos of work that was done in the engine's place.
	notes           annotations.Annotations
	gaps            query.Gaps
	conflicts       rows.Conflicts
	warnings, infos []string
}

// NewCall returns a call that asks for nothing but the tenant's defaults. The caller must finish it.
func (e *Engine) NewCall(ctx context.Context, tenant string) *Call {
	limits := e.cfg.Limits(tenant)
	c := &Call{
		engine: e, origin: query.AsOneRead(ctx), reader: e.cfg.Reader, tenant: tenant,
		budget: e.usage.newBudget(tenant, limits), shares: e.cfg.Shares, places: e.places, turn: e.cfg.Shares.Turn(tenant),
	}
	c.Timeout = c.limits.Timeout
	c.JoinTwins(!c.limits.SeparateReplicas)
	return c
}

// JoinTwins says whether a pair of agents counts once.
func (c *Call) JoinTwins(join bool) {
	c.replicaLabel = ""
	if join {
		c.replicaLabel = cmp.Or(c.limits.ReplicaLabel, pairs.DefaultLabel)
	}
}

// Reader returns what the call reads from.
func (c *Call) Reader() *query.Reader { return c.reader }

// Turn returns the turn at the processors of the caller's own task.
func (c *Call) Turn() *pace.Turn { return &c.turn }

// NewTurn returns a turn for another task that works for the call.
func (c *Call) NewTurn() pace.Turn { return c.shares.Turn(c.tenant) }

// Gaps returns what the answer may lack.
func (c *Call) Gaps() query.Gaps { return c.gaps }

// Warn adds a warning to the answer.
func (c *Call) Warn(warning string) { c.warnings = append(c.warnings, warning) }

// Notes returns the answer's warnings, with its gaps first, and its infos.
func (c *Call) Notes() (warnings, infos []string) {
	return slices.Concat(c.gaps.Strings(), c.warnings), c.infos
}

// Finish gives back all that the call holds.
func (c *Call) Finish() {
	c.turn.End()
	c.place.Leave()
	c.release()
}

// Run makes attempts at the call until one does not give way. After an error, nothing has been sent.
func (c *Call) Run(attempt func() error) error {
	for {
		if err := sched.Catch(catching, attempt); err == nil || !c.hasGivenWay() {
			return err
		}
		c.findings = findings{}
		c.place.Leave()
		c.requeue()
	}
}

// Begin starts an attempt at a call that has selectors. The first admits the call, and starts its clock.
func (c *Call) Begin() (context.Context, error) {
	if !c.admitted {
		timeout := min(c.Timeout, c.limits.Timeout)
		c.origin, c.stop = context.WithTimeoutCause(c.origin, timeout, timeoutError(timeout))
	}
	return c.BeginUntimed()
}

// BeginUntimed is Begin for a call that may take as long as its caller likes.
func (c *Call) BeginUntimed() (context.Context, error) {
	if !c.admitted {
		if err := c.admit(); err != nil {
			return nil, err
		}
		c.life = c.origin
		if err := c.awaitPlace(); err != nil {
			return nil, err
		}
	}
	ctx := c.beginAttempt()
	return ctx, c.chargeText(ctx)
}

// Commit is the last point at which a call with a large answer can start again. From then on, cut may be called to break
// the answer off. It leaves its place to its tenant's next query.
func (c *Call) Commit(cut func()) error {
	if err := c.commit(cut); err != nil {
		return err
	}
	c.place.Leave()
	return nil
}

// Request returns a selection of the call's tenant, on its budget.
func (c *Call) Request(minT, maxT int64) query.Request {
	return query.Request{Tenant: c.tenant, MinTime: minT, MaxTime: maxT, Partial: c.Partial, NoCache: c.NoCache, Charge: c.charge}
}

// NoteGaps adds to what the answer may lack.
func (c *Call) NoteGaps(gaps query.Gaps) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gaps.Merge(gaps)
}

// Stats says what a query took. Its fields have the names and meanings of Prometheus's.
type Stats struct {
	Timings struct {
		EvalTotalTime float64 `json:"evalTotalTime"`
		ExecTotalTime float64 `json:"execTotalTime"`
	} `json:"timings"`
	Samples struct {
		TotalQueryableSamples int64 `json:"totalQueryableSamples"`
		SamplesRead           int64 `json:"samplesRead"`
		PeakSamples           int64 `json:"peakSamples"`
	} `json:"samples"`
}

// Stats returns those of the query that the call has evaluated.
func (c *Call) Stats() Stats { return c.stats }

// SamplesRead returns how many the call has read so far. Any task may ask.
func (c *Call) SamplesRead() int64 { return c.samplesRead.Load() }

func (c *Call) count(samples pushdown.Counts) {
	c.samplesRead.Add(max(samples.Read, 0))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stats.Samples.SamplesRead += samples.Read
	c.stats.Samples.TotalQueryableSamples += samples.Used
}

// noteStats adds the engine's counts to the replicas'.
func (c *Call) noteStats(q promql.Query, took time.Duration) {
	own, all := q.Stats().Samples, &c.stats.Samples
	all.SamplesRead, all.TotalQueryableSamples = max(all.SamplesRead+own.SamplesRead, 0), max(all.TotalQueryableSamples+own.TotalSamples, 0)
	all.PeakSamples = max(int64(own.PeakSamples), c.add(query.Cost{}).Points)
	c.stats.Timings.EvalTotalTime, c.stats.Timings.ExecTotalTime = took.Seconds(), took.Seconds()
}
