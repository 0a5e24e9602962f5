package prom

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// fixture serves tenant "t" through a node that holds no rows itself.
type fixture struct {
	*querytest.Cluster
	t       *testing.T
	api     *API
	cfg     engine.Config
	metrics *prometheus.Registry
	url     string
}

func newFixture(t *testing.T, options querytest.Options, cfg engine.Config) *fixture {
	f := &fixture{Cluster: querytest.New(t, sched.Real, options), t: t, cfg: cfg}
	t.Cleanup(f.Close)
	f.readFrom(f)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.api.ServeHTTP(w, r.WithContext(tenant.With(r.Context(), "t")))
	}))
	t.Cleanup(server.Close)
	f.url = server.URL + "/api/v1/"
	return f
}

func newAPI(cfg engine.Config) *API { return New(engine.New(cfg), "", nil) }

// readFrom gives the fixture a new API, over the rows of a fixture.
func (f *fixture) readFrom(source *fixture) {
	f.metrics = prometheus.NewRegistry()
	f.cfg.Reader, f.cfg.Metrics = source.Nodes[3].Reader, f.metrics
	f.api = newAPI(f.cfg)
}

func (f *fixture) counter(name string) (total float64) {
	families, err := f.metrics.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			total += family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return total
}

func limited(limits engine.Limits) engine.Config {
	return engine.Config{Limits: func(string) engine.Limits { return limits }}
}

// minutely returns a series with the given values at 0 s, 60 s and so on.
func minutely(set labels.Labels, values ...float64) *rows.Batch {
	batch, series := &rows.Batch{}, rows.NewSeries("t", rows.EncodeLabels(set))
	for i, v := range values {
		batch.Add(series, int64(i)*60_000, math.Float64bits(v), "")
	}
	return batch
}

func (f *fixture) writeSample() {
	f.Write(minutely(labels.FromStrings("__name__", "up", "job", "api"), 1, 0, 1))
	f.Write(minutely(labels.FromStrings("__name__", "up", "job", "<db>", "k8s.zone", "a"), 1))
	f.Write(minutely(labels.FromStrings("__name__", "load", "job", "api"), 0.5, math.Inf(1)))
	stranger := minutely(labels.FromStrings("__name__", "up", "job", "secret"), 1)
	namesake := stranger.Series[0].Series()
	namesake.Tenant = "a tenant with the same hash"
	stranger.Series[0] = namesake.Handle()
	f.Write(stranger)
}

// ask sends a request such as "query?query=up", with values that need no escaping, by GET.
func (f *fixture) ask(request string) (status int, body string) {
	path, form := splitRequest(request)
	return f.read(http.Get(f.url + path + "?" + form.Encode()))
}

func splitRequest(request string) (path string, form url.Values) {
	path, params, _ := strings.Cut(request, "?")
	form = url.Values{}
	for pair := range strings.SplitSeq(params, "&") {
		name, value, _ := strings.Cut(pair, "=")
		form.Add(name, value)
	}
	return path, form
}

