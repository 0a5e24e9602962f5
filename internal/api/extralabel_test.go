package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func jobLine(job string, i int) []byte {
	return fmt.Appendf(nil, `{"metric":{"__name__":"up","job":%q,"i":"%d"},"values":[1],"timestamps":[%d]}`+"\n", job, i, now)
}

func TestAnExtraLabelNeverMakesTwoSeriesOfARequestOne(t *testing.T) {
	service := func(job string) string {
		return fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},"scopeMetrics":[{"metrics":[{"name":"up",
			"gauge":{"dataPoints":[{"asInt":1,"timeUnixNano":"%d","attributes":[{"key":"i","value":{"stringValue":"0"}}]}]}}]}]}`, job, now*1e6)
	}
	sample := []writev2.Sample{{Value: 1, Timestamp: now}}
	for name, of := range map[string]func(a, b string) sending{
		"remote write 1.0": func(a, b string) sending {
			return sending{"/api/v1/write", v1(t, one(now, "up", "i", "0", "job", a), one(now, "up", "i", "0", "job", b)), nil}
		},
		"remote write 2.0": func(a, b string) sending {
			return sending{"/api/v1/write", compressed(t, &writev2.Request{
				Symbols: []string{"", "__name__", "up", "i", "0", "job", a, b},
				Timeseries: []writev2.TimeSeries{
					{LabelsRefs: []uint32{1, 2, 3, 4, 5, 6}, Samples: sample}, {LabelsRefs: []uint32{5, 7, 1, 2, 3, 4}, Samples: sample},
				},
			}), []string{"Content-Type", v2Type}}
		},
		"OTLP": func(a, b string) sending {
			return sending{"/otlp/v1/metrics", fmt.Appendf(nil, `{"resourceMetrics":[%s,%s]}`, service(a), service(b)), []string{"Content-Type", "application/json"}}
		},
		"import": func(a, b string) sending {
			return sending{"/api/v1/import", slices.Concat(jobLine(a, 0), jobLine(b, 0)), nil}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFront(api.Config{})
			for _, job := range []string{"x", "a", ""} {
				want := row(now, "up", "i", "0", "job", job)
				if job == "" {
					want = row(now, "up", "i", "0")
				}
				for _, jobs := range [][2]string{{"a", "b"}, {"", "a"}, {"a", ""}} {
					s := of(jobs[0], jobs[1])
					f.saved = nil
					reply := f.post(s.path+"?extra_label=job="+job, s.body, s.headers...).Body.String()
					require.Contains(t, reply, "saved 1 rows and rejected 1 (bad_labels: 1)")
					require.Contains(t, reply, "extra_label")
					require.Equal(t, []rowstest.Row{want}, f.saved)
				}
				s := of("a", "a")
				f.saved = nil
				require.Less(t, f.post(s.path+"?extra_label=job="+job, s.body, s.headers...).Code, 300)
				require.Equal(t, []rowstest.Row{want, want}, f.saved, "one series may come twice")
			}
		})
	}
}

// The import has more series than a request remembers, and is saved in many batches.
func TestAnExtraLabelJoinsNoSeriesOfALongImport(t *testing.T) {
	const series = 1<<18 + 10
	body := slices.Concat(jobLines("a", series), jobLine("b", 0), jobLine("b", series-1), jobLine("a", series-1))
	f := newFront(api.Config{})
	requireReply(t, f.post("/api/v1/import?extra_label=job=x", body), http.StatusBadRequest, "rejected 2 (bad_labels: 2)", "smaller requests")
	require.Len(t, f.saved, series+1)
}

func jobLines(job string, count int) (body []byte) {
	for i := range count {
		body = append(body, jobLine(job, i)...)
	}
	return body
}

// What an import remembers of so many series is twice its share of the memory.
func TestWhatAnImportRemembersForAnExtraLabelIsCharged(t *testing.T) {
	const series, path = 100_000, "/api/v1/import?extra_label=job=x"
	alike, other := jobLines("a", series), jobLine("b", 0)
	for name, c := range map[string]struct {
		body   []byte
		status int
	}{
		"one job need not be remembered": {alike, http.StatusNoContent},
		"another job before it":          {slices.Concat(jobLine("b", -1), alike), http.StatusRequestEntityTooLarge},
		"another job after it":           {slices.Concat(alike, other), http.StatusRequestEntityTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFront(api.Config{WriteMemoryBytes: 4 << 20})
			reply := f.post(path, c.body)
			if requireReply(t, reply, c.status); c.status == http.StatusNoContent {
				require.Len(t, f.saved, series)
			} else {
				require.Contains(t, reply.Body.String(), fmt.Sprintf("up to line %d it saved %[1]d rows", len(f.saved)))
				require.LessOrEqual(t, len(f.saved), series)
			}
		})
	}
}

func TestImportsWithAnExtraLabelDoNotStarveEachOther(t *testing.T) {
	const imports, series, rowsOfLong = 8, 20_000, 2000
	synctest.Test(t, func(t *testing.T) {
		f := newFront(api.Config{WriteMemoryBytes: 8 << 20})
		f.before = func(*rows.Batch) error {
			time.Sleep(time.Second)
			return nil
		}
		var body []byte
		for i := range series {
			if body = append(body, jobLine("a", i)...); i%1000 == 999 {
				body = append(body, lineOf("long", rowsOfLong)...)
			}
		}
		codes := make(chan int, imports)
		for i := range imports {
			go func() { codes <- f.post(fmt.Sprint("/api/v1/import?extra_label=site=", i), body).Code }()
		}
		for range imports {
			assert.Equal(t, http.StatusNoContent, <-codes)
		}
		require.Len(t, f.saved, imports*(series+series/1000*rowsOfLong))
	})
}
