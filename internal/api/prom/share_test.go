package prom

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Each of these has an answer of megabytes from a tenant's wide rows.
const (
	wideExport = "export?match[]=x"
	wideQuery  = "query?query=x[30d]&time=1000000"
)

func (f *fixture) writeWide(owner string) {
	for pod := range 20 {
		batch := minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), make([]float64, 10_000)...)
		series := rows.NewSeries(owner, batch.Series[0].Labels()).Handle()
		for i := range batch.Series {
			batch.Series[i] = series
		}
		f.Write(batch)
	}
}

func (f *fixture) serve(ctx context.Context, w http.ResponseWriter, owner, request, encoding string) {
	path, form := splitRequest(request)
	r := httptest.NewRequestWithContext(tenant.With(ctx, owner), http.MethodGet, "/api/v1/"+path+"?"+form.Encode(), nil)
	r.Header.Set("Accept-Encoding", encoding)
	f.api.ServeHTTP(w, r)
}

// stalled is a client that reads nothing. A write to it ends only when its deadline is made to pass.
type stalled struct {
	*httptest.ResponseRecorder
	waiting chan<- struct{}
	once    sync.Once
	ended   context.Context
	end     context.CancelFunc
}

func (s *stalled) Write([]byte) (int, error) {
	s.once.Do(func() { s.waiting <- struct{}{} })
	<-s.ended.Done()
	return 0, os.ErrDeadlineExceeded
}

func (s *stalled) SetWriteDeadline(deadline time.Time) error {
	if !deadline.After(time.Now()) {
		s.end()
	}
	return nil
}

func TestStalledClientsKeepToTheMemoryAndHoldUpNoOtherTenant(t *testing.T) {
	for _, request := range []string{wideExport, wideQuery} {
		t.Run(request, func(t *testing.T) {
			const memory, clients = 32 << 20, 30
			// With one processor, a turn or a place that was kept while waiting for a client would stop the next one.
			f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: memory, Shares: pace.NewShares(sched.Real, 1)})
			f.writeWide("slow")
			f.writeWide("t")
			_, whole := f.ask(request)

			ctx, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			var serving sync.WaitGroup
			waiting, broken := make(chan struct{}, clients), make(chan any, clients)
			for range clients {
				w := &stalled{ResponseRecorder: httptest.NewRecorder(), waiting: waiting}
				w.ended, w.end = context.WithCancel(ctx)
				serving.Go(func() {
					defer func() { broken <- recover() }()
					f.serve(ctx, w, "slow", request, "")
				})
			}
			require.Eventually(t, func() bool { return len(waiting)+f.api.engine.Waiting() == clients }, time.Minute, time.Millisecond)
			require.Less(t, len(waiting), clients/2)
			require.GreaterOrEqual(t, f.api.engine.Spare(), int64(-memory/4), "only the oldest may go past it")
			require.Empty(t, broken, "a tenant's own queries wait for its answers")

			_, beside := f.ask(request)
			require.Equal(t, whole, beside)
			require.Equal(t, http.ErrAbortHandler, <-broken)
			hangUp()
			serving.Wait()
			require.Eventually(t, func() bool { return f.api.engine.Spare() == memory }, time.Minute, time.Millisecond)
		})
	}
}

func TestAnExportsPagesFollowItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := engine.New(engine.Config{MemoryBytes: 1 << 30})
		p := pager{call: &call{Call: e.NewCall(t.Context(), "t")}, engine: e, rows: firstPageRows, sized: time.Now()}
		read := func(pause time.Duration) int64 {
			require.NoError(t, p.charge(query.Cost{Bytes: p.rows * rowBytes}))
			time.Sleep(pause)
			return p.nextRows()
		}
		require.EqualValues(t, firstPageRows*pageGrowth, read(time.Millisecond))
		require.EqualValues(t, firstPageRows*pageGrowth*pageGrowth, read(time.Millisecond))
		require.EqualValues(t, firstPageRows, read(time.Minute))
	})
}

func TestOnlyLargeAnswersAreCompressed(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeWide("t")
	for request, large := range map[string]bool{wideExport: true, wideQuery: true, "query?query=x&time=60": false, "query?query=(": false} {
		plain, packed := httptest.NewRecorder(), httptest.NewRecorder()
		f.serve(t.Context(), plain, "t", request, "")
		f.serve(t.Context(), packed, "t", request, "gzip")
		require.Empty(t, plain.Header().Get("Content-Encoding"))
		if !large {
			require.Equal(t, plain.Result().Header, packed.Result().Header)
			require.Equal(t, plain.Body, packed.Body)
			continue
		}
		require.Equal(t, "gzip", packed.Header().Get("Content-Encoding"))
		require.Less(t, packed.Body.Len(), plain.Body.Len()/2)
		body, err := gunzip(packed.Body.Bytes())
		require.NoError(t, err)
		require.True(t, bytes.Equal(plain.Body.Bytes(), body))
	}
}

func TestACompressedExportThatIsCutDoesNotDecode(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeWide("t")
	w := &cutRecorder{ResponseRecorder: httptest.NewRecorder()}
	f.serve(t.Context(), w, "t", wideExport, "gzip")
	require.Greater(t, len(w.cuts), 2)
	for i, cut := range w.cuts[:len(w.cuts)-1] {
		if i%(1+len(w.cuts)/20) == 0 || i == len(w.cuts)-2 {
			_, err := gunzip(w.Body.Bytes()[:cut])
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	}
}

func gunzip(packed []byte) ([]byte, error) {
	text, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(text)
}

func TestHeavyQueriesThatEachFitAloneAreAllAnswered(t *testing.T) {
	const crowd, request = 6, "query?query=quantile_over_time(time()/2000, m[1h])&time=1000"
	f := newFixture(t, querytest.Options{PageRows: 2000}, engine.Config{MemoryBytes: 500 << 10})
	f.grid(20, 1000) // 320 kB
	_, alone := f.ask(request)
	require.Contains(t, alone, "success")

	// An older query holds most of the memory until each of the crowd has given way.
	hog := f.api.engine.NewCall(t.Context(), "t")
	_, err := hog.Begin()
	require.NoError(t, err)
	require.NoError(t, hog.Hold(400<<10))
	f.fails(request+"&timeout=50ms", http.StatusServiceUnavailable, "timed out")
	before := f.counter("stemma_query_queued_total")
	var asking sync.WaitGroup
	for range crowd {
		asking.Go(func() {
			_, body := f.ask(request)
			assert.Equal(t, alone, body)
		})
	}
	require.Eventually(t, func() bool { return f.counter("stemma_query_queued_total")-before >= crowd }, time.Minute, time.Millisecond)
	hog.Finish()
	asking.Wait()
}