func (f *fixture) read(resp *http.Response, err error) (status int, body string) {
	require.NoError(f.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(f.t, err)
	return resp.StatusCode, string(text)
}

func (f *fixture) fails(request string, status int, text string) {
	gotStatus, body := f.ask(request)
	require.Equal(f.t, status, gotStatus, "%s: %s", request, body)
	require.Contains(f.t, body, `{"status":"error","errorType":`, request)
	require.Contains(f.t, body, text, request)
}

func TestAnswers(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Now: func() (time.Time, error) { return time.Unix(400, 0), nil }})
	f.writeSample()
	const truncated = `,"warnings":["results truncated due to limit"]`
	for request, data := range map[string]string{
		`query?query=1+1&time=4`:                            `{"resultType":"scalar","result":[4,"2"]}`,
		`query?query="hi"&time=1970-01-01T00:00:01.5Z`:      `{"resultType":"string","result":[1.5,"hi"]}`,
		`query?query=up`:                                    `{"resultType":"vector","result":[{"metric":{"__name__":"up","job":"api"},"value":[400,"1"]}]}`,
		`query?query=up&lookback_delta=1m`:                  `{"resultType":"vector","result":[]}`,
		`query?query=count(up)/sum(load)&time=0`:            `{"resultType":"vector","result":[{"metric":{},"value":[0,"4"]}]}`,
		`query?query=sum(up @ 60 offset -1m)`:               `{"resultType":"vector","result":[{"metric":{},"value":[400,"2"]}]}`,
		`query?query=load[1h]`:                              `{"resultType":"matrix","result":[{"metric":{"__name__":"load","job":"api"},"values":[[0,"0.5"],[60,"+Inf"]]}]}`,
		`query?query=-up&time=0&limit=1`:                    `{"resultType":"vector","result":[{"metric":{"job":"<db>","k8s.zone":"a"},"value":[0,"-1"]}]}` + truncated,
		`query_range?query=sum(up)&start=0&end=120&step=1m`: `{"resultType":"matrix","result":[{"metric":{},"values":[[0,"2"],[60,"1"],[120,"2"]]}]}`,
		`query_range?query=none&start=0&end=120&step=60`:    `{"resultType":"matrix","result":[]}`,

		`series?match[]=load&match[]={job="api"}`:  `[{"__name__":"load","job":"api"},{"__name__":"up","job":"api"}]`,
		`series?match[]={job=~".+"}&start=61`:      `[{"__name__":"up","job":"api"}]`,
		`labels`:                                   `["__name__","job","k8s.zone"]`,
		`labels?start=1&end=` + latestText:         `["__name__","job"]`,
		`labels?match[]=none`:                      `[]`,
		`label/job/values`:                         `["<db>","api"]`,
		`label/job/values?match[]=load`:            `["api"]`,
		`label/__name__/values?limit=1`:            `["load"]` + truncated,
		`label/U__k8s_2e_zone/values`:              `["a"]`,
		`format_query?query=sum (up)  by (job)`:    `"sum by (job) (up)"`,
		`metadata?limit=10`:                        `{}`,
		`query_exemplars?query=up&start=0&end=100`: `[]`,
		`metadata`: `{}`,
	} {
		path, form := splitRequest(request)
		status, body := f.ask(request)
		require.Equal(t, http.StatusOK, status, "%s: %s", request, body)
		require.JSONEq(t, `{"status":"success","data":`+data+`}`, body, request)
		_, posted := f.read(http.PostForm(f.url+path, form))
		require.Equal(t, body, posted, request)
	}

	_, body := f.ask("status/buildinfo")
	require.Contains(t, body, `"version":"3.`)
	require.NotContains(t, body, "features")
}

func TestBadRequests(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for request, text := range map[string]string{
		`query`:                                          `no expression`,
		`query?query=sum(`:                               `parse error`,
		`query?query=up&time=soon`:                       `\"time\"`,
		`query?query=up&time=NaN`:                        `\"time\"`,
		`query?query=up&time=1e15`:                       `times are in seconds`,
		`query?query=up&limit=-1`:                        `\"limit\"`,
		`query?query=up&timeout=1x`:                      `\"timeout\"`,
		`query?query=up&partial_response=perhaps`:        `\"partial_response\"`,
		`query_range?query=up&start=0&end=1`:             `\"step\"`,
		`query_range?query=up&start=0&end=1&step=0.0001`: `at least 1ms`,
		`query_range?query=up&start=1&end=0&step=1`:      `before start`,
		`query_range?query=up&start=0&end=110010&step=1`: `11000 points`,
		`query_range?query=up[1m]&start=0&end=1&step=1`:  `range vector`,
		`series`:                  `no match[]`,
		`series?match[]={job=""}`: `non-empty matcher`,
		`export?match[]=sum(up)`:  `parse error`,
		`label/%ff/values`:        `invalid label name`,
	} {
		f.fails(request, http.StatusBadRequest, text)
	}
	f.fails("nothing", http.StatusNotFound, "not served")
	f.fails("query?query="+strings.Repeat("a", MaxRequestBytes), http.StatusRequestEntityTooLarge, "limit of 262144 bytes")
	status, _ := f.read(http.PostForm(f.url+"query", url.Values{"query": {strings.Repeat("a", MaxRequestBytes)}}))
	require.Equal(t, http.StatusRequestEntityTooLarge, status)
}

