package api_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// deleting returns a deletion of the metric bad during the last ten milliseconds.
func deleting(blocks bool) tenant.SeriesDeletions {
	return tenant.SeriesDeletions{{Stage: tenant.Hidden, Scope: &tenant.Scope{ID: 7, Selectors: []string{"bad"}, MinTime: now - 10, MaxTime: now, Blocks: blocks}}}
}

func TestOnlyTheRowsThatADeletionBlocksAreRejected(t *testing.T) {
	var policy tenant.Policy
	f := newFront(api.Config{Tenant: func(string) *tenant.Policy { return &policy }})
	requireReply(t, f.write(v1(t, one(now, "bad", "email", "known"))), http.StatusNoContent) // so that the table has it
	policy.Series, f.saved = deleting(true), nil
	several := one(now-11, "bad")
	several.Samples = append(several.Samples, prompb.Sample{Timestamp: now - 10, Value: 1}, prompb.Sample{Timestamp: now + 1, Value: 1})
	reply := f.write(v1(t, one(now, "bad", "email", "known"), several, one(now, "bad", "email", "new"), one(now, "good")))
	requireReply(t, reply, http.StatusBadRequest, "saved 3 rows", "blocked: 3", "deletion 0000000000000007")
	require.NotContains(t, reply.Body.String(), "email")
	require.ElementsMatch(t, []rowstest.Row{row(now-11, "bad"), row(now+1, "bad"), row(now, "good")}, f.saved)
}

func TestRowsAreBlockedOnlyByARenewedDeletion(t *testing.T) {
	policy, silence := tenant.Policy{Series: deleting(true)}, errors.New("nobody answers")
	f := newFront(api.Config{
		Tenant: func(string) *tenant.Policy { return &policy },
		RenewDeletion: func(context.Context, string) error {
			if silence == nil {
				policy.Series = nil
			}
			return silence
		},
	})
	requireReply(t, f.write(v1(t, one(now, "good"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, one(now, "bad"))), http.StatusServiceUnavailable, "nobody answers")
	silence = nil
	requireReply(t, f.write(v1(t, one(now, "bad"))), http.StatusServiceUnavailable, "has ended")
	requireReply(t, f.write(v1(t, one(now, "bad"))), http.StatusNoContent)
}

func TestACoveredRowIsAcknowledgedOnlyIfItIsExempt(t *testing.T) {
	for status, later := range map[int]tenant.Policy{
		http.StatusNoContent:          {Unconfirmed: &tenant.Unconfirmed{Series: deleting(false)}},
		http.StatusServiceUnavailable: {Unconfirmed: &tenant.Unconfirmed{Series: deleting(true)}},
	} {
		var policy tenant.Policy
		var exempt bool
		f := newFront(api.Config{Tenant: func(string) *tenant.Policy { return &policy }})
		f.before = func(b *rows.Batch) error {
			policy, exempt = later, rows.IsExempt(b.Extra(0), 7) && b.Extra(1) == ""
			return nil
		}
		body := v1(t, one(now, "bad"), one(now, "good"))
		requireReply(t, f.write(body), http.StatusServiceUnavailable, "send it again")
		requireReply(t, f.write(body), status)
		require.Equal(t, status == http.StatusNoContent, exempt)
	}
}

// deleter remembers what it was asked to delete.
type deleter struct {
	prom.Deleter
	asked []adminapi.SeriesRequest
}

func (d *deleter) DeleteSeries(_ context.Context, req adminapi.SeriesRequest) (tenant.DeletionID, error) {
	d.asked = append(d.asked, req)
	return 7, nil
}

func TestADeletionThatIsInDoubtIsRefused(t *testing.T) {
	const path = "/api/v1/admin/tsdb/delete_series?"
	d := new(deleter)
	f := newFront(api.Config{Deletes: prom.Deletes(d)})
	for params, why := range map[string]string{
		"": "no match[]", "match[]=": "is empty", "match[]=m{": "parse error", "match[]=m&dryrun=true": "no parameter", "match[]=m&dry_run": "is empty",
		"match[]=m&start=": "is empty", "match[]=m&end=1&end=2": "more than once", "match[]=m&end=1800000000000000": "after the year 2286",
		"match[]=m&block=maybe": "block",
	} {
		requireReply(t, f.post(path+params, nil), http.StatusBadRequest, why)
	}
	requireReply(t, f.post("/api/v1/admin/tsdb/clean_tombstones?dry_run=true", nil), http.StatusBadRequest, "no parameter")
	requireReply(t, f.post(path+"match[]=m", []byte(`{"end": 5}`)), http.StatusBadRequest, "no form")
	requireReply(t, f.post(path+"match[]=m&extra_label=team=a", nil), http.StatusForbidden, "extra_label")
	requireReply(t, f.post(path+"match[]=m", nil, tenant.Header, "a|b"), http.StatusBadRequest, "one tenant")
	requireReply(t, f.do(http.MethodGet, path+"match[]=m", nil), http.StatusMethodNotAllowed)
	require.Empty(t, d.asked)

	reply := f.do(http.MethodPut, "/prometheus"+path+"match[]=m&match[]=n&end=5.5", nil, tenant.Header, "acme")
	requireReply(t, reply, http.StatusNoContent)
	require.Equal(t, "0000000000000007", reply.Header().Get(prom.DeletionHeader))
	require.Len(t, d.asked[0].Selectors, 2)
	d.asked[0].Selectors = nil
	require.Equal(t, adminapi.SeriesRequest{Tenant: "acme", MinTime: math.MinInt64, MaxTime: 5500}, d.asked[0])
}

func TestALongExpressionOfADeletionIsRefusedBeforeItIsCompiled(t *testing.T) {
	d := new(deleter)
	f := newFront(api.Config{Deletes: prom.Deletes(d)})
	post := func(selector string) *httptest.ResponseRecorder {
		return f.post("/api/v1/admin/tsdb/delete_series?"+url.Values{"match[]": {selector}}.Encode(), nil)
	}
	long := strings.Repeat("x.", tenant.MaxSelectorBytes/2+1)
	for _, before := range []string{"=~", "!~", "=~ # why\n"} {
		requireReply(t, post(`m{a`+before+`"`+long+`"}`), http.StatusBadRequest, "the regular expressions take")
	}
	require.Empty(t, d.asked)
	requireReply(t, post(`m{a="`+long+`"}`), http.StatusNoContent) // a redacted value is stored as its hash
}
