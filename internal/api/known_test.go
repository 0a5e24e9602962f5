package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownPointsThatNameAJobAreNotThatService(t *testing.T) {
	known.Fails(t, "otlp-job-attribute-merges", `two sources share a series`, func(t *testing.T) {
		service, other, f := pmetric.NewMetrics(), pmetric.NewMetrics(), newFront(api.Config{})
		addGauge(newScope(service, "service.name", "shop"), "calls")
		addGauge(newScope(other), "calls", "job", "shop")
		f.postOTLP(t, service)
		f.postOTLP(t, other)
		require.NotEqual(t, f.saved[0].Labels, f.saved[1].Labels, "two sources share a series")
	})
}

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

func TestKnownASlowedImportReadsOftenEnoughForAnExport(t *testing.T) {
	const exportWaits = 2 * time.Minute
	known.Fails(t, "slow-import-cuts-piped-export", "the import stopped reading", func(t *testing.T) {
		var longest time.Duration
		synctest.Test(t, func(t *testing.T) {
			body := &timedReader{Reader: strings.NewReader(strings.Repeat(lineOf("m", 1000), 150)), last: time.Now()}
			requireReply(t, limitedFront(t, "default: {rows_per_second: 300}").do(http.MethodPost, "/api/v1/import", body), http.StatusNoContent)
			longest = body.longest
		})
		require.Less(t, longest, exportWaits, "the import stopped reading")
	})
}

func TestKnownANullValueInOTLPIsRejectedAlone(t *testing.T) {
	const points = `{"asDouble":null,"timeUnixNano":"1000000"},{"asDouble":1,"timeUnixNano":"2000000"}`
	const body = `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"ratio","gauge":{"dataPoints":[` + points + `]}}]}]}]}`
	known.Fails(t, "otlp-json-null-refuses-all", "unsupported value type", func(t *testing.T) {
		requireReply(t, newFront(api.Config{}).post("/otlp/v1/metrics", []byte(body), "Content-Type", "application/json"), http.StatusOK, "untranslatable")
	})
}
