package creds

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"

	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

// PeerName is the name on every process's certificate. Peers check it in place
// of a host name: the cluster's own authority is what shows membership.
const PeerName = "peer.stemma.invalid"

// PeerTLS returns the mutual TLS settings for both ends of a peer connection,
// or nil without credentials. Each handshake uses the current files.
func (c *Credentials) PeerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	cfg := &tls.Config{MinVersion: tls.VersionTLS13}
	cfg.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.fresh().peer, nil }
	// A call is of no use in part, so small first records would only cost a system call and a packet each. Peers never resume.
	cfg.DynamicRecordSizingDisabled, cfg.SessionTicketsDisabled = true, true
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.fresh().peer, nil }
	// The built-in checks take a fixed set of authorities, which could not rotate.
	cfg.ClientAuth, cfg.InsecureSkipVerify = tls.RequireAnyClientCert, true
	cfg.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the peer has no certificate")
		}
		return verifyPeer(c.fresh().roots, state.PeerCertificates[0])
	}
	return cfg
}

// ServerTLS returns the settings of the public HTTP port, or nil without
// credentials. Its clients present tokens, not certificates.
func (c *Credentials) ServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			l := c.fresh()
			// Stemma's own commands ask for PeerName, and trust only the cluster's authority.
			if l.public != nil && hello.ServerName != PeerName {
				return l.public, nil
			}
			return &l.peer, nil
		},
	}
}

// ClientTLS returns the settings with which a command reaches any node's public
// port, given the cluster's CAFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	roots, _, err := readRoots(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots, ServerName: PeerName}, nil
}

// CheckListen refuses an address beyond loopback unless there are credentials.
// It returns the address that it checked, with any name resolved.
func (c *Credentials) CheckListen(addr string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("listen address: %w", err)
	}
	if c == nil && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("refusing to listen on %s without authentication: use a loopback address, "+
			"or run \"stemma credentials init\" and pass --credentials", addr)
	}
	return resolved, nil
}

// Listen opens a plain TCP listener on an address that CheckListen allows.
func (c *Credentials) Listen(addr string) (net.Listener, error) {
	resolved, err := c.CheckListen(addr)
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", resolved.String())
}

func verifyPeer(roots *x509.CertPool, leaf *x509.Certificate) error {
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: PeerName}); err != nil {
		return fmt.Errorf("not a valid certificate of this cluster: %w", err)
	}
	return nil
}

// readRoots returns the authorities in a file, and their names.
func readRoots(path string) (*x509.CertPool, []string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, nil, err
	}
	roots := x509.NewCertPool()
	var names []string
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			roots.AddCert(authority)
			names = append(names, authority.Subject.CommonName)
		}
	}
	if len(names) == 0 {
		return nil, nil, fmt.Errorf("%s holds no certificate", path)
	}
	return roots, names, nil
}

// readKeyPair reads a certificate and its key from one file.
func readKeyPair(path string) (tls.Certificate, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	return pair, nil
}

// PublicFiles are the paths of a certificate chain from an authority that clients already trust, and of its key.
type PublicFiles struct{ Certificate, Key string }

// ShowClients makes ServerTLS present the operator's certificate, which is then read again whenever its files change.
// It must be called before the credentials are in use.
func (c *Credentials) ShowClients(files PublicFiles) error {
	if c == nil {
		return errors.New("a certificate for clients needs --credentials too")
	}
	c.public = &files
	next := c.read(*c.current.Load())
	c.current.Store(next)
	return next.err
}

func (c *Credentials) readPublic(l *loaded) error {
	f := c.public
	if f == nil {
		return nil
	}
	chain, chainErr := textfile.Read(f.Certificate)
	key, keyErr := textfile.Read(f.Key)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return fmt.Errorf("%s and %s: %w", f.Certificate, f.Key, err)
	}
	l.public = &pair
	return nil
}
