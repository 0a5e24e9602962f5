package creds

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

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
