package creds_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

func TestTheLastReleaseNeitherTakesATokenThatExpiresNorLosesItsDate(t *testing.T) {
	authority, expires := creds.Authority(t.TempDir()), time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	require.NoError(t, authority.Init(nil))
	tokens, err := authority.AddTokens([]creds.Grant{{Access: creds.Admin, Expires: expires}})
	require.NoError(t, err)

	// This is all that release 0.7.1 reads, and writes back.
	var file struct {
		Version int `json:"version"`
		Tokens  []struct {
			ID     string `json:"id"`
			Access string `json:"access"`
			Hash   string `json:"sha256"`
		} `json:"tokens"`
	}
	path := filepath.Join(authority.NodeDir(), creds.TokensFile)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &file))
	require.NotEqual(t, fmt.Sprintf("%x", sha256.Sum256([]byte(tokens[0]))), file.Tokens[1].Hash)
	text, err = json.Marshal(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))

	loaded, err := creds.Load(authority.NodeDir(), nil)
	require.NoError(t, err)
	grant, valid := loaded.Check(tokens[0])
	require.True(t, valid)
	require.Equal(t, expires, grant.Expires)
}
