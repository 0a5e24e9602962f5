package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestAnImportReplacesDeletedRowsOnlyIfItsSenderIsStillThere(t *testing.T) {
	const batch = 50_000
	policy := tenant.Policy{Series: deleting(false)}
	covered := strings.Repeat(strings.Replace(upLine, `"up"`, `"bad"`, 1), batch+1)
	padding := strings.Repeat(strings.Repeat(" ", 1<<20)+upLine, 20)
	for name, c := range map[string]struct {
		body        string
		brokenOff   bool
		least, most int
	}{
		"whole":                          {covered, false, batch + 1, batch + 1},
		"whole and long":                 {covered + padding, false, batch + 21, batch + 21},
		"abandoned":                      {covered, true, 0, 0},
		"abandoned, of other rows":       {strings.Repeat(upLine, batch+1), true, 1, batch + 1},
		"longer than the kernels' share": {covered + padding, true, batch, batch + 21},
	} {
		f := newFront(api.Config{Tenant: func(string) *tenant.Policy { return &policy }})
		body := io.Reader(strings.NewReader(c.body))
		if c.brokenOff {
			body = io.MultiReader(body, iotest.ErrReader(io.ErrUnexpectedEOF))
		}
		reply := f.do(http.MethodPost, "/api/v1/import", body)
		require.Equal(t, c.brokenOff, reply.Code != http.StatusNoContent, name)
		require.True(t, c.least <= len(f.saved) && len(f.saved) <= c.most, "%s: %d rows", name, len(f.saved))
	}
}
