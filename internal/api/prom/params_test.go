package prom

import (
	"bytes"
	"errors"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// A filtered call must answer as it would if the other series did not exist.
func TestFiltersHideOtherSeriesFromEveryCall(t *testing.T) {
	write := func(f *fixture, teams ...string) {
		for _, team := range teams {
			f.Write(minutely(labels.FromStrings("__name__", "up", "team", team, "only_"+team, "1"), 1, 2, 4))
			f.Write(minutely(labels.FromStrings("__name__", "of_"+team, "team", team), 1))
		}
	}
	all := newFixture(t, querytest.Options{}, engine.Config{})
	write(all, "a", "b", "c")
	for filter, teams := range map[string][]string{
		`extra_label=team=a`:                                     {"a"},
		`extra_filters[]={team=~"a|b"}`:                          {"a", "b"},
		`extra_filters={team="c"}`:                               {"c"},
		`extra_filters[]={team="a"}&extra_filters[]={team!="c"}`: {"a", "b"},
		`extra_label=team=a&extra_filters[]={team="b"}`:          nil,
		`extra_filters[]={__name__="other"}`:                     nil,
	} {
		only := newFixture(t, querytest.Options{}, engine.Config{})
		write(only, teams...)
		for _, request := range []string{
			"query?time=120&query=up", "query?time=120&query=sum(rate(up[5m]))", "query?time=120&query=sum(up @ 60)",
			"query?time=120&query=absent(of_c)", "query_range?start=0&end=120&step=60&query=count(up) * 2",
			"series?match[]=up", "labels?limit=0", "label/__name__/values?limit=0", "label/team/values?match[]=up",
			"export?match[]=of_c",
		} {
			_, want := only.ask(request)
			status, got := all.ask(request + "&" + filter)
			require.Equal(t, http.StatusOK, status, got)
			require.Equal(t, want, got, "%s&%s", request, filter)
		}
	}
	all.fails("labels?extra_label=team", http.StatusBadRequest, "NAME=VALUE")
	all.fails("labels?extra_filters[]=team=a", http.StatusBadRequest, "extra_filters[]")
	all.fails("labels?"+strings.Repeat("extra_filters[]=up&", 330), http.StatusBadRequest, "limit of 32")

	inURL, inForm := url.Values{"extra_filters[]": {`{team="a"}`}}, url.Values{"extra_filters[]": {`{team=~".+"}`}}
	_, body := all.read(http.PostForm(all.url+"label/team/values?"+inURL.Encode(), inForm))
	require.Contains(t, body, `"data":["a"]`, "a form cannot widen the URL's filter")
}

func TestParametersAreObeyedOrRefused(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	var form bytes.Buffer
	fields := multipart.NewWriter(&form)
	require.NoError(t, fields.WriteField("match[]", "load"))
	require.NoError(t, fields.Close())
	post := func(contentType, body string) (int, string) {
		return f.read(http.Post(f.url+"label/job/values", contentType, strings.NewReader(body)))
	}
	_, body := post(fields.FormDataContentType(), form.String())
	require.Contains(t, body, `"data":["api"]`)
	_, body = f.ask("label/job/values?match=load")
	require.Contains(t, body, `"data":["api"]`)

	asFile := strings.Replace(form.String(), `name="match[]"`, `name="match[]"; filename="a"`, 1)
	for contentType, text := range map[string]string{
		fields.FormDataContentType(): asFile,
		"multipart/form-data":        form.String(),
		"application/json":           `{"match[]": "load"}`,
		"":                           "match[]=load",
	} {
		status, body := post(contentType, text)
		require.Equal(t, http.StatusBadRequest, status, body)
	}
}

func TestLookupsTakeMilliseconds(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	batch := minutely(labels.FromStrings("__name__", "x"), 1, 2, 3)
	for i := range batch.Times {
		batch.Times[i] += 1_800_000_000_000
	}
	f.Write(batch)
	for times, values := range map[string]string{
		"start=1800000000001&end=1800000060000": "[2]",
		"start=1800000000.001&end=1800000060":   "[2]",
		"start=0&end=99999999999":               "[1,2,3]",
		"end=1e12":                              "[1,2,3]",
	} {
		_, body := f.ask("export?match[]=x&" + times)
		require.Contains(t, body, `"values":`+values, times)
	}
	for _, start := range []string{"1800000000000000", "1800000000000000000", "1.8e12"} {
		f.fails("export?match[]=x&start="+start, http.StatusBadRequest, "times are in seconds, or in milliseconds")
	}
}

func TestOnlyAQueryWithNoTimeNeedsTheClusters(t *testing.T) {
	doubted := func() (time.Time, error) { return time.Unix(400, 0), errors.New("the time is in doubt") }
	f := newFixture(t, querytest.Options{}, engine.Config{Now: doubted})
	status, body := f.ask("query?query=time()")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "in doubt")
	status, _ = f.ask("query?query=time()&time=4")
	require.Equal(t, http.StatusOK, status)
}
