package loadgen

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	jsoniter "github.com/json-iterator/go"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"
)

// Client speaks the Prometheus HTTP API, and VictoriaMetrics' export, to any
// store. It is safe for concurrent use.
type Client struct {
	// Writes and Reads hold the base URLs to which "/api/v1/..." is added. In
	// them, "{tenant}" stands for the tenant's number, for stores that need one.
	Writes, Reads Rotation
	Tokens        Tokens
	http          *http.Client
}

// NewClient returns a client that writes to and reads from the given base URLs.
// The TLS configuration may be nil.
func NewClient(tlsConfig *tls.Config, urls ...string) *Client {
	const idlePerHost = 256 // above any sensible number of senders, so that connections are kept
	c := &Client{http: &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		TLSClientConfig:     tlsConfig,
		MaxIdleConnsPerHost: idlePerHost,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}}}
	c.Use(urls...)
	return c
}

// Use sends all later requests to these base URLs, as a load balancer would
// after a node has left or joined.
func (c *Client) Use(urls ...string) {
	c.Writes.Set(urls...)
	c.Reads.Set(urls...)
}

// Close closes idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Rotation hands out URLs in turn.
type Rotation struct {
	urls atomic.Pointer[[]string]
	turn atomic.Uint64
}

// Set replaces the URLs. There must be at least one.
func (r *Rotation) Set(urls ...string) { r.urls.Store(&urls) }

// Next returns the URL whose turn it is.
func (r *Rotation) Next() string {
	urls := *r.urls.Load()
	return urls[r.turn.Add(1)%uint64(len(urls))]
}

// try calls attempt with the next URL. Like a load balancer, it passes over a few
// that take no connection. It returns the URL that it ended with.
func (r *Rotation) try(attempt func(base string) error) (string, error) {
	var req Request
	r.tryFrom(r.Next(), &req, attempt)
	return req.URL, req.Err
}

// of returns the URL that goes with a number, as an agent keeps its connection. When a URL is taken away, only its
// own numbers go to others, and they come back with it.
func (r *Rotation) of(n int) (best string) {
	var highest uint64
	for _, url := range *r.urls.Load() {
		if weight := xxh3.HashStringSeed(url, uint64(n)); weight >= highest {
			best, highest = url, weight
		}
	}
	return best
}

// tryFrom is try from a given URL, and notes in req how it went.
func (r *Rotation) tryFrom(base string, req *Request, attempt func(base string) error) {
	const maxPassedOver = 3
	for passed := 0; ; passed, base = passed+1, r.Next() {
		req.URL, req.Err = base, attempt(base)
		op, ok := errors.AsType[*net.OpError](req.Err)
		if !ok || op.Op != "dial" || passed == maxPassedOver {
			return
		}
		if op.Timeout() {
			req.WaitedFor = base
		}
	}
}

// Tokens holds the bearer tokens for each tenant. A tenant without any sends none.
type Tokens map[string]TenantTokens

// TenantTokens are one tenant's tokens.
type TenantTokens struct {
	Read  string `json:"read"`
	Write string `json:"write"`
}

// StatusError is a reply other than 2xx.
type StatusError struct {
	Code int
	Body string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Code, e.Body) }

// Retryable reports whether a well-behaved client would send the request again.
func Retryable(err error) bool {
	status, ok := errors.AsType[*StatusError](err)
	return !ok || status.Code >= http.StatusInternalServerError || status.Code == http.StatusTooManyRequests
}

// do sends one request and hands a 2xx reply's body to read.
func (c *Client) do(ctx context.Context, method, target, tenant, token string, header http.Header, body []byte, read func(io.Reader) error) error {
	number, ok := strings.CutPrefix(tenant, "tenant-")
	if !ok {
		number = "0"
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.Replace(target, "{tenant}", number, 1), bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header = header
	req.Header.Set("X-Scope-OrgID", tenant)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		const maxErrorBytes = 2048
		text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // the code says enough without it
		return &StatusError{Code: resp.StatusCode, Body: string(bytes.TrimSpace(text))}
	}
	return read(resp.Body)
}

