package adminapi

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/redirect"
)

// maxErrorBytes is how much of a failed reply is read.
const maxErrorBytes = 64 << 10

// Client calls one node's admin API. A refusal is an *Error. It is safe for concurrent use.
type Client struct {
	// LongBytes is the size from which a block goes in pieces. Only tests set it.
	LongBytes int64

	base  string
	token string
	http  *http.Client
}

// NewClient returns a client for the node at addr, which is a URL or host:port.
// The admin token and tlsConfig may be empty and nil.
func NewClient(addr, token string, tlsConfig *tls.Config) *Client {
	switch {
	case strings.Contains(addr, "://"):
	case tlsConfig != nil:
		addr = "https://" + addr
	default:
		addr = "http://" + addr
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig, IdleConnTimeout: 30 * time.Second, MaxIdleConnsPerHost: 64, Protocols: new(http.Protocols)}
	// A call that is given up then takes its connection with it. outbound.Watched would also end an upload that waits for its turn.
	transport.Protocols.SetHTTP1(true)
	return &Client{base: strings.TrimSuffix(addr, "/"), token: token, http: &http.Client{Transport: transport, CheckRedirect: redirect.KeepMethod}}
}

// At returns a client with the same credentials for the node at another URL.
func (c *Client) At(url string) *Client { return &Client{c.LongBytes, url, c.token, c.http} }

