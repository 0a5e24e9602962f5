package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// saveTimeout is below the 30 s after which Prometheus gives up by default, so
// that its log shows our reason and not its own timeout.
const saveTimeout = 20 * time.Second

// protocol is one way of writing rows.
type protocol struct {
	name string
	// serve parses a request and saves its good rows.
	serve func(*request) error
	reply func(http.ResponseWriter, *http.Request, outcome)
}

// request is a write in progress.
type request struct {
	*http.Request
	response    http.ResponseWriter
	lease       lease
	lanes       lanes
	inLane      bool
	windowBytes int64 // of the lease, for zstd
	turn        *turn // nil unless it has been admitted
	quota       limits.Quota
	extraLabels []labels.Label
	filtered    bool
	// collector is nil until parsing begins. It is large, and thousands of requests may be waiting for their turn.
	collector *parse.Collector
	// outwait, if set, waits for a while after a shortage of memory, or says why not.
	outwait func(*shortage) error
	// mayBeAbandoned, if set, reports whether the sender may have given the collected rows up before a deletion that covers them.
	mayBeAbandoned func(*tenant.Policy) bool
	// What has been saved so far.
	samples, histograms, exemplars int
}

// outcome is how a write ended. Without a failure, every row that is not among
// the rejects is saved.
type outcome struct {
	saved   int
	rejects parse.Rejects
	failure *statusError
}

// statusError is why a request as a whole was refused or broke off.
type statusError struct {
	status     int
	text       string
	retryAfter time.Duration
}

func (f *statusError) Error() string { return f.text }

// setHeaders adds those that go with the status.
func (f *statusError) setHeaders(header http.Header) {
	if f.retryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(int((f.retryAfter+time.Second-1)/time.Second)))
	}
	if f.status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", `Basic realm="Stemma"`)
	}
}

func fail(status int, format string, args ...any) *statusError {
	return &statusError{status: status, text: fmt.Sprintf(format, args...)}
}

// unavailable is for everything that may pass. Clients retry only on a 503.
func unavailable(format string, args ...any) *statusError {
	f := fail(http.StatusServiceUnavailable, format, args...)
	f.retryAfter = time.Second
	return f
}

// writeHandler does what all protocols share.
func (s *server) writeHandler(p protocol) http.Handler {
	metrics := s.metrics.of(p.name)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		name := tenant.From(r.Context())
		q := &request{Request: r, response: w, lanes: s.lanes, lease: lease{budget: s.memory, tenant: name}}
		defer q.lease.release()
		defer q.endTurn()
		s.AwaitStart(r.Context())
		q.quota = s.Limits.Quota(name, began)

		err := cmp.Or(s.checkDeleted(r.Context(), name), q.readExtraLabels(), q.checkLimitsRead())
		if r.Method != http.MethodPost {
			w.Header().Set("Allow", http.MethodPost)
			err = fail(http.StatusMethodNotAllowed, "write with POST")
		}
		if err == nil {
			err = p.serve(q)
		}
		result := outcome{saved: q.samples + q.histograms, failure: asFailure(err)}
		if q.collector != nil {
			result.rejects = q.collector.Rejects()
			q.collector.Close()
		}
		if f := result.failure; f != nil {
			q.lease.release()
			q.endTurn()
			discardBody(w, r)
			s.Log.Debug("write failed", "protocol", p.name, "tenant", name, "status", f.status, "error", f.text)
			f.setHeaders(w.Header())
		}
		p.reply(w, r, result)
		metrics.observe(&result, time.Since(began))
		if s.NoteWrite != nil {
			s.NoteWrite(name, cmp.Or(result.failure, &statusError{}).status, result.rejects.Len())
		}
	})
}

// asFailure takes any other error for a parser's complaint about the body.
func asFailure(err error) *statusError {
	if f, ok := errors.AsType[*statusError](err); ok || err == nil {
		return f
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return unavailable("%v", err)
	}
	return fail(http.StatusBadRequest, "%.500v", err)
}

// despiteShortage takes a step that needs memory, and again while the request can wait for that.
func (q *request) despiteShortage(step func() error) error {
	for {
		err := step()
		short, ok := errors.AsType[*shortage](err)
		if !ok || q.outwait == nil {
			return err
		}
		if err := q.outwait(short); err != nil {
			return err
		}
	}
}

// beginParsing gives the request its collector.
func (s *server) beginParsing(q *request) {
	q.collector = parse.NewCollector(s.Table, s.rowLimits(q))
	q.collector.SetExtraLabels(q.extraLabels)
}

