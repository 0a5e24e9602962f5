package history

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

const (
	// errorBytes is how much of a failure's text is recorded.
	errorBytes = 600
	idleConns  = 64 // for each node
)

// Target is a cluster as its clients see it.
type Target struct {
	URLs []string
	// Tenants has each tenant's tokens, which are empty without authentication.
	Tenants    map[string]Tokens
	AdminToken string
	TLS        *tls.Config
	// Timeout bounds one request.
	Timeout time.Duration
}

// Trust reads the cluster's certificate authority and admin token. Either path may be empty.
func (t *Target) Trust(caFile, adminTokenFile string) (err error) {
	if caFile != "" {
		if t.TLS, err = creds.ClientTLS(caFile); err != nil {
			return err
		}
	}
	if adminTokenFile == "" {
		return nil
	}
	token, err := textfile.Read(adminTokenFile)
	t.AdminToken = string(bytes.TrimSpace(token))
	return err
}

// Tokens are one tenant's credentials.
type Tokens struct {
	Read  string `json:"read"`
	Write string `json:"write"`
}

// Tenants returns n tenants that have no tokens.
func Tenants(n int) map[string]Tokens {
	tenants := map[string]Tokens{}
	for i := range n {
		tenants["history-"+strconv.Itoa(i)] = Tokens{}
	}
	return tenants
}

// client makes requests, and records each one. It is safe for concurrent use.
type client struct {
	Target
	run    string
	http   *http.Client
	record *recorder
	silent sync.Map // has the URLs whose last request got no reply
}

func newClient(target Target, run string, record *recorder) *client {
	transport := &http.Transport{TLSClientConfig: target.TLS, MaxIdleConnsPerHost: idleConns}
	return &client{Target: target, run: run, record: record, http: &http.Client{Transport: transport, Timeout: target.Timeout}}
}

// patient returns a client for commands. One that was given up on could take effect after the next, so it waits for each reply.
func (c *client) patient() *client {
	return &client{Target: c.Target, record: c.record, http: &http.Client{Transport: c.http.Transport}}
}

type request struct {
	method, path, tenant, token string
	contentType, encoding       string
	body                        []byte
}

type reply struct {
	code   int
	header http.Header
	body   []byte
}

// order returns the nodes at random. Only the steady load tries a silent one as readily as any other.
func (c *client) order(load bool) []string {
	var first, last []string
	for _, i := range rand.Perm(len(c.URLs)) {
		if _, silent := c.silent.Load(c.URLs[i]); silent && !load {
			last = append(last, c.URLs[i])
		} else {
			first = append(first, c.URLs[i])
		}
	}
	return append(first, last...)
}

// call sends a request to a random node, fills in e, and returns the reply.
// Like a load balancer, it passes over nodes that refuse the connection.
func (c *client) call(ctx context.Context, e *Event, r request) (answer reply) {
	e.Start = c.record.now()
	var err error
	for _, e.Node = range c.order(e.Load) {
		if answer, err = c.exchange(ctx, e.Node, r); err != nil {
			c.silent.Store(e.Node, nil)
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			break
		}
	}
	if err != nil {
		e.Error = err.Error()
		return reply{}
	}
	wait, _ := strconv.Atoi(answer.header.Get("Retry-After"))
	e.Code, e.RetryAfter = answer.code, wait > 0
	c.silent.Delete(e.Node)
	if !e.succeeded() {
		e.Error = string(bytes.TrimSpace(answer.body[:min(len(answer.body), errorBytes)]))
	}
	return answer
}

func (e Event) succeeded() bool { return e.Code/100 == 2 }

