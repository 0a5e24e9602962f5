package test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

// To watch nginx give up would take minutes, so this reads its settings.
func TestTheShippedNginxOutwaitsASlowedImport(t *testing.T) {
	site, err := os.ReadFile("../deploy/nginx.conf")
	require.NoError(t, err)
	imports := regexp.MustCompile(`location ~ /api/v1/import[^}]*`).Find(site)
	for _, setting := range []string{"proxy_send_timeout", "proxy_read_timeout"} {
		found := regexp.MustCompile(setting + ` (\w+);`).FindSubmatch(imports)
		require.NotNil(t, found, setting)
		timeout, err := model.ParseDuration(string(found[1]))
		require.NoError(t, err)
		require.Greater(t, time.Duration(timeout), 50_000*time.Second, "one batch at a row a second")
	}
}

func TestTheShippedNginxLetsAReaderPauseAsLongAsANodeDoes(t *testing.T) {
	site, err := os.ReadFile("../deploy/nginx.conf")
	require.NoError(t, err)
	found := regexp.MustCompile(`\ssend_timeout (\w+);`).FindSubmatch(site)
	require.NotNil(t, found)
	timeout, err := model.ParseDuration(string(found[1]))
	require.NoError(t, err)
	require.Greater(t, time.Duration(timeout), 2*time.Minute)
}
