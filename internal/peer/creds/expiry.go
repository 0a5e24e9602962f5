package creds

import (
	"fmt"
	"strings"
	"time"
)

// A file has a token's expiry in the field of its hash. Release 0.7.1 would skip a field of its own, and take the token
// for ever. This way it finds no such token, and its commands keep the date when they rewrite the file.
const expiryMark = " until "

// Expired reports whether the token no longer works.
func (g Grant) Expired() bool { return !g.Expires.IsZero() && !time.Now().Before(g.Expires) }

// stored returns the grant as a file has it.
func (g Grant) stored() Grant {
	if !g.Expires.IsZero() {
		g.Hash += expiryMark + g.Expires.UTC().Format(time.RFC3339)
	}
	return g
}

// readExpiry undoes stored.
func (g *Grant) readExpiry() (err error) {
	hash, until, expires := strings.Cut(g.Hash, expiryMark)
	if g.Hash = hash; expires {
		if g.Expires, err = time.Parse(time.RFC3339, until); err != nil || g.Expires.IsZero() {
			return fmt.Errorf("its expiry %.40q is not a time", until)
		}
	}
	return nil
}

// Refusal says why Check does not take a token.
func (c *Credentials) Refusal(token string) string {
	if g := c.fresh().grants[hashToken(token)]; g.Expired() {
		return fmt.Sprintf("the token %s expired at %s", g.ID, g.Expires.UTC().Format(time.RFC3339))
	}
	return "a valid token is needed, as a bearer token or a basic-auth password"
}
