package test

import (
	"crypto/tls"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

// flagOf returns the value of one of a process's flags.
func flagOf(p harness.Process, name string) string { return p.Command[slices.Index(p.Command, name)+1] }

// A tenant has its tokens and the authority's certificate. With those it tries every
// port of a real cluster, by HTTP and in the peers' own protocol.
func TestATenantReachesNoAdminPeerOrControlCall(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	tenantTLS, err := creds.ClientTLS(filepath.Join(f.Authority().NodeDir(), creds.CAFile))
	f.must(err)
	member, err := creds.Load(f.Authority().NodeDir(), nil)
	f.must(err)
	tokens := f.d.Client.Tokens[tenant.Default]

	request := func(cfg *tls.Config, method, url, token string) (int, error) {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: cfg, DisableKeepAlives: true}}
		r, err := http.NewRequestWithContext(f.ctx, method, url, nil)
		f.must(err)
		r.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(r)
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return response.StatusCode, err
	}
	// call returns nil if the process answers at all, be it with a refusal.
	call := func(cfg *tls.Config, addr, method, token string) error {
		client := transport.NewClient(transport.Config{Cluster: flagOf(f.victim.Process, "--cluster"), TLS: cfg})
		defer client.Close()
		_, err := client.Call(f.ctx, addr, method, rpc.Message{Head: []byte(token + "\n")}) // an HTTP server waits for a line
		return err
	}

	etcd := flagOf(f.Control[0], "--etcd-listen")
	status, err := request(member.PeerTLS(), http.MethodGet, "https://"+etcd+"/members", "")
	f.must(err)
	require.Equal(t, http.StatusOK, status, "the peers' certificate opens etcd's port")

	for _, token := range []string{tokens.Read, tokens.Write} {
		for addr, method := range map[string]string{f.victim.Peer: "query.read", f.Control[0].Peer: "control.lookup"} {
			require.NoError(t, call(member.PeerTLS(), addr, method, token), "the peers' certificate opens this port")
			require.Error(t, call(tenantTLS, addr, method, token), method)
			require.Error(t, call(nil, addr, method, token), method)
			require.Error(t, call(tenantTLS, flagOf(f.victim.Process, "--listen"), method, token), "%s on the clients' port", method)
		}
		for _, addr := range []string{f.victim.Peer, f.Control[0].Peer, etcd} {
			for _, scheme := range []string{"http://", "https://"} {
				_, err := request(tenantTLS, http.MethodGet, scheme+addr+"/members", token)
				require.Error(t, err, scheme+addr)
			}
		}
		for method, paths := range map[string][]string{
			http.MethodGet: {
				"/", "/debug/pprof/heap", "/admin/v1/status", "/admin/v1/parts", "/admin/v1/lineage/0000000000000001",
				"/admin/v1/holes", "/admin/v1/ok-to-stop",
			},
			http.MethodPost: {
				"/admin/v1/holes/accept", "/admin/v1/flush", "/admin/v1/compact", "/admin/v1/scrub", "/admin/v1/verify",
				"/admin/v1/drain", "/admin/v1/forget", "/admin/v1/throttle",
			},
		} {
			for _, path := range paths {
				status, err := request(tenantTLS, method, f.victim.URL+path, token)
				f.must(err)
				require.Equal(t, http.StatusForbidden, status, path)
			}
		}
	}
	f.write(1)
	f.must(f.Check(f.ctx, f.d))
}
