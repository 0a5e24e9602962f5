// Package creds creates, loads and checks a cluster's credentials: a
// certificate authority, the certificate that its processes share, and tokens.
//
// An operator keeps an Authority directory. Only its "node" subdirectory goes
// to nodes and control processes; that holds no token and no authority key.
package creds

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The files of a node's credentials directory. Each is replaced whole.
const (
	// CAFile holds the authorities that are trusted: two during a rotation.
	CAFile = "ca.pem"
	// PeerFile holds the processes' certificate and its key.
	PeerFile = "peer.pem"
	// TokensFile holds the hashes of the tokens and what each allows.
	TokensFile = "tokens.json"
)

// ReloadEvery is how long loaded credentials are used before the files are looked at again.
const ReloadEvery = 2 * time.Second

// Access is what a token allows.
type Access string

// The kinds of Access.
const (
	Read  Access = "read"
	Write Access = "write"
	// ReadWrite is for a gateway, which passes on both kinds of request.
	ReadWrite Access = "read-write"
	// Rules changes a tenant's rule groups. Those can show any of its rows, so it reads them too.
	Rules Access = "rules"
	// Delete deletes a tenant's series. It neither reads nor writes rows.
	Delete Access = "delete"
	Admin  Access = "admin"
	// Backup reads every tenant's rows, and Restore and Salvage write them. Each allows only the command of its name.
	Backup  Access = "backup"
	Restore Access = "restore"
	Salvage Access = "salvage"
)

// AccessNames lists the kinds of Access for a person.
const AccessNames = "read, write, read-write, rules, delete, admin, backup, restore or salvage"

// ForOperators reports whether a is for one of the operator's commands, and so has no tenant.
func (a Access) ForOperators() bool { return a == Admin || a == Backup || a == Restore || a == Salvage }

// Includes reports whether a allows what needs the given access. Admin includes neither reading nor writing.
func (a Access) Includes(need Access) bool {
	return a == need || a == ReadWrite && (need == Read || need == Write) || a == Rules && need == Read
}

// Grant describes a token. It holds no secret.
type Grant struct {
	// ID names the token in listings and logs: the start of its hash.
	ID string `json:"id"`
	// Name says whose it is, in listings and the audit. Tokens may share one.
	Name   string `json:"name,omitempty"`
	Access Access `json:"access"`
	// A token that reads or writes is for one Tenant, or for AllTenants. An operator's token has neither.
	Tenant     string    `json:"tenant,omitempty"`
	AllTenants bool      `json:"all_tenants,omitempty"`
	Created    time.Time `json:"created"`
	// Expires is when it stops working, by each process's own clock, or zero for never.
	Expires time.Time `json:"-"`
	// Hash is the token's SHA-256 in hex. Tokens are random, so no salt is needed.
	Hash string `json:"sha256"`
}

// Credentials are a process's view of its credentials directory, which follows
// changes to the files. A nil *Credentials means that the cluster has none.
type Credentials struct {
	dir string
	// public, if not nil, names the certificate that clients see.
	public  *PublicFiles
	log     *slog.Logger
	current atomic.Pointer[loaded]
	readAt  atomic.Pointer[time.Time]
	reading sync.Mutex
}

type loaded struct {
	roots *x509.CertPool
	// authorities has the name of each of the roots.
	authorities []string
	peer        tls.Certificate
	// public is nil unless the operator has supplied one.
	public *tls.Certificate
	grants map[string]Grant // by Hash
	// files is the size and time of each file, as found before it was read.
	files []fileStamp
	// err is why some of the above are from earlier files.
	err error
}

type fileStamp struct{ size, modified int64 }

func (c *Credentials) stampFiles() []fileStamp {
	paths := []string{c.Path(CAFile), c.Path(PeerFile), c.Path(TokensFile)}
	if c.public != nil {
		paths = append(paths, c.public.Certificate, c.public.Key)
	}
	stamps := make([]fileStamp, len(paths))
	for i, path := range paths {
		if info, err := os.Stat(path); err == nil {
			stamps[i] = fileStamp{info.Size(), info.ModTime().UnixNano()}
		}
	}
	return stamps
}

