package creds

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

const (
	tokensVersion = 1
	// tokenPrefix lets secret scanners recognise a token.
	tokenPrefix = "stemma_"
	idDigits    = 12
	// maxNameBytes bounds a token's name.
	maxNameBytes = 100
)

var anyToken = regexp.MustCompile(tokenPrefix + "[A-Z2-7]{26}")

// HideTokens returns a text without the tokens that were pasted into it.
func HideTokens(text string) string { return anyToken.ReplaceAllLiteralString(text, "(hidden)") }

type tokensFile struct {
	Version int     `json:"version"`
	Tokens  []Grant `json:"tokens"`
}

// TokenOf returns a request's bearer token or basic-auth password, or "".
func TokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return strings.TrimSpace(password)
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// AddToken creates a token and returns it. Only its hash is stored.
func (a Authority) AddToken(access Access, tenant string) (string, Grant, error) {
	grants := []Grant{{Access: access, Tenant: tenant}}
	tokens, err := a.AddTokens(grants)
	if err != nil {
		return "", Grant{}, err
	}
	return tokens[0], grants[0], nil
}

// AddTokens creates a token for the access and tenants of each grant, and fills in the grants' other fields.
func (a Authority) AddTokens(grants []Grant) ([]string, error) {
	tokens := make([]string, len(grants))
	for i := range grants {
		g := &grants[i]
		if err := g.validate(); err != nil {
			return nil, err
		}
		if len(g.Name) > maxNameBytes || strings.ContainsFunc(g.Name, func(r rune) bool { return !unicode.IsPrint(r) }) || HideTokens(g.Name) != g.Name {
			return nil, fmt.Errorf("a token's name is at most %d bytes of printable text, and is no token", maxNameBytes)
		}
		tokens[i] = tokenPrefix + rand.Text()
		g.Hash = hashToken(tokens[i])
		g.ID, g.Created = g.Hash[:idDigits], time.Now().UTC().Truncate(time.Second)
	}
	return tokens, a.editGrants(func(old []Grant) ([]Grant, error) { return append(old, grants...), nil })
}

// Revoke removes the token with the given ID.
func (a Authority) Revoke(id string) error {
	return a.editGrants(func(grants []Grant) ([]Grant, error) {
		i := slices.IndexFunc(grants, func(g Grant) bool { return g.ID == id })
		if i < 0 {
			// The argument is not repeated: it may be a token given by mistake.
			return nil, errors.New("no token has that id; \"stemma credentials list\" shows them")
		}
		return slices.Delete(grants, i, i+1), nil
	})
}

// Grants lists the tokens, oldest first.
func (a Authority) Grants() ([]Grant, error) {
	return readGrants(filepath.Join(a.NodeDir(), TokensFile))
}

func (a Authority) editGrants(edit func([]Grant) ([]Grant, error)) error {
	return a.locked(func() error {
		grants, err := a.Grants()
		if err != nil {
			return err
		}
		if grants, err = edit(grants); err != nil {
			return err
		}
		return a.writeGrants(grants)
	})
}

func (a Authority) writeGrants(grants []Grant) error {
	file := tokensFile{tokensVersion, make([]Grant, len(grants))}
	for i, g := range grants {
		file.Tokens[i] = g.stored()
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(a.NodeDir(), TokensFile), append(text, '\n'))
}

// grantError is a fault in one token of a file. It comes with the file's valid tokens.
type grantError struct{ error }

func readGrants(path string) ([]Grant, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var file tokensFile
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.Version != tokensVersion {
		return nil, fmt.Errorf("%s has version %d; this release reads %d", path, file.Version, tokensVersion)
	}
	valid := file.Tokens[:0]
	for _, g := range file.Tokens {
		if invalid := errors.Join(g.readExpiry(), g.validate()); invalid != nil {
			err = grantError{fmt.Errorf("%s: token %s: %w", path, g.ID, invalid)}
		} else {
			valid = append(valid, g)
		}
	}
	return valid, err
}

func (g Grant) validate() error {
	switch {
	case !g.Access.ForOperators() && !ReadWrite.Includes(g.Access) && g.Access != Rules && g.Access != Delete:
		return fmt.Errorf("access is %q, not %s", g.Access, AccessNames)
	case g.Access.ForOperators() && (g.Tenant != "" || g.AllTenants):
		return fmt.Errorf("a token with %s access has no tenant", g.Access)
	case !g.Access.ForOperators() && g.Tenant == "" && !g.AllTenants:
		return fmt.Errorf("a %s token needs a tenant", g.Access)
	case g.Tenant != "" && g.AllTenants:
		return errors.New("a token is for one tenant or for all, not both")
	}
	return nil
}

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