// Metrics returns the node's own counters and gauges, each summed over its labels.
func (c *Client) Metrics(ctx context.Context) (map[string]float64, error) {
	body, err := c.send(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(body)
	sums := make(map[string]float64, len(families))
	for name, family := range families {
		for _, m := range family.GetMetric() {
			sums[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
	}
	return sums, err
}

// Status returns the state of the whole cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "status", nil)
}

// Parts returns the parts of the node that is called.
func (c *Client) Parts(ctx context.Context) (Parts, error) { return c.PartsOf(ctx, "") }

// PartsOf returns the parts of any node.
func (c *Client) PartsOf(ctx context.Context, node quorum.NodeID) (Parts, error) {
	return call[Parts](ctx, c, http.MethodGet, "parts", url.Values{"node": {string(node)}})
}

// Lineage returns a part's ancestors and descendants, across replicas.
func (c *Client) Lineage(ctx context.Context, part lineage.PartID) (Lineage, error) {
	return call[Lineage](ctx, c, http.MethodGet, "lineage/"+part.String(), nil)
}

// Holes returns the cluster's holes, doubts and accepted losses.
func (c *Client) Holes(ctx context.Context) (Holes, error) {
	return call[Holes](ctx, c, http.MethodGet, "holes", nil)
}

// Accept gives up on holes and doubts.
func (c *Client) Accept(ctx context.Context, req AcceptRequest) (Accepted, error) {
	form := url.Values{
		"id": req.IDs, "all": {strconv.FormatBool(req.All)},
		"reason": {req.Reason}, "dry_run": {strconv.FormatBool(req.DryRun)},
	}
	for name, t := range map[string]time.Time{"from": req.From, "to": req.To} {
		if !t.IsZero() {
			form.Set(name, t.Format(time.RFC3339Nano))
		}
	}
	return command[Accepted](ctx, c, "holes/accept", form)
}

// Job is work that a node can be told to do at once.
type Job string

// The jobs.
const (
	Flush   Job = "flush"
	Compact Job = "compact"
	Scrub   Job = "scrub"
	// ForcedCompact also merges what another replica lacks with what it has.
	ForcedCompact Job = "forced compact"
)

// Run has a node do a job, and returns when it is done. The empty node is the one called.
func (c *Client) Run(ctx context.Context, job Job, node quorum.NodeID) (Done, error) {
	form := url.Values{"job": {string(job)}, "node": {string(node)}}
	last, err := follow(ctx, c, JobPath, form, func(l jobLine) bool { return l != jobLine{} })
	switch {
	case err != nil:
		return Done{}, err
	case last.Done == nil:
		return Done{}, &Error{last.Code, last.Error}
	}
	return *last.Done, nil
}

// Flush returns once every row that the node has committed is in a part.
func (c *Client) Flush(ctx context.Context) error { return dropReply(c.Run(ctx, Flush, "")) }

// Compact returns once the node has merged all that the barrier allows, and split what is too large.
func (c *Client) Compact(ctx context.Context) error { return dropReply(c.Run(ctx, Compact, "")) }

// Scrub returns once the node has checked every part.
func (c *Client) Scrub(ctx context.Context) error { return dropReply(c.Run(ctx, Scrub, "")) }

func dropReply(_ Done, err error) error { return err }

// OkToStop says whether the nodes can stop together.
func (c *Client) OkToStop(ctx context.Context, nodes ...quorum.NodeID) (StopCheck, error) {
	form := url.Values{}
	for _, node := range nodes {
		form.Add("node", string(node))
	}
	return call[StopCheck](ctx, c, http.MethodGet, "ok-to-stop", form)
}

// OkToStopZone says whether all the nodes of a zone can stop together.
func (c *Client) OkToStopZone(ctx context.Context, zone string) (StopCheck, error) {
	return call[StopCheck](ctx, c, http.MethodGet, "ok-to-stop", url.Values{"zone": {zone}})
}

// OkToStopMachine says whether all the nodes of a machine can stop together.
func (c *Client) OkToStopMachine(ctx context.Context, machine string) (StopCheck, error) {
	return call[StopCheck](ctx, c, http.MethodGet, "ok-to-stop", url.Values{"machine": {machine}})
}

// Drain starts moving every shard off a node, or with undo lets it take shards again.
// The node is drained once its status no longer Holds anything.
func (c *Client) Drain(ctx context.Context, node quorum.NodeID, undo bool) (Done, error) {
	return command[Done](ctx, c, "drain", url.Values{"node": {string(node)}, "undo": {strconv.FormatBool(undo)}})
}

// Forget declares a node that is down gone for good.
func (c *Client) Forget(ctx context.Context, node quorum.NodeID, force bool) (Done, error) {
	return command[Done](ctx, c, "forget", url.Values{"node": {string(node)}, "force": {strconv.FormatBool(force)}})
}

// Throttle sets the fleet's rate of bulk copying. Zero restores the default.
func (c *Client) Throttle(ctx context.Context, bytesPerSecond int64) (Done, error) {
	return command[Done](ctx, c, "throttle", url.Values{"bytes_per_second": {strconv.FormatInt(bytesPerSecond, 10)}})
}

// Verify compares the rows of every shard's members. progress may be nil.
func (c *Client) Verify(ctx context.Context, progress func(Verification)) (Verification, error) {
	return follow(ctx, c, "verify", nil, func(v Verification) bool {
		if !v.Done && progress != nil {
			progress(v)
		}
		return v.Done
	})
}

// Request calls any path of the node, such as its health check, and fails unless the reply is a 200.
func (c *Client) Request(ctx context.Context, method, path string) error {
	body, err := c.send(ctx, method, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

func call[Reply any](ctx context.Context, c *Client, method, path string, form url.Values) (Reply, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, callLimit, ErrSilent)
	defer cancel()
	return callUnbounded[Reply](ctx, c, method, path, form)
}

// callUnbounded is call for work that takes as long as it takes.
func callUnbounded[Reply any](ctx context.Context, c *Client, method, path string, form url.Values) (Reply, error) {
	var reply Reply
	body, err := c.send(ctx, method, Prefix+path, form)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	encoded, err := io.ReadAll(body)
	if err == nil {
		err = json.Unmarshal(encoded, &reply)
	}
	if err != nil {
		return reply, fmt.Errorf("reading the reply of %s%s: %w", c.base, Prefix+path, err)
	}
	return reply, nil
}

// send returns the body of a successful reply.
// seriesParam has deletions of series. A call with it goes in a body: they are long, may be the leaked data, and proxies log URLs.
const seriesParam = "series"

func (c *Client) send(ctx context.Context, method, path string, form url.Values) (io.ReadCloser, error) {
	if form.Has(seriesParam) {
		return c.sendWith(ctx, func(req *http.Request) (*http.Response, error) {
			req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
			return c.doWatched(req)
		}, method, path, strings.NewReader(form.Encode()))
	} else if len(form) > 0 {
		path += "?" + form.Encode()
	}
	return c.sendWith(ctx, c.doWatched, method, path, nil)
}

// sendBody leaves it to the caller to notice a node that has frozen.
func (c *Client) sendBody(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	return c.sendWith(ctx, c.do, method, path, body)
}

func (c *Client) sendWith(ctx context.Context, do func(*http.Request) (*http.Response, error), method, path string, body io.Reader) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, body)
	if err != nil {
		return nil, err
	}
	resp, err := do(req)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// do returns a successful reply.
func (c *Client) do(req *http.Request) (*http.Response, error) {
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode/100 == 2 {
		return resp, nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // what arrived is still worth showing
	failure := &Error{Code: resp.StatusCode}
	if to := resp.Header.Get("Location"); to != "" {
		failure.Message = fmt.Sprintf("%s: the server redirects to %.200q; give that scheme and host as --addr", resp.Status, to)
	} else if json.Unmarshal(text, failure) != nil || failure.Message == "" {
		failure.Message = resp.Status + ": " + strings.TrimSpace(string(text))
	}
	return nil, failure
}

// Prefix is where the API is served.
const Prefix = "/admin/v1/"

// AnyStatus is the status of a cluster that may run another build. A field that the build lacks is nil.
type AnyStatus struct {
	Status
	ThreeCopies *bool  `json:"three_copies"`
	BytesToMove *int64 `json:"bytes_to_move"`
}

// AnyStatus is Status for benchmarks, which also measure releases.
func (c *Client) AnyStatus(ctx context.Context) (AnyStatus, error) {
	return call[AnyStatus](ctx, c, http.MethodGet, "status", nil)
}

// AsTenant makes a call of the node's API for tenants, and returns the reply if that is a success. With no name, the token says which.
func (c *Client) AsTenant(ctx context.Context, name, method, path, contentType string, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, body)
	if err != nil {
		return nil, err
	}
	if name != "" {
		req.Header.Set(tenant.Header, name)
	}
	if contentType != "" {
		req.Header.Set("Content-Type", contentType)
	}
	return c.doWatched(req)
}

// WriteJSON writes a reply, or an error if there is one.
func WriteJSON(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if err != nil {
		failure := failureOf(err)
		w.WriteHeader(failure.Code)
		reply = failure
	}
	_ = json.NewEncoder(w).Encode(reply) // fails only if the client has gone
}

func failureOf(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return &Error{http.StatusServiceUnavailable, err.Error()}
}