func (c *client) exchange(ctx context.Context, node string, r request) (reply, error) {
	req, err := http.NewRequestWithContext(ctx, r.method, node+r.path, bytes.NewReader(r.body))
	if err != nil {
		return reply{}, err
	}
	if r.tenant != "" {
		req.Header.Set("X-Scope-OrgID", r.tenant)
	}
	if r.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	if r.body != nil {
		req.Header.Set("Content-Type", r.contentType)
	}
	if r.encoding != "" {
		req.Header.Set("Content-Encoding", r.encoding)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return reply{resp.StatusCode, resp.Header, body}, err
}

// write makes one attempt at a write, and says whether it was saved.
func (c *client) write(ctx context.Context, w Write, load bool) bool {
	r := w.request(c.run)
	r.token = c.Tenants[w.Tenant].Write
	e := Event{Write: &w, Load: load}
	if answer := c.call(ctx, &e, r); e.succeeded() {
		w.Shortfall = w.shortfall(answer)
	}
	c.record.add(e)
	return e.succeeded()
}

// read makes one attempt at a query, and returns why the answer is not whole, or nil.
func (c *client) read(ctx context.Context, q Query, load bool) error {
	e := Event{Read: &Read{Query: q}, Load: load}
	body := c.call(ctx, &e, request{method: http.MethodGet, path: q.path(c.run), tenant: q.Tenant, token: c.Tenants[q.Tenant].Read}).body
	var err error
	switch {
	case e.Code == 0:
	case q.Kind == Export && e.succeeded():
		err = e.Read.parseExport(body)
	default:
		err = e.Read.parseEnvelope(body, e.succeeded())
	}
	if err != nil {
		e.Read.Malformed = fmt.Sprintf("%v in %.*q", err, errorBytes, body)
	}
	c.record.add(e)
	if !e.served() {
		return fmt.Errorf("%s: HTTP %d: %s%v", e.Node, e.Code, e.Error, e.Read.Warnings)
	}
	return nil
}

// served says that a write was saved or a query answered whole.
func (e Event) served() bool { return e.succeeded() && (e.Read == nil || !e.Read.IsPartial) }

// status returns why a node does not call the cluster converged, or nil.
func (c *client) status(ctx context.Context) error {
	e := Event{Status: &Status{}}
	body := c.call(ctx, &e, request{method: http.MethodGet, path: "/admin/v1/status", token: c.AdminToken}).body
	if e.succeeded() {
		if err := json.Unmarshal(body, e.Status); err != nil {
			e.Error = err.Error()
		}
	}
	c.record.add(e)
	if !e.Status.Converged {
		return fmt.Errorf("%s: %s%q", e.Node, e.Error, e.Status.Reasons)
	}
	return nil
}

func seconds(millis int64) string { return fmt.Sprintf("%d.%03d", millis/1000, millis%1000) }

func (q Query) path(run string) string {
	endpoint, matches := map[Kind]string{Export: "export", SeriesList: "series", JobNames: "label/job/values", LabelNames: "labels"}[q.Kind]
	var form url.Values
	switch last := q.To + q.Offset; {
	case matches:
		form = url.Values{"match[]": {q.selector(run)}, "start": {seconds(q.From)}, "end": {seconds(q.To)}}
	case q.Steps == 0:
		endpoint, form = "query", url.Values{"query": {q.expression(run)}, "time": {seconds(last)}}
	default:
		first := last - int64(q.Steps-1)*q.window()
		endpoint = "query_range"
		form = url.Values{"query": {q.expression(run)}, "start": {seconds(first)}, "end": {seconds(last)}, "step": {fmt.Sprint(q.window(), "ms")}}
	}
	if q.Partial {
		form.Set("partial_response", "true")
	}
	return "/api/v1/" + endpoint + "?" + form.Encode()
}

// caveats are the fields by which an answer says that it is not whole.
type caveats struct {
	Error     string   `json:"error"`
	IsPartial bool     `json:"isPartial"`
	Warnings  []string `json:"warnings"`
}

func (r *Read) parseExport(body []byte) error {
	for text := range bytes.Lines(body) {
		var line struct {
			Series
			caveats
			ByIndex map[string]exportedHistogram `json:"histograms"`
		}
		switch err := json.Unmarshal(text, &line); {
		case err != nil:
			return err
		case line.Error != "":
			return errors.New("an export failed, and yet its connection ended cleanly")
		case line.IsPartial:
			r.IsPartial, r.Warnings = true, line.Warnings
		case len(line.Times) != len(line.Values):
			return errors.New("times and values differ in number")
		default:
			if err := line.takeHistograms(line.ByIndex); err != nil {
				return err
			}
			r.Series = append(r.Series, line.Series)
		}
	}
	return nil
}

// parseEnvelope reads a reply of Prometheus's API.
func (r *Read) parseEnvelope(body []byte, succeeded bool) error {
	var envelope struct {
		Status string
		Data   json.RawMessage
		caveats
	}
	if err := json.Unmarshal(body, &envelope); err != nil {
		return err
	}
	r.IsPartial, r.Warnings = envelope.IsPartial, envelope.Warnings
	switch {
	case succeeded != (envelope.Status == "success"), succeeded != (envelope.Error == ""):
		return errors.New("the envelope contradicts the status code")
	case !succeeded:
		return nil
	case r.Kind == JobNames || r.Kind == LabelNames:
		return json.Unmarshal(envelope.Data, &r.Names)
	case r.Kind == SeriesList:
		var sets []map[string]string
		err := json.Unmarshal(envelope.Data, &sets)
		for _, labels := range sets {
			r.Series = append(r.Series, Series{Labels: labels})
		}
		return err
	}
	return r.parseResult(envelope.Data)
}

// parseResult reads a vector or a matrix.
func (r *Read) parseResult(text []byte) error {
	var data struct {
		Result []struct {
			Metric             map[string]string
			Value, Histogram   *resultPoint
			Values, Histograms []resultPoint
		}
	}
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	for _, result := range data.Result {
		if result.Value != nil {
			result.Values = append(result.Values, *result.Value)
		}
		if result.Histogram != nil {
			result.Histograms = append(result.Histograms, *result.Histogram)
		}
		series := Series{Labels: result.Metric, Histograms: len(result.Histograms) > 0}
		for _, p := range append(result.Values, result.Histograms...) {
			seconds, timeErr := strconv.ParseFloat(string(p[0]), 64)
			value, valueErr := p.value(series.Histograms)
			if err := errors.Join(timeErr, valueErr); err != nil {
				return err
			}
			series.Times, series.Values = append(series.Times, int64(math.Round(seconds*1000))), append(series.Values, value)
		}
		r.Series = append(r.Series, series)
	}
	return nil
}