func TestQueriesThatWouldExhaustTheEngine(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	nested := func(depth int) string { return strings.Repeat("(", depth) + "1" + strings.Repeat(")", depth) }
	f.fails("query?query="+nested(engine.MaxOperators+1), http.StatusBadRequest, "limit of 2048 operators")
	f.fails("query?query="+strings.Repeat("x-", engine.MaxOperators+1)+"x", http.StatusBadRequest, "limit of 2048 operators")
	f.fails("format_query?query="+nested(engine.MaxFormatOperators+1), http.StatusBadRequest, "limit of 256 operators")
	f.fails("query?query=vector(1)[1s:0.0001]", http.StatusBadRequest, "at least 1ms")
	for _, request := range []string{
		"query?query=count_over_time(vector(1)[100y:1ms])",
		"query?query=max_over_time(max_over_time(x[1s:1ms])[100y:1y])",
		"query_range?query=max_over_time(x[1s:1ms])&start=0&end=1e9&step=1e8",
	} {
		f.fails(request, http.StatusUnprocessableEntity, "limit of 2000000 subquery steps")
	}
	for _, request := range []string{"query?query=" + nested(engine.MaxOperators), "query?query=max_over_time(x[90d:15s])"} {
		status, body := f.ask(request)
		require.Equal(t, http.StatusOK, status, body)
	}
}

func TestLimitsOnSize(t *testing.T) {
	for text, cfg := range map[string]engine.Config{
		"limit of 5 samples":         limited(engine.Limits{MaxSamples: 5}),
		"limit of 2 series":          limited(engine.Limits{MaxSeries: 2}),
		"limit of 2.0 KiB in memory": {MemoryBytes: 2 << 10},
	} {
		f := newFixture(t, querytest.Options{}, cfg)
		f.writeSample()
		for range 3 { // a query gives back what it took
			status, body := f.ask("query?query=-up&time=120")
			require.Equal(t, http.StatusOK, status, body)
			f.fails("query?query=up or load&time=120", http.StatusUnprocessableEntity, text)
		}
	}
	f := newFixture(t, querytest.Options{}, limited(engine.Limits{MaxSamples: 5}))
	f.writeSample()
	for _, text := range []string{"vector(1)", "load"} { // these read little and compute much
		f.fails("query_range?start=0&end=100&step=1&query="+text, http.StatusUnprocessableEntity, "limit of 5 samples")
	}
}

func TestTheEnginesPointsCountAsMemory(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 10 << 10})
	f.writeSample()
	f.fails("query_range?query=-up&start=0&end=1000&step=1", http.StatusUnprocessableEntity, "10 KiB in memory")
	f.fails("query?query=vector(1)[1s:1ms]", http.StatusUnprocessableEntity, "10 KiB in memory")
}

func TestLimitsOnTimeAndConcurrency(t *testing.T) {
	f := newFixture(t, querytest.Options{}, limited(engine.Limits{MaxConcurrent: 1}))
	f.writeSample()
	var first atomic.Bool
	reading, resume, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	f.Intercept = func(_ *querytest.Node, method string) error {
		if method == "query.read" && first.CompareAndSwap(false, true) {
			close(reading)
		}
		if method == "query.read" {
			<-resume
		}
		return nil
	}
	defer close(resume)
	ctx, giveUp := context.WithCancel(tenant.With(t.Context(), "t"))
	go func() {
		defer close(done)
		f.api.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/labels", nil))
	}()
	<-reading
	f.fails("query?query=1", http.StatusTooManyRequests, "limit of 1 queries")
	giveUp()
	<-done
	f.fails("query?query=up&time=0&timeout=20ms", http.StatusServiceUnavailable, `"timeout","error":"the query timed out at its limit of 20ms"`)
}