// Load reads a node's credentials directory. It returns nil if dir is empty.
func Load(dir string, log *slog.Logger) (*Credentials, error) {
	if dir == "" {
		return nil, nil
	}
	if _, err := os.Stat(filepath.Join(dir, authorityFile)); err == nil {
		return nil, fmt.Errorf("credentials: %s holds the authority's key; give processes only %s", dir, Authority(dir).NodeDir())
	}
	c := &Credentials{dir: dir, log: log}
	first := c.read(loaded{})
	if err := first.err; err != nil {
		return nil, fmt.Errorf("credentials (create them with \"stemma credentials init\"): %w", err)
	}
	c.current.Store(first)
	c.readAt.Store(new(time.Now()))
	return c, nil
}

// Path returns the path of one of the directory's files.
func (c *Credentials) Path(file string) string { return filepath.Join(c.dir, file) }

// Expiry returns when the first of the certificates in use expires, or the zero time if there are no credentials.
func (c *Credentials) Expiry() time.Time {
	if c == nil {
		return time.Time{}
	}
	l := c.fresh()
	first := l.peer.Leaf.NotAfter
	if l.public != nil {
		for _, der := range l.public.Certificate { // the leaf, and its chain
			if shown, err := x509.ParseCertificate(der); err == nil && shown.NotAfter.Before(first) {
				first = shown.NotAfter
			}
		}
	}
	return first
}

// Authorities returns the names of the authorities that are trusted: two during a rotation, and none without credentials.
func (c *Credentials) Authorities() []string {
	if c == nil {
		return nil
	}
	return c.fresh().authorities
}

// Err returns why some of the files are not in use, or nil.
func (c *Credentials) Err() error {
	if c == nil {
		return nil
	}
	return c.fresh().err
}

// Check returns what a token allows, or false if it is not one of the cluster's, or has expired.
func (c *Credentials) Check(token string) (Grant, bool) {
	grant, ok := c.fresh().grants[hashToken(token)]
	return grant, ok && !grant.Expired()
}

// fresh returns the credentials, after reading them again if they have changed. Files
// that do not parse or agree, as in the middle of a copy, leave the last good ones in use.
func (c *Credentials) fresh() *loaded {
	due := func() bool { return time.Since(*c.readAt.Load()).Abs() >= ReloadEvery } // see sched.nanotime
	if !due() {
		return c.current.Load()
	}
	// Other callers wait, or a new token would be refused while it is being read.
	c.reading.Lock()
	defer c.reading.Unlock()
	if !due() {
		return c.current.Load()
	}
	defer c.readAt.Store(new(time.Now()))
	// A file that could not be read may be mended with no change to its size or time.
	if last := c.current.Load(); last.err != nil || !slices.Equal(c.stampFiles(), last.files) {
		next := c.read(*last)
		if c.current.Store(next); next.err != nil {
			c.log.Warn("keeping the previous credentials", "err", next.err)
		}
	}
	return c.current.Load()
}

// read loads the tokens, the cluster's certificates and the operator's apart, so that a revocation
// waits for no certificate. Each that cannot be loaded stays as it is in l.
func (c *Credentials) read(l loaded) *loaded {
	l.files = c.stampFiles()
	l.err = errors.Join(c.readCertificates(&l), c.readTokens(&l), c.readPublic(&l))
	return &l
}

func (c *Credentials) readCertificates(l *loaded) error {
	roots, authorities, err := readRoots(c.Path(CAFile))
	if err != nil {
		return err
	}
	peer, err := readKeyPair(c.Path(PeerFile))
	if err != nil {
		return err
	}
	if err := verifyPeer(roots, peer.Leaf); err != nil {
		return fmt.Errorf("%s: %w", c.Path(PeerFile), err)
	}
	l.roots, l.authorities, l.peer = roots, authorities, peer
	return nil
}

// readTokens takes the valid tokens even from a file that has others, such as those of a later release.
func (c *Credentials) readTokens(l *loaded) error {
	grants, err := readGrants(c.Path(TokensFile))
	if _, some := errors.AsType[grantError](err); err != nil && !some {
		return err
	}
	l.grants = make(map[string]Grant, len(grants))
	for _, g := range grants {
		l.grants[g.Hash] = g
	}
	return err
}

func hashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
