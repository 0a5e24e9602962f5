package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const formType = "application/x-www-form-urlencoded"

// audited is a front with an audit. Its handlers parse the form, and then call serve.
type audited struct {
	*front
	t     *testing.T
	path  string
	log   *audit.Log
	serve http.HandlerFunc
	// stuck has writes hang.
	stuck atomic.Bool

	mu      sync.Mutex
	entries []audit.Entry
}

func newAudited(t *testing.T) *audited {
	a := &audited{t: t, path: t.TempDir(), serve: func(http.ResponseWriter, *http.Request) {}}
	a.restart()
	return a
}

func (a *audited) restart() {
	dir, err := disk.OpenDir(a.path)
	require.NoError(a.t, err)
	a.log = audit.NewLog(audit.Config{
		Runtime: sched.Real, Self: "n1", Dir: dir, Log: slog.New(slog.DiscardHandler), Write: a.write,
	})
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.NoError(a.t, r.ParseForm())
		a.serve(w, r)
	})
	a.front = newFront(api.Config{Audit: a.log, Reads: handler, Admin: handler, Rules: handler, Deletes: handler})
}

func (a *audited) write(ctx context.Context, b *rows.Batch) error {
	if a.stuck.Load() {
		<-ctx.Done()
		return errors.New("no replica answers")
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, row := range rowstest.List(b) {
		var e audit.Entry
		require.NoError(a.t, json.Unmarshal([]byte(rows.LabelValue(row.Labels, "entry")), &e))
		a.entries = append(a.entries, e)
	}
	return nil
}

// take returns the entries that were saved since it was last called.
func (a *audited) take() (entries []audit.Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entries, a.entries = a.entries, nil
	return entries
}

// files returns the text of all the node's files.
func (a *audited) files() (text string) {
	files, err := os.ReadDir(a.path)
	require.NoError(a.t, err)
	for _, f := range files {
		content, err := os.ReadFile(a.path + "/" + f.Name())
		require.NoError(a.t, err)
		text += string(content)
	}
	return text
}

// everyRequest has one for each route of the front, and of the routers that it passes changes on to.
func everyRequest() [][2]string {
	return slices.Concat(routetest.Requests(api.New(api.Config{})), routetest.Requests(admin.Routes()), routetest.Requests(rulesapi.New(nil, nil, nil)))
}

func TestEveryRouteThatChangesSomethingIsAudited(t *testing.T) {
	var without []string
	for _, request := range everyRequest() {
		method, path := request[0], request[1]
		if method == http.MethodGet {
			continue
		}
		a, served := newAudited(t), false
		a.serve = func(http.ResponseWriter, *http.Request) { served = true }
		reply := a.do(method, path+"?n=7", nil)
		if entries := a.take(); len(entries) > 0 {
			require.Len(t, entries, 1)
			require.Equal(t, []any{method + " " + path, reply.Code, "7"}, []any{entries[0].Call, entries[0].Status, entries[0].Arguments.Get("n")})
		} else if (served || reply.Code/100 == 2) && !strings.HasSuffix(path, adminapi.PrepareSuffix) {
			without = append(without, path)
		}
		require.Empty(t, a.files())
	}
	slices.Sort(without)
	require.Equal(t, []string{
		"/admin/v1/backup/outline", "/admin/v1/backup/read", "/admin/v1/backup/survey", "/admin/v1/compact", "/admin/v1/flush", "/admin/v1/job",
		"/admin/v1/salvage/compare", "/admin/v1/scrub", "/admin/v1/verify",
		"/api/v1/", "/api/v1/alerts", "/api/v1/import", "/api/v1/rules",
		"/prometheus/api/v1/", "/prometheus/api/v1/alerts", "/prometheus/api/v1/import", "/prometheus/api/v1/rules",
	}, slices.Compact(without), "these only read, write rows or do upkeep")
}

func TestAnExpiredTokenReachesNoRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, expires := newGuarded(t), time.Now().Add(time.Hour)
		var grants []creds.Grant
		for access := range strings.SplitSeq(strings.Replace(creds.AccessNames, " or ", ", ", 1), ", ") {
			grant := creds.Grant{Access: creds.Access(access), Expires: expires}
			if !grant.Access.ForOperators() {
				grant.Tenant = "a"
			}
			grants = append(grants, grant)
		}
		tokens, err := g.authority.AddTokens(grants)
		require.NoError(t, err)
		time.Sleep(time.Hour - time.Second)
		for i, token := range tokens {
			requireReply(t, g.do(http.MethodGet, "/metrics", nil, "Authorization", "Bearer "+token), http.StatusOK)
			if grants[i].Access != creds.Admin {
				requireReply(t, g.do(http.MethodGet, "/admin/v1/audit", nil, "Authorization", "Bearer "+token), http.StatusForbidden)
			}
		}
		time.Sleep(time.Second)
		open := []string{"/-/healthy", "/health", "/-/serving", "/-/ready", "/ready", "/otlp/v1/traces", "/otlp/v1/logs"}
		for _, request := range everyRequest() {
			for i, token := range tokens {
				if !slices.Contains(open, request[1]) {
					requireReply(t, g.do(request[0], request[1], nil, "Authorization", "Bearer "+token), http.StatusUnauthorized, grants[i].ID+" expired at")
				}
			}
		}
		require.Empty(t, g.served)
	})
}

