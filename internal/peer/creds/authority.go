package creds

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	authorityFile = "authority.pem"      // the signing certificate and its key
	nextFile      = "authority-next.pem" // its successor, during a rotation

	authorityLifetime = 20 * 365 * 24 * time.Hour
	peerLifetime      = 5 * 365 * 24 * time.Hour
	// backdate keeps a certificate valid on a machine whose clock is far behind.
	backdate = 2 * 365 * 24 * time.Hour
)

// Authority is the path of the directory in which an operator keeps a cluster's secrets.
type Authority string

// NodeDir is the directory to copy to every node and control process.
func (a Authority) NodeDir() string { return a.path("node") }

// AdminTokenFile holds the admin token that Init made.
func (a Authority) AdminTokenFile() string { return a.path("admin.token") }

func (a Authority) path(name string) string { return filepath.Join(string(a), name) }

// Init creates an authority, a certificate that is also valid for hosts and for
// loopback, and an admin token. Its error matches fs.ErrExist if they exist.
func (a Authority) Init(hosts []string) error {
	if err := os.MkdirAll(a.NodeDir(), 0o700); err != nil {
		return err
	}
	err := a.locked(func() error {
		if _, err := os.Stat(a.path(authorityFile)); err == nil {
			return fmt.Errorf("%s holds a cluster's credentials: %w", a, fs.ErrExist)
		}
		ca, err := newAuthority(a.path(authorityFile))
		if err != nil {
			return err
		}
		return errors.Join(a.trust(ca), a.issue(ca, hosts), a.writeGrants(nil))
	})
	if err != nil {
		return err
	}
	token, _, err := a.AddToken(Admin, "")
	if err != nil {
		return err
	}
	return writeFile(a.AdminTokenFile(), []byte(token+"\n"))
}

// Renew replaces the processes' certificate and key. It keeps the certificate's hosts and adds more.
func (a Authority) Renew(more []string) error {
	return a.locked(func() error {
		ca, err := readKeyPair(a.path(authorityFile))
		if err != nil {
			return err
		}
		return a.reissue(ca, more)
	})
}

// RotationSteps is the number of Rotate calls that replace an authority.
const RotationSteps = 3

// Rotate takes the next step in replacing the authority and returns its number:
// 1 trusts a new authority too, 2 signs with it, 3 stops trusting the old one.
// Processes one step apart accept each other, so NodeDir must reach all of them between steps.
// A step that fails or is interrupted is taken again by the next call.
func (a Authority) Rotate() (step int, err error) {
	err = a.locked(func() error {
		old, err := readKeyPair(a.path(authorityFile))
		if err != nil {
			return err
		}
		next, err := readKeyPair(a.path(nextFile))
		if errors.Is(err, fs.ErrNotExist) {
			next, err = newAuthority(a.path(nextFile))
		}
		if err != nil {
			return err
		}
		trusted, err := os.ReadFile(filepath.Join(a.NodeDir(), CAFile))
		switch {
		case err != nil:
			return err
		case !bytes.Contains(trusted, certificatePEM(next)):
			step = 1
			return a.trust(old, next)
		case !next.Leaf.Equal(old.Leaf):
			step = 2
			if err := a.reissue(next, nil); err != nil {
				return err
			}
			return writeKeyPair(a.path(authorityFile), next)
		}
		step = 3
		if err := a.trust(next); err != nil {
			return err
		}
		return os.Remove(a.path(nextFile))
	})
	return step, err
}

func (a Authority) trust(authorities ...tls.Certificate) error {
	var text []byte
	for _, ca := range authorities {
		text = append(text, certificatePEM(ca)...)
	}
	return writeFile(filepath.Join(a.NodeDir(), CAFile), text)
}

func (a Authority) reissue(ca tls.Certificate, more []string) error {
	old, err := readKeyPair(filepath.Join(a.NodeDir(), PeerFile))
	if err != nil {
		return err
	}
	hosts := slices.Concat(old.Leaf.DNSNames, more)
	for _, ip := range old.Leaf.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return a.issue(ca, hosts)
}

func (a Authority) issue(ca tls.Certificate, hosts []string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: PeerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	hosts = slices.Concat(hosts, []string{PeerName, "localhost", "127.0.0.1", "::1"})
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	_, err := sign(filepath.Join(a.NodeDir(), PeerFile), template, peerLifetime, &ca)
	return err
}

func newAuthority(path string) (tls.Certificate, error) {
	return sign(path, &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Stemma cluster authority " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, authorityLifetime, nil)
}

// sign makes a key and its certificate, signed by ca or else by itself, and stores both at path.
func sign(path string, template *x509.Certificate, lifetime time.Duration, ca *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	if err := writeKeyPair(path, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}); err != nil {
		return tls.Certificate{}, err
	}
	return readKeyPair(path)
}

func certificatePEM(pair tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
}

func writeKeyPair(path string, pair tls.Certificate) error {
	der, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	return writeFile(path, append(certificatePEM(pair), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...))
}

// locked runs f while no other command changes the directory.
func (a Authority) locked(f func() error) error {
	dir, err := os.Open(string(a))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	return f()
}

// writeFile durably replaces a file in one step. Only its owner can read it.
func writeFile(path string, data []byte) error {
	return disk.ReplaceFile(path, data, 0o600)
}