func TestRefusalAndPartialAnswers(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	f.Write(minutely(labels.FromStrings("__name__", "up", "job", "lost"), 1), f.Nodes[4])
	for _, n := range f.Nodes[:quorum.Replicas] {
		n.Inherit(f.Nodes[4])
	}
	for _, request := range []string{
		"query?query=up&time=0", "query?query=absent(up) or load&time=0", "query?query=up offset 1d&time=86400",
		"query?query=count_over_time(up[2d:1m])&time=86400", "query?query=up @ 0", "query_range?query=sum(up)&start=0&end=60&step=60",
		"series?match[]=up", "labels?", "label/job/values?", "export?match[]=up",
	} {
		f.fails(request, http.StatusServiceUnavailable, "may be missing")
		status, body := f.ask(request + "&partial_response=true")
		require.Equal(t, http.StatusOK, status, body)
		require.Contains(t, body, `"isPartial":true`)
		require.Contains(t, body, `"warnings":["rows from 1970-01-01T00:00:00Z to `)
	}
	status, body := f.ask("query?query=up&time=3600&partial_response=true")
	require.Equal(t, http.StatusOK, status)
	require.NotContains(t, body, "isPartial")

	f.SetHorizon(1)
	_, body = f.ask("query?query=up&time=0")
	require.JSONEq(t, `{"status":"success","data":{"resultType":"vector","result":[]}}`, body, "times outside retention are empty")
}

func TestExportHasEveryValueOnce(t *testing.T) {
	f := newFixture(t, querytest.Options{}, limited(engine.Limits{MaxSamples: 1}))
	f.Write(minutely(labels.FromStrings("__name__", "x"), 1, 2))
	f.Write(minutely(labels.FromStrings("__name__", "x"), 1, 3))
	_, body := f.ask(`export?match[]=x&match[]={__name__=~".+"}`)
	require.JSONEq(t, `{"metric":{"__name__":"x"},"values":[1,2,3],"timestamps":[0,60000,60000]}`, body)
}

func TestABrokenExportCannotPassForAWholeOne(t *testing.T) {
	f := newFixture(t, querytest.Options{PageRows: 10_000, Workers: 1}, engine.Config{})
	for pod := range 40 {
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), make([]float64, 10_000)...))
	}
	var reads atomic.Int32
	f.Intercept = func(_ *querytest.Node, method string) error {
		if method == "query.read" && reads.Add(1) > 20 {
			return errors.New("connection reset")
		}
		return nil
	}
	resp, err := http.Get(f.url + "export?match[]=x")
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusOK, resp.StatusCode)
	body, err := io.ReadAll(resp.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	lines := strings.Split(strings.TrimSpace(string(body)), "\n")
	require.Contains(t, lines[len(lines)-1], `{"error":"rows from `)
}

func TestAReplicaThatMeetsABadBlockDoesNotRollUpWithoutIt(t *testing.T) {
	f := newFixture(t, querytest.Options{BlockBytes: 128}, engine.Config{})
	for pod := range 50 {
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), 1))
	}
	for i, n := range f.Nodes[:quorum.Replicas] {
		n.Flush()
		require.True(t, n.Disk.Flip("bucket", n.Disk.Files("bucket")[0].Name, int64(10+300*i)))
	}
	_, body := f.ask("query?query=sum(x)&time=0")
	require.JSONEq(t, `{"status":"success","data":{"resultType":"vector","result":[{"metric":{},"value":[0,"50"]}]}}`, body)
}
