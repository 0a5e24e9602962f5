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
	"slices"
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
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// Each of these has an answer of megabytes from a tenant's wide rows.
const (
	wideExport = "export?match[]=x"
	wideQuery  = "query?query=x[30d]&time=1000000"
)

func (f *fixture) writeWide(owner string) {
	for pod := range 20 {
		batch := minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), make([]float64, 10_000)...)
		series := rows.NewSeries(owner, batch.Series[0].Labels)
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
			f := newFixture(t, querytest.Options{}, Config{MemoryBytes: memory, Shares: pace.NewShares(sched.Real, 1)})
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
			require.Eventually(t, func() bool {
				u := f.api.usage
				u.mu.Lock()
				defer u.mu.Unlock()
				queued := slices.DeleteFunc(slices.Clone(u.heavy), func(b *budget) bool { return b.state != attemptQueued })
				return len(waiting)+len(queued) == clients && queued[0] != u.heavy[0] && u.bytes+queued[0].needs > memory
			}, time.Minute, time.Millisecond)
			require.Less(t, len(waiting), clients/2)
			require.GreaterOrEqual(t, f.api.usage.spare(), int64(-memory/4), "only the oldest may go past it")
			require.Empty(t, broken, "a tenant's own queries wait for its answers")

			_, beside := f.ask(request)
			require.Equal(t, whole, beside)
			require.Equal(t, http.ErrAbortHandler, <-broken)
			hangUp()
			serving.Wait()
			require.Eventually(t, func() bool { return f.api.usage.spare() == memory }, time.Minute, time.Millisecond)
		})
	}
}

func TestTheTenantThatHoldsTheMostGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := admitted(t, 4)
		q[3].owner = "other"
		for _, b := range q[:3] {
			require.NoError(t, b.charge(mebibytes(300)))
		}
		go func() { assert.NoError(t, q[3].charge(mebibytes(200))) }()
		synctest.Wait()
		require.Equal(t, []bool{false, false, true, false}, []bool{q[0].hasGivenWay(), q[1].hasGivenWay(), q[2].hasGivenWay(), q[3].hasGivenWay()})
		q[2].release()
	})
}

func TestAHeavyTenantsQueriesWaitAndAreThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := pace.NewShares(schedtest.InBubble(), 2)
		a := New(Config{Shares: shares})
		begin := func(owner string) error {
			c, err := a.callFor(nil, httptest.NewRequestWithContext(tenant.With(t.Context(), owner), http.MethodGet, "/", nil))
			require.NoError(t, err)
			_, err = c.begin()
			return err
		}
		turn := shares.Turn("heavy")
		require.NoError(t, turn.Begin(t.Context()))
		turn.Spend(t.Context(), time.Hour, nil)
		for range 100 {
			require.NoError(t, begin("heavy"), "it is alone")
		}
		require.NoError(t, begin("light"))
		began := time.Now()
		require.Equal(t, http.StatusTooManyRequests, classify(begin("heavy")).status)
		require.Equal(t, maxPlaceWait, time.Since(began))
	})
}

func TestAnExportsPagesFollowItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pager{call: &call{budget: admitted(t, 1)[0]}, rows: firstPageRows, sized: time.Now()}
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
	f := newFixture(t, querytest.Options{}, Config{})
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
	f := newFixture(t, querytest.Options{}, Config{})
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
