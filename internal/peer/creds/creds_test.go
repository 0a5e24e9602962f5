package creds

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newAuthorityDir(t *testing.T) Authority {
	a := Authority(t.TempDir())
	require.NoError(t, a.Init([]string{"*.example.com"}))
	return a
}

func load(t *testing.T, dir string) *Credentials {
	c, err := Load(dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return c
}

// age makes the next use look at the files.
func (c *Credentials) age() { c.readAt.Store(new(time.Now().Add(-ReloadEvery))) }

func TestTokensComeAndGoWithoutARestart(t *testing.T) {
	a := newAuthorityDir(t)
	c := load(t, a.NodeDir())
	token, grant, err := a.AddToken(Read, "team")
	require.NoError(t, err)
	c.age()
	got, ok := c.Check(token)
	require.True(t, ok)
	require.Equal(t, grant, got)
	for _, wrong := range []string{"", grant.Hash, grant.ID, token[1:]} {
		_, ok = c.Check(wrong)
		require.False(t, ok)
	}
	stored, err := os.ReadFile(c.Path(TokensFile))
	require.NoError(t, err)
	require.NotContains(t, string(stored), token)

	require.NotContains(t, a.Revoke(token).Error(), token)
	require.NoError(t, a.Revoke(grant.ID))
	c.age()
	_, ok = c.Check(token)
	require.False(t, ok)
}

func TestHalfCopiedFilesLeaveTheLastGoodOnesInUse(t *testing.T) {
	a := newAuthorityDir(t)
	token, _, err := a.AddToken(Write, "team")
	require.NoError(t, err)
	c := load(t, a.NodeDir())
	require.NoError(t, os.Truncate(c.Path(TokensFile), 10))
	c.age()
	_, ok := c.Check(token)
	require.True(t, ok)
	_, err = Load(a.NodeDir(), nil)
	require.ErrorContains(t, err, TokensFile)
}

func TestMistakesAreRefused(t *testing.T) {
	a := newAuthorityDir(t)
	require.ErrorIs(t, a.Init(nil), fs.ErrExist)
	_, err := Load(string(a), nil)
	require.ErrorContains(t, err, "give processes only")
	for _, g := range []Grant{{Access: Read}, {Access: Admin, Tenant: "t"}, {Access: "all", Tenant: "t"}} {
		_, _, err := a.AddToken(g.Access, g.Tenant)
		require.Error(t, err)
	}
	for _, secret := range []string{a.AdminTokenFile(), a.path(authorityFile), filepath.Join(a.NodeDir(), PeerFile)} {
		info, err := os.Stat(secret)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
	}
}

func TestOnlyLoopbackIsOpenWithoutCredentials(t *testing.T) {
	var none *Credentials
	some := load(t, newAuthorityDir(t).NodeDir())
	for addr, loopback := range map[string]bool{"127.0.0.1:1": true, "[::1]:1": true, ":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false} {
		_, err := none.CheckListen(addr)
		require.Equal(t, loopback, err == nil, addr)
		_, err = some.CheckListen(addr)
		require.NoError(t, err)
	}
}

func handshake(client, server *tls.Config) error {
	near, far := net.Pipe()
	served := make(chan error)
	go func() {
		err := tls.Server(far, server).Handshake()
		served <- errors.Join(err, far.Close())
	}()
	conn := tls.Client(near, client)
	err := conn.Handshake()
	_, _ = conn.Read(make([]byte, 1)) // takes what the server sends last
	return errors.Join(err, <-served)
}

func TestProcessesOneRotationStepApartAcceptEachOther(t *testing.T) {
	a := newAuthorityDir(t)
	frozen := func() *tls.Config {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(a.NodeDir())))
		return load(t, dir).PeerTLS()
	}
	running := load(t, a.NodeDir())
	original, following := frozen(), running.PeerTLS()
	for want := 1; want <= RotationSteps; want++ {
		behind := frozen()
		step, err := a.Rotate()
		require.NoError(t, err)
		require.Equal(t, want, step)
		running.age()
		require.NoError(t, handshake(behind, following))
		require.NoError(t, handshake(following, behind))
	}
	require.Error(t, verifyPeer(running.fresh().roots, must(original.GetCertificate(nil)).Leaf))

	require.NoError(t, a.Renew([]string{"192.0.2.7"}))
	running.age()
	client := must(ClientTLS(running.Path(CAFile)))
	for _, client.ServerName = range []string{PeerName, "n1.example.com", "192.0.2.7"} {
		require.NoError(t, handshake(client, running.ServerTLS()))
	}
}

// Skipping a step would leave a certificate that no process trusts.
func TestARotationStepThatDidNotFinishIsTakenAgain(t *testing.T) {
	a := newAuthorityDir(t)
	caFile, peerFile := filepath.Join(a.NodeDir(), CAFile), filepath.Join(a.NodeDir(), PeerFile)
	ca, peer := must(os.ReadFile(caFile)), must(os.ReadFile(peerFile))
	rotate := func(want int) {
		require.Equal(t, want, must(a.Rotate()))
		load(t, a.NodeDir())
	}

	rotate(1)
	require.NoError(t, os.WriteFile(caFile, ca, 0o600)) // as if it had been killed before writing that
	rotate(1)

	require.NoError(t, os.Remove(peerFile))
	_, err := a.Rotate()
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.WriteFile(peerFile, peer, 0o600))
	rotate(2)
	rotate(3)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
