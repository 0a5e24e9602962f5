package creds

import (
	"bytes"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARevocationHoldsWhateverElseIsBroken(t *testing.T) {
	for _, broken := range []string{"public.pem", CAFile, PeerFile, TokensFile} {
		a := newAuthorityDir(t)
		public := filepath.Join(a.NodeDir(), "public.pem")
		must(sign(public, &x509.Certificate{}, time.Hour, nil))
		leaked, grant, err := a.AddToken(Read, "team")
		require.NoError(t, err)
		c := load(t, a.NodeDir())
		require.NoError(t, c.ShowClients(PublicFiles{public, public}))
		fresh, _, err := a.AddToken(Read, "team")
		require.NoError(t, err)
		require.NoError(t, a.Revoke(grant.ID))

		whole, damaged := must(os.ReadFile(c.Path(broken))), []byte("half a file")
		if broken == TokensFile {
			damaged = bytes.Replace(whole, []byte(`"admin"`), []byte(`"an access of a later release"`), 1)
		}
		require.NoError(t, os.WriteFile(c.Path(broken), damaged, 0o600))
		c.age()
		_, valid := c.Check(leaked)
		require.False(t, valid, broken)
		_, valid = c.Check(fresh)
		require.True(t, valid, broken)
		require.ErrorContains(t, c.Err(), broken)

		require.NoError(t, os.WriteFile(c.Path(broken), whole, 0o600))
		c.age()
		require.NoError(t, c.Err())
	}
}
