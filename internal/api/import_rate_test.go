package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// timedReader notes the longest time between two reads.
type timedReader struct {
	io.Reader
	last    time.Time
	longest time.Duration
}

func (r *timedReader) Read(buf []byte) (int, error) {
	r.longest, r.last = max(r.longest, time.Since(r.last)), time.Now()
	return r.Reader.Read(buf)
}

func TestASlowedImportReadsOftenEnoughForAnExport(t *testing.T) {
	const exportWaits = 2 * time.Minute
	var longest time.Duration
	synctest.Test(t, func(t *testing.T) {
		body := &timedReader{Reader: strings.NewReader(strings.Repeat(lineOf("m", 1000), 150)), last: time.Now()}
		requireReply(t, limitedFront(t, "default: {rows_per_second: 300}").do(http.MethodPost, "/api/v1/import", body), http.StatusNoContent)
		longest = body.longest
	})
	require.Less(t, longest, exportWaits, "the import stopped reading")
}