func TestOnlyACallThatObeysDryRunIsLeftOutForIt(t *testing.T) {
	a := newAudited(t)
	a.post("/admin/v1/tenants/delete?dry_run=true", nil)
	a.post("/api/v1/admin/tsdb/delete_series", []byte("dry_run=1"), "Content-Type", formType)
	a.post(rulesapi.Prefix+"/x?ticket=new", nil)
	require.Empty(t, a.take())
	a.post("/admin/v1/drain?dry_run=true", nil)
	a.post("/admin/v1/drain?ticket=new", nil)
	a.post("/admin/v1/tenants/delete?dry_run=true", []byte("dry_run=false"), "Content-Type", formType)
	a.post(rulesapi.Prefix+"/prepare?dry_run=true", nil)
	require.Len(t, a.take(), 4)
}

func TestTheAuditKeepsNoSecret(t *testing.T) {
	const secret, token = "bob@example.com", "stemma_ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	a, selector := newAudited(t), url.QueryEscape(`{user="`+secret+`"}`)
	var kept string
	a.serve = func(w http.ResponseWriter, r *http.Request) {
		if kept += a.files(); r.Form.Has("drop_series") {
			adminapi.WriteJSON(w, nil, adminapi.Refuse(http.StatusBadRequest, "cannot parse %s", r.Form.Get("drop_series")))
		}
	}
	a.post("/api/v1/admin/tsdb/delete_series?match[]="+selector, []byte("redact=true"), "Content-Type", formType)
	a.post("/api/v1/admin/tsdb/delete_series?redact=1", []byte("match="+selector), "Content-Type", formType)
	a.post("/admin/v1/tenants/limits?drop_series="+selector, nil)
	a.post("/admin/v1/tenants/limits?tenant=acme&drop-series="+selector, nil)
	a.post("/admin/v1/tenants/delete?api_key="+secret+"&reason=leaked+"+token, nil, "Authorization", "Bearer "+token, "X-Forwarded-For", token)
	a.post("/api/v1/admin/tsdb/delete_series?match[]="+selector, nil)
	entries := a.take()
	require.Len(t, entries, 6)
	require.Contains(t, kept, "delete_series")
	for _, text := range []string{"bob", token} {
		require.NotContains(t, fmt.Sprint(entries)+kept, text)
	}
}

func TestAnEntryIsBoundedWhateverItIsGiven(t *testing.T) {
	a := newAudited(t)
	for _, form := range []string{"tenant=" + strings.Repeat("acme,", 100_000), "reason=" + strings.Repeat("%00%ff<", 100_000), strings.Repeat("tenant=abcdefghij&", 9000)} {
		a.post("/admin/v1/tenants/retention", []byte(form+"&retention=9d"), "Content-Type", formType, "X-Forwarded-For", strings.Repeat("<", 10_000))
		e := a.take()[0]
		text, err := json.Marshal(e)
		require.NoError(t, err)
		require.Less(t, len(text), 32<<10)
		require.True(t, e.Clipped)
		require.Equal(t, "9d", e.Arguments.Get("retention"))
	}
}

func TestOneEntryStandsForTheStepsOfARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAudited(t)
		for range 15 {
			a.post(adminapi.GivePath, nil)
			time.Sleep(time.Minute)
		}
		require.Len(t, a.take(), 2)
		a.serve = func(_ http.ResponseWriter, r *http.Request) { audit.Note(r.Context(), "abandon", "true") }
		a.post(adminapi.MarkPath, nil)
		a.post(adminapi.MarkPath, nil)
		require.Len(t, a.take(), 2)
	})
}

func TestEntriesOutlastAnOutageOfRowsAndACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAudited(t)
		a.stuck.Store(true)
		began := time.Now()
		requireReply(t, a.post("/admin/v1/forget?node=n2", nil), http.StatusOK)
		require.LessOrEqual(t, time.Since(began), 2*time.Second)
		requireReply(t, a.post(rulesapi.Prefix+"/x", nil), http.StatusServiceUnavailable, "has been made")
		a.serve = func(http.ResponseWriter, *http.Request) { panic("the node dies") }
		require.Panics(t, func() { a.post("/admin/v1/drain?node=n3", nil) })

		a.restart()
		go a.log.Run(t.Context())
		time.Sleep(time.Hour)
		require.Len(t, a.log.Unsaved(), 3)
		a.stuck.Store(false)
		time.Sleep(20 * time.Second)
		results := map[string]int{}
		for _, e := range a.take() {
			results[e.Call+e.Arguments.Encode()] += 1000 + e.Status
		}
		require.Equal(t, map[string]int{"POST /admin/v1/forgetnode=n2": 1200, "POST " + rulesapi.Prefix + "/x": 1200, "POST /admin/v1/drainnode=n3": 1000}, results)
		require.Empty(t, a.files())
		require.Empty(t, a.log.Unsaved())
	})
}

func TestAnOperatorsCommandWorksWithNeitherRowsNorADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAudited(t)
		go a.log.Run(t.Context())
		a.stuck.Store(true)
		require.NoError(t, os.RemoveAll(a.path))
		requireReply(t, a.post("/admin/v1/forget?node=n2", nil), http.StatusOK)
		a.stuck.Store(false)
		time.Sleep(20 * time.Second)
		require.Len(t, a.take(), 1)
	})
}

// What is on the disk during a call is all that a crash leaves.
func TestEveryChangeIsOnTheDiskWithItsArgumentsBeforeItIsMade(t *testing.T) {
	for _, request := range everyRequest() {
		method, path := request[0], request[1]
		if method != http.MethodPost || strings.Contains(path, "/config/") || strings.Contains(path, "/rules") { // these bodies are no forms
			continue
		}
		a, during := newAudited(t), ""
		a.serve = func(_ http.ResponseWriter, r *http.Request) {
			audit.Note(r.Context(), "found", "by-the-handler")
			during = a.files()
		}
		a.post(path+"?m=in-the-url", []byte("n=in-the-body"), "Content-Type", formType+"; charset=utf-8")
		if entries := a.take(); len(entries) > 0 && during != "" {
			require.Equal(t, "in-the-body", entries[0].Arguments.Get("n"), "the handler of %s has read the form too", path)
			require.Contains(t, during, "in-the-url", path)
			require.Contains(t, during, "in-the-body", path)
			require.Equal(t, entries[0].Tenant == "", strings.Contains(during, "by-the-handler"), path)
		}
	}
}

func TestAClientCannotPushItsAddressOutOfTheAudit(t *testing.T) {
	a := newAudited(t)
	a.post("/admin/v1/drain", nil, "X-Forwarded-For", strings.Repeat("10.1.2.3, ", 200)+"127.0.0.9")
	var table strings.Builder
	adminapi.Audit{Listing: audit.Listing{Entries: a.take()}}.Print(&table)
	require.Regexp(t, `for ….*, 127\.0\.0\.9 `, table.String())
}
