package test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

func TestTheAuditSaysWhoDeletedATenant(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	secrets, name := string(f.Authority()), f.d.Workload.Tenant(0)
	newToken := func(args ...string) string {
		return strings.TrimSpace(succeed(t, stemma(f.ctx, append([]string{"credentials", "token", secrets}, args...)...)))
	}
	alice, brief := newToken("--access", "admin", "--name", "alice", "--expires", "90d"), newToken("--access", "admin", "--expires", "1s")
	deleter, ruler := newToken("--access", "delete", "--tenant", name, "--name", "gdpr"), newToken("--access", "rules", "--tenant", name)
	refuse(t, stemma(f.ctx, "credentials", "token", secrets, "--access", "admin", "--expires", "2020-01-01"), "has passed")
	f.write(2)
	time.Sleep(creds.ReloadEvery + time.Second)
	ca := filepath.Join(f.Authority().NodeDir(), creds.CAFile)
	as := func(token string, args ...string) *exec.Cmd {
		return f.operator(append(args, "--token", token, "--ca", ca)...)
	}
	refuse(t, as(brief, "audit"), "expired at")
	require.Regexp(t, `(?s)Z +alice\n.*Z \(expired\)`, succeed(t, stemma(f.ctx, "credentials", "list", secrets)))

	tls, err := creds.ClientTLS(ca)
	f.must(err)
	post := func(token, path, body string) {
		reply, err := adminapi.NewClient(f.victim.URL, token, tls).AsTenant(f.ctx, "", http.MethodPost, path, "", strings.NewReader(body))
		f.must(err)
		f.must(reply.Body.Close())
	}
	post(deleter, `/api/v1/admin/tsdb/delete_series?redact=true&match[]={user="bob"}`, "")
	post(deleter, `/api/v1/admin/tsdb/delete_series?match[]=typo`, "")
	for range 2 { // the second is no change
		post(ruler, "/prometheus/config/v1/rules/n", "{name: \"g\\u202e\", rules: [{record: r, expr: up}]}")
	}
	refuse(t, as(alice, "tenants", "delete", "nobody", "--reason", "a slip"), "no node")
	succeed(t, as(alice, "tenants", "delete", name, "--reason", "ticket 7", "--now", "--dry-run"))
	succeed(t, as(alice, "tenants", "delete", name, "--reason", "ticket 7", "--now"))
	succeed(t, as(alice, "flush"))

	table := succeed(t, as(alice, "audit"))
	t.Log(table)
	lines := strings.Split(strings.TrimSpace(table), "\n")[1:]
	require.Len(t, lines, 5)
	for i, pattern := range []string{
		`tenant ` + name + ` \(\w{12} gdpr\) +127.0.0.1:\d+ +POST /api/v1/admin/tsdb/delete_series +labels=user match\[\]=\(hidden\) redact=true +ok: deletion \w+$`,
		`labels=__name__ match\[\]=\(hidden\) `, `rules/n +"group=g\\u202e" +ok$`, `tenant=nobody +refused 404: no node`,
		`operator \(\w{12} alice\) +127.0.0.1:\d+ +tenants/delete +now=true reason="ticket 7" tenant=` + name + ` +ok$`,
	} {
		require.Regexp(t, pattern, lines[i])
	}
	for args, want := range map[string]int{"--by alice": 2, "--by gdpr": 2, "--tenant " + name: 4, "--to 2020-01-01": 0, "--from " + strings.Fields(lines[4])[0]: 1, "--count 2": 2} {
		require.Equal(t, want, strings.Count(succeed(t, as(alice, append([]string{"audit"}, strings.Fields(args)...)...)), "127.0.0.1"), args)
	}
	refuse(t, as(ruler, "audit"), "admin access")
}
