package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// ruleFile saves a rule file, whose namespace is then "app".
func ruleFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "app.yml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// awaitGroup waits until a node reports a tenant's first group in some state.
func (f *fixture) awaitGroup(name string, via *harness.Node, what string, reached func(rulesapi.Group) bool) (g rulesapi.Group) {
	f.t.Helper()
	f.must(harness.Await(f.ctx, what, 200*time.Millisecond, func(ctx context.Context) error {
		state, err := rulesapi.Client{Node: via.Admin, Tenant: name}.State(ctx)
		if err != nil {
			return err
		}
		if len(state.Data.Groups) == 0 || !reached(state.Data.Groups[0]) {
			text, _ := json.Marshal(state)
			return fmt.Errorf("the rules are %s", text)
		}
		g = state.Data.Groups[0]
		return nil
	}))
	return g
}

// givenUp adds up the slots that some nodes have counted as missed.
func (f *fixture) givenUp(nodes ...*harness.Node) (sum float64) {
	for _, n := range nodes {
		missed, err := n.Counter(f.ctx, "stemma_ruler_iterations_given_up_total")
		f.must(err)
		sum += missed
	}
	return sum
}

func evaluated(g rulesapi.Group) bool { return !g.LastEvaluation.IsZero() }

// sentAlert is one that a node has posted, with the tenant of the request.
type sentAlert struct {
	Tenant              string
	Labels, Annotations map[string]string
	StartsAt, EndsAt    time.Time
	Arrived             time.Time
}