// Write posts one snappy-compressed remote-write 1.0 request.
func (c *Client) Write(ctx context.Context, base, tenant string, body []byte) error {
	header := http.Header{
		"Content-Type":                      {"application/x-protobuf"},
		"Content-Encoding":                  {"snappy"},
		"X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}
	return c.do(ctx, http.MethodPost, base+"/api/v1/write", tenant, c.Tokens[tenant].Write, header, body, func(r io.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
}

// Read hands read the reply to a call of the read API as it arrives.
func (c *Client) Read(ctx context.Context, base, tenant, call string, form url.Values, read func(io.Reader) error) error {
	return c.do(ctx, http.MethodGet, base+"/api/v1/"+call+"?"+form.Encode(), tenant, c.Tokens[tenant].Read, http.Header{}, nil, read)
}

// Get returns the reply to a call of the read API, such as "labels" or "query_range".
func (c *Client) Get(ctx context.Context, base, tenant, call string, form url.Values) (reply []byte, err error) {
	err = c.Read(ctx, base, tenant, call, form, func(r io.Reader) error {
		reply, err = io.ReadAll(r)
		return err
	})
	return reply, err
}

// Series is one series of an answer.
type Series struct {
	Labels map[string]string `json:"metric"`
	Times  []int64           `json:"timestamps"`
	Values []float64         `json:"values"`
}

// Export passes each line of an export to visit, which must not keep it. A
// series may take several lines.
func (c *Client) Export(ctx context.Context, base, tenant, selector string, minT, maxT int64, visit func(*Series) error) error {
	form := url.Values{"match[]": {selector}, "start": {Seconds(minT)}, "end": {Seconds(maxT)}}
	return c.Read(ctx, base, tenant, "export", form, func(r io.Reader) error {
		const maxLineBytes = 1 << 30
		lines := bufio.NewScanner(r)
		lines.Buffer(make([]byte, 256<<10), maxLineBytes)
		var s Series
		for lines.Scan() {
			if bytes.HasPrefix(lines.Bytes(), []byte(`{"error":`)) {
				return fmt.Errorf("the export failed partway: %.500s", lines.Bytes())
			}
			clear(s.Values) // a null leaves what was there
			s = Series{Times: s.Times[:0], Values: s.Values[:0]}
			if err := jsoniter.Unmarshal(lines.Bytes(), &s); err != nil || len(s.Times) != len(s.Values) {
				return errors.Join(lines.Err(), fmt.Errorf("unreadable line in an export: %.200s", lines.Bytes()))
			}
			if err := visit(&s); err != nil {
				return err
			}
		}
		return lines.Err()
	})
}

// Query evaluates an expression at one time.
func (c *Client) Query(ctx context.Context, base, tenant, expr string, at int64) ([]Series, error) {
	reply, err := c.Get(ctx, base, tenant, "query", url.Values{"query": {expr}, "time": {Seconds(at)}})
	if err != nil {
		return nil, err
	}
	return ParseResult(reply)
}

// ErrPartial is an answer that the store marked as partial.
var ErrPartial = errors.New("the answer is marked partial")

// ParseResult reads the vector or matrix of floats in a reply to a query.
func ParseResult(reply []byte) ([]Series, error) {
	type point [2]jsoniter.Number
	var parsed struct {
		IsPartial bool
		Data      struct {
			Result []struct {
				Metric map[string]string
				Value  *point
				Values []point
			}
		}
	}
	if err := jsoniter.Unmarshal(reply, &parsed); err != nil {
		return nil, fmt.Errorf("unreadable reply to a query: %w", err)
	}
	if parsed.IsPartial {
		return nil, ErrPartial
	}
	result := make([]Series, len(parsed.Data.Result))
	for i, r := range parsed.Data.Result {
		if r.Value != nil {
			r.Values = []point{*r.Value}
		}
		s := Series{Labels: r.Metric}
		for _, p := range r.Values {
			t, errTime := p[0].Float64()
			v, errValue := p[1].Float64()
			if err := errors.Join(errTime, errValue); err != nil {
				return nil, fmt.Errorf("unreadable sample in a reply: %w", err)
			}
			s.Times, s.Values = append(s.Times, int64(t*1000+0.5)), append(s.Values, v)
		}
		result[i] = s
	}
	return result, nil
}

// Seconds formats a time in milliseconds as the HTTP API takes it.
func Seconds(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', 3, 64) }

// WriteSeries posts series that belong to no workload.
func (c *Client) WriteSeries(ctx context.Context, base, tenant string, series []prompb.TimeSeries) error {
	body, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	if err != nil {
		return err
	}
	return c.Write(ctx, base, tenant, snappy.Encode(nil, body))
}