// rowLimits renews the request's quota and returns what its rows are held to now.
func (s *server) rowLimits(q *request) parse.Limits {
	q.quota = s.Limits.Quota(q.lease.tenant, time.Now())
	q.quota.Confined = q.filtered
	now, doubt := s.Now()
	if doubt != nil {
		doubt = unavailable("%v", doubt)
	}
	rowLimits := parse.Limits{
		Tenant:    q.lease.tenant,
		MinTime:   max(s.Horizon().Start(), s.Tenant(q.lease.tenant).From()),
		MaxTime:   now.Add(parse.MaxAhead).UnixMilli(),
		TimeDoubt: doubt,
		Quota:     q.quota,
		Reserve:   q.reserve,
	}
	if rule := s.Tenant(q.lease.tenant); rule.HeldBackByDeletion() {
		rowLimits.Reopened = rule.From() == rowLimits.MinTime
	}
	if blocking := s.Tenant(q.lease.tenant).Blocking(); len(blocking) > 0 {
		rowLimits.Blocking = &tenant.Sieve{Scopes: blocking}
	}
	if exempting := s.Tenant(q.lease.tenant).Exempting(); len(exempting) > 0 {
		rowLimits.Exempting = &tenant.Sieve{Scopes: exempting}
	}
	if s.Memos != nil {
		rowLimits.WantsMetadata = s.Memos.Wants
	}
	return rowLimits
}

// writeBody serves a protocol whose requests are read whole. A tenant that is over
// its rate is refused before its body takes any memory. The body is read before the wait for
// a turn, because only then does the server notice a sender that hangs up.
func (s *server) writeBody(q *request, encoding string, parse func(body []byte) error) error {
	if err := q.overRate(q.quota.Wait()); err != nil {
		return err
	}
	q.lease.linger = s.lingerer(q)
	body, err := q.readBody()
	if err != nil {
		return err
	}
	if err := s.awaitTurn(q, len(*body)/usualRowBytes); err != nil {
		q.free(body)
		return err
	}
	s.beginParsing(q)
	if err := q.parseBody(body, encoding, parse); err != nil {
		return err
	}
	// Bad rows count too, or a tenant could keep a node busy rejecting them.
	rejects := q.collector.Rejects()
	if err := q.takeRows(q.collector.Len() + rejects.Len()); err != nil {
		return err
	}
	return s.save(q)
}

// takeRows holds the rows collected to the tenant's limits on rows and series.
func (q *request) takeRows(count int) error {
	if err := q.confirmRelabelling(); err != nil {
		return err
	}
	return q.overRate(q.collector.Admit(q.writeContext(), count))
}

// checkLimitsRead keeps a node from storing what a list that it has yet to learn of would drop.
func (q *request) checkLimitsRead() error {
	if q.quota.Unread() {
		return unavailable("this node has not yet been able to read the tenants' limits; the rows can safely be sent again")
	}
	return nil
}

func (q *request) confirmRelabelling() error {
	if !q.collector.ConfirmRelabelling(q.writeContext()) {
		return unavailable("the tenant's relabelling has just changed, or this node cannot confirm it; the rows can safely be sent again")
	}
	return nil
}

func (q *request) overRate(wait time.Duration) error {
	if wait == 0 {
		return nil
	}
	f := fail(http.StatusTooManyRequests, "tenant %q is over the limit %s", q.lease.tenant, q.quota.DescribeRate())
	if f.retryAfter = wait; q.quota.MayBeOld() { // not every sender repeats after a 429
		f.status, f.text = http.StatusServiceUnavailable, f.text+", which this node cannot confirm"
	}
	return f
}

// save saves the rows collected so far, which the quota has been charged for.
func (s *server) save(q *request) error {
	batch, histograms := q.collector.Batch()
	defer q.collector.Clear()
	// Rows that get no exemption are refused below.
	var exempting tenant.Scopes
	if policy := s.Tenant(q.lease.tenant); q.mayBeAbandoned == nil || !q.mayBeAbandoned(policy) {
		policy.Exempt(batch)
		exempting = policy.Exempting()
	}
	if err := cmp.Or(s.checkRevoked(q.Request), s.checkBlocks(q), s.checkBatch(q, batch)); err != nil {
		q.quota.ReturnRows(q.Context(), batch.Len())
		return err
	}
	defer q.endTurn()
	if saved, err := s.writeByDays(q, batch); err != nil {
		q.quota.ReturnRows(q.Context(), batch.Len()-saved)
		return unavailable("the rows may not be saved, and can safely be sent again: %v", err)
	}
	if err := s.checkPolicy(q.lease.tenant, batch); err != nil {
		return err
	}
	q.samples += batch.Len() - histograms
	q.histograms += histograms
	if s.NoteSaved != nil {
		s.NoteSaved(q.lease.tenant, batch.Len())
	}
	if s.Memos != nil {
		memos := q.collector.Memos()
		memos.Exempt(exempting)
		q.exemplars += s.Memos.Add(q.lease.tenant, memos)
	}
	return nil
}

func (s *server) write(ctx context.Context, batch *rows.Batch) error {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	return s.Writer.Write(ctx, batch)
}

// replyText answers remote write and import. A failure wins over bad rows,
// because a client that gets a 400 does not send the good ones again.
func replyText(w http.ResponseWriter, _ *http.Request, o outcome) {
	switch {
	case o.failure != nil:
		http.Error(w, o.failure.text, o.failure.status)
	case o.rejects.Len() > 0:
		http.Error(w, o.summary(), http.StatusBadRequest)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

func (o *outcome) summary() string { return fmt.Sprintf("saved %d rows and %s", o.saved, &o.rejects) }