// fakeAlertmanager returns its URL, and a function that lists what it has been sent.
func fakeAlertmanager(t *testing.T) (url string, sent func() []sentAlert) {
	var (
		mu  sync.Mutex
		all []sentAlert
	)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []sentAlert
		if user, password, _ := r.BasicAuth(); user+":"+password != "me:secret" || r.URL.Path != "/am/api/v2/alerts" || json.NewDecoder(r.Body).Decode(&alerts) != nil {
			t.Errorf("an unexpected request: %s %v", r.Method, r.URL)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, a := range alerts {
			a.Tenant, a.Arrived = r.Header.Get(tenant.Header), time.Now()
			all = append(all, a)
		}
	}))
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "//", "//me:secret@", 1) + "/am/", func() []sentAlert {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

func TestTheRulesAPIIsMimirs(t *testing.T) {
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("default: {rule_groups: 2, rules_per_group: 1, min_rule_interval: 5s}\n"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--limits", limits}}, oneTenant)
	expect := func(method, path, body string, status int, text string) {
		t.Helper()
		got, reply := f.call(method, path, body)
		require.Equal(t, status, got, reply)
		require.Contains(t, reply, text)
	}
	const all, group = rulesapi.Prefix, "name: a/b c\nrules:\n  - alert: Down\n    expr: up == 0\n    for: 5m\n"
	expect(http.MethodGet, all, "", 200, "{}")
	expect(http.MethodPost, all+"/x%2Fy", group, 202, "success")
	expect(http.MethodGet, all+"/x%2Fy/a%2Fb%20c", "", 200, group)
	expect(http.MethodGet, all+"/x%2Fy", "", 200, "x/y:\n  - name: a/b c\n")
	expect(http.MethodGet, all+"/x%2Fy/other", "", 404, "is not found")
	_, other := f.as("other", f.victim, all, "")
	require.Equal(t, "{}\n", other)

	two := "groups:\n- {name: one, rules: [{record: r, expr: up}]}\n- {name: two, rules: [{record: r, expr: up}]}\n"
	for body, cause := range map[string]string{
		strings.Replace(two, "two, rules", "two, rulez", 1): "line 3: a group has no field",
		group + "  - {record: r, expr: up}\n":               "line 2: group \\\"a/b c\\\": 2 rules are over the limit rules_per_group=1",
		group + "interval: 1s\n":                            "line 6: group \\\"a/b c\\\": the interval must be from 5s",
		"namespace: other\n" + two:                          "the file is for the namespace",
		two:                                                 "the tenant would have 3, over the limit rule_groups=2",
		strings.Replace(group, "up == 0", strings.Repeat("up + ", 5000)+"up", 1): "line 4: group \\\"a/b c\\\", rule \\\"Down\\\": the query exceeds the limit",
	} {
		expect(http.MethodPost, all+"/app", body, 400, cause)
	}
	expect(http.MethodPost, all+"/app", strings.Repeat("#", 10<<20), 413, "over the limit of 1 MiB")
	expect(http.MethodGet, all+"/app", "", 404, "it has no rule groups")

	changed := func(i int) string { return fmt.Sprintf("{name: one, rules: [{record: r, expr: vector(%d)}]}", i) }
	for i := range 19 {
		expect(http.MethodPost, all+"/app", changed(i), 202, "")
	}
	expect(http.MethodPost, all+"/app", changed(19), 429, "the limit is 20 in a day")
	expect(http.MethodPost, all+"/app", changed(18), 202, "")

	names := func(query string) (names []string, next string) {
		_, text := f.call(http.MethodGet, "/prometheus/api/v1/rules?"+query, "")
		var reply rulesapi.Reply[rulesapi.Groups]
		f.must(json.Unmarshal([]byte(text), &reply))
		for _, g := range reply.Data.Groups {
			names = append(names, g.Name)
		}
		return names, reply.Data.NextToken
	}
	_, next := names("group_limit=1")
	for query, want := range map[string][]string{
		"": {"one", "a/b c"}, "type=alert": {"a/b c"}, "file[]=app&file=x/y": {"one"}, "rule_name=r&rule_name=s": {"one"}, "rule_group=none": nil,
		"group_limit=1": {"one"}, "group_limit=1&group_next_token=" + next: {"a/b c"}, "extra_label=team=a": nil,
	} {
		got, _ := names(query)
		require.Equal(t, want, got, query)
	}
	expect(http.MethodGet, "/api/v1/rules?type=both", "", 400, "neither alert nor record")

	expect(http.MethodDelete, all+"/x%2Fy/a%2Fb%20c", "", 202, "")
	expect(http.MethodDelete, all+"/x%2Fy", "", 404, "")
	expect(http.MethodDelete, all+"/app", "", 202, "")
	expect(http.MethodGet, all, "", 200, "{}")
}

func TestFilesThatPrometheusToleratesLoadBesideTheOthers(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	for _, text := range []string{"", "null\n"} {
		status, reply := f.call(http.MethodPost, rulesapi.Prefix+"/app", text)
		require.Equal(t, http.StatusAccepted, status, reply)
	}
	const odd = "groups: [{name: g, interval: 1s, labels: {a: '{{'}, rules: [{record: r, expr: 'up[5m]'}, {alert: A, expr: vector(1)}]}]\n---\nx\n"
	_, reply := f.call(http.MethodPost, rulesapi.Prefix+"/app", odd)
	require.Contains(t, reply, `"warnings":["line 2: a second document begins`)

	said := succeed(t, f.operator("rules", "load", ruleFile(t, "# none\n"), ruleFile(t, "null\n"), ruleFile(t, odd)))
	require.Contains(t, said, "Groups: 1.")
	g := f.awaitGroup("default", f.victim, "both rules have run", func(g rulesapi.Group) bool {
		return g.Rules[0].Health != "unknown" && g.Rules[1].Health == "ok"
	})
	require.Contains(t, g.Rules[0].LastError, "neither an instant vector nor a scalar")
	require.Equal(t, "<error expanding template>", g.Rules[1].Alerts[0].Labels["a"])
}

func TestOnlyARulesTokenChangesRules(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	file := ruleFile(t, "groups: [{name: g, rules: [{record: r, expr: up}]}]")
	tokens := map[creds.Access]string{creds.Admin: f.adminToken()}
	for _, access := range []creds.Access{creds.Read, creds.Write, creds.ReadWrite, creds.Rules} {
		tokens[access] = strings.TrimSpace(strings.Fields(succeed(t, stemma(f.ctx, "credentials", "token", string(f.Authority()), "--access", string(access), "--tenant", "acme")))[0])
	}
	as := func(access creds.Access, args ...string) []string {
		return append([]string{"rules", "--ca", f.caFile(), "--token", tokens[access]}, args...)
	}
	f.must(harness.Await(f.ctx, "the last token to be read", 200*time.Millisecond, func(context.Context) error { return f.operator(as(creds.Rules, "load", file)...).Run() }))
	for _, access := range []creds.Access{creds.Read, creds.Write, creds.ReadWrite, creds.Admin} {
		refuse(t, f.operator(as(access, "load", file)...), "needs rules access")
		refuse(t, f.operator(as(access, "delete", "app")...), "needs rules access")
	}
	refuse(t, f.operator(as(creds.Write, "get")...), "needs read access")
	refuse(t, f.operator(as(creds.Rules, "get", "--tenant", "other")...), "not for tenant")
	require.Contains(t, succeed(t, f.operator(as(creds.Read, "get")...)), "record: r")
	require.Regexp(t, `app +g +1 +1m`, succeed(t, f.operator(as(creds.Rules, "list")...)))
}

func TestRulesRecordHistogramsAndKeepToTheirLimitAndOffset(t *testing.T) {
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("default: {labels_per_series: 4}\n"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--limits", limits}}, oneTenant)
	now := time.Now().UnixMilli()
	for _, replica := range []string{"a", "b"} {
		for i := range 2 {
			status, text := f.as("acme", f.victim, "/api/v1/import", fmt.Sprintf(`{"metric":{"__name__":"h","i":"%d","__replica__":%q},"values":[null],"timestamps":[%d],`+
				`"histograms":{"0":{"schema":0,"sum":2.5,"positive_spans":[{"offset":0,"length":2}],"integer":{"count":3,"positive":[2,-1]}}}}`, i, replica, now-time.Hour.Milliseconds()-10_000))
			require.Equal(t, http.StatusNoContent, status, text)
		}
	}
	succeed(t, f.operator("rules", "load", "--tenant", "acme", ruleFile(t, `
groups:
  - name: g
    interval: 1s
    query_offset: 1h
    limit: 1
    labels: {team: pay}
    rules:
      - {record: "h:sum", expr: sum(h)}
      - {alert: Many, expr: "h:sum", annotations: {count: "{{ $value.Count }}"}}
      - {record: "h:each", expr: h}
      - {record: wide, expr: "sum(h:sum)", labels: {a: a, b: b, c: c}}
`)))
	g := f.awaitGroup("acme", f.victim, "an evaluation", evaluated)
	require.Equal(t, "ok", g.Rules[0].Health)
	require.Equal(t, map[string]string{"count": "6"}, g.Rules[1].Alerts[0].Annotations, "a pair counts once")
	require.Equal(t, "exceeded limit of 1 with 2 series", g.Rules[2].LastError)
	require.Contains(t, g.Rules[3].LastError, "over the limit labels_per_series=4")

	for ago, want := range map[time.Duration]int{0: 0, time.Hour: 1} {
		result, err := f.d.Client.Query(f.ctx, f.victim.URL, "acme", `histogram_count(h:sum{team="pay"}) == 6`, time.Now().Add(-ago).UnixMilli())
		f.must(err)
		require.Len(t, result, want)
	}
}

const everFiring = `
groups:
  - name: g
    interval: 1s
    rules:
      - {record: clock, expr: vector(time())}
      - {alert: Firing, expr: clock > 0, labels: {tenant: mine}}
      - {alert: Pending, expr: clock > 0, for: 1h}
`

func TestAGroupMovesWithItsAlertsWhenItsNodeIsKilled(t *testing.T) {
	alertmanager, sent := fakeAlertmanager(t)
	limits := filepath.Join(t.TempDir(), "limits.yml") // the recording leaves no room for the alerts' series
	require.NoError(t, os.WriteFile(limits, []byte("tenants: {acme: {active_series: 1}}\n"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--alertmanager-url", alertmanager, "--limits", limits}}, oneTenant)
	awaitSent := func(what string, times int) {
		f.must(harness.Await(f.ctx, what, 200*time.Millisecond, func(context.Context) error {
			if len(sent()) < times {
				return fmt.Errorf("the nodes have sent %v", sent())
			}
			return nil
		}))
	}
	succeed(t, f.operator("rules", "load", "--tenant", "acme", ruleFile(t, everFiring)))
	before := f.awaitGroup("acme", f.victim, "both alerts", func(g rulesapi.Group) bool {
		return !slices.ContainsFunc(g.Rules[1:], func(r rulesapi.Rule) bool { return len(r.Alerts) == 0 || r.Health != "ok" })
	})
	awaitSent("the evaluator to send the alert", 1)

	lost := f.Nodes[slices.IndexFunc(f.Nodes, func(n *harness.Node) bool { return n.ID == before.Evaluator })]
	via := f.Without(lost)[0]
	killed := time.Now()
	f.must(lost.Kill(f.ctx))
	after := f.awaitGroup("acme", via, "a takeover", func(g rulesapi.Group) bool { return evaluated(g) && g.Evaluator != before.Evaluator })
	require.Equal(t, before.Rules[2].Alerts[0].ActiveAt, after.Rules[2].Alerts[0].ActiveAt)

	var slots []int64
	f.must(f.d.Client.Export(f.ctx, via.URL, "acme", "clock", 0, time.Now().UnixMilli(), func(s *loadgen.Series) error {
		for i, at := range s.Times {
			if slots = append(slots, at); s.Values[i] != float64(at)/1000 {
				return fmt.Errorf("row %d is %v at %d", i, s.Values[i], at)
			}
		}
		return nil
	}))
	missing, err := rulegaps.Faults{{killed, after.LastEvaluation}}.CheckSlots(slots, time.Second)
	f.must(err)
	require.Greater(t, slots[len(slots)-1], killed.UnixMilli())
	require.GreaterOrEqual(t, f.givenUp(f.Without(lost)...), float64(missing), "a missing slot is not counted")
	awaitSent("the next evaluator to send it", 2)
	for _, a := range sent() {
		require.Equal(t, "acme", a.Tenant)
		require.Equal(t, map[string]string{"alertname": "Firing", "tenant": "acme", "exported_tenant": "mine"}, a.Labels)
		require.Equal(t, sent()[0].StartsAt, a.StartsAt)
		require.True(t, a.EndsAt.After(time.Now()))
	}
}

func TestRuleGroupsAreRestoredUnlessTheirTenantIsDeleted(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	file, place := ruleFile(t, "groups: [{name: g, interval: 1s, rules: [{alert: Never, expr: absent_metric}]}]"), filepath.Join(t.TempDir(), "backups")
	for _, name := range []string{"kept", "other", "hidden", "reopened"} {
		succeed(t, f.operator("rules", "load", "--tenant", name, file))
	}
	succeed(t, f.operator("backup", "create", place))
	succeed(t, f.operator("tenants", "delete", "hidden", "--reason", "test"))
	succeed(t, f.operator("tenants", "delete", "reopened", "--reason", "test", "--now"))
	refuse(t, f.operator("rules", "load", "--tenant", "reopened", file), "the tenant is deleted")
	succeed(t, f.operator("tenants", "reopen", "reopened"))
	succeed(t, f.operator("rules", "load", "--tenant", "reopened", "--namespace", "new", file))
	succeed(t, f.operator("backup", "create", place))

	to := f.another(3)
	requireNamespaces := func(want map[string]string) {
		t.Helper()
		for name, namespace := range want {
			text := succeed(t, to.operator("rules", "get", "--tenant", name))
			require.True(t, strings.HasPrefix(text, namespace) && strings.Count(text, "name: g") <= 1, "%s has %s", name, text)
		}
	}
	refuse(t, to.operator("restore", place), "no day was restored")
	requireNamespaces(map[string]string{"kept": "{}", "other": "{}"})
	require.Contains(t, succeed(t, to.operator("restore", place, "--tenant", "kept", "--from", "9000-01-01")), "has the rule groups")
	requireNamespaces(map[string]string{"kept": "app:", "other": "{}"})
	succeed(t, to.operator("restore", place, "--from", "9000-01-01"))
	requireNamespaces(map[string]string{"kept": "app:", "other": "app:", "hidden": "{}", "reopened": "new:"})
	// One that began before the restore had ended was rightly refused.
	restored := time.Now()
	g := to.awaitGroup("other", to.victim, "an evaluation", func(g rulesapi.Group) bool { return g.LastEvaluation.After(restored) })
	require.Equal(t, "ok", g.Rules[0].Health)
	to.converge()
	succeed(t, to.operator("verify"))
}
