package creds

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientsSeeTheOperatorsCertificateAndPeersDoNot(t *testing.T) {
	const host = "metrics.example.org"
	path := filepath.Join(t.TempDir(), "public.pem")
	// issue replaces the operator's certificate, and returns a client that trusts only the new one.
	issue := func(lifetime time.Duration) *tls.Config {
		roots := x509.NewCertPool()
		roots.AddCert(must(sign(path, &x509.Certificate{DNSNames: []string{host}}, lifetime, nil)).Leaf)
		return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots, ServerName: host}
	}
	a := newAuthorityDir(t)
	node, other := load(t, a.NodeDir()), load(t, a.NodeDir())
	client := issue(time.Hour)
	require.NoError(t, node.ShowClients(PublicFiles{path, path}))

	require.NoError(t, handshake(client, node.ServerTLS()))
	require.NoError(t, handshake(must(ClientTLS(node.Path(CAFile))), node.ServerTLS()), "the operator's commands")
	require.NoError(t, handshake(other.PeerTLS(), node.PeerTLS()))
	require.WithinDuration(t, time.Now().Add(time.Hour), node.Expiry(), time.Minute)

	require.NoError(t, os.WriteFile(path, []byte("half a file"), 0o600))
	node.age()
	require.NoError(t, handshake(client, node.ServerTLS()))
	require.ErrorContains(t, other.ShowClients(PublicFiles{path, path}), path)

	renewed := issue(2 * time.Hour)
	node.age()
	require.NoError(t, handshake(renewed, node.ServerTLS()))
}

func TestAChainExpiresWithItsFirstCertificate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "public.pem")
	intermediate := must(sign(path, &x509.Certificate{IsCA: true, BasicConstraintsValid: true}, time.Hour, nil)).Leaf
	must(sign(path, &x509.Certificate{DNSNames: []string{"metrics.example.org"}}, 24*time.Hour, nil))
	chain := append(must(os.ReadFile(path)), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: intermediate.Raw})...)
	require.NoError(t, os.WriteFile(path, chain, 0o600))

	node := load(t, newAuthorityDir(t).NodeDir())
	require.NoError(t, node.ShowClients(PublicFiles{path, path}))
	require.Equal(t, intermediate.NotAfter, node.Expiry())
}
