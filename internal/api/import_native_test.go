package api_test

import (
	"math"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

const nativePath = "/api/v1/import/native"

// nativeExport returns what a version of VictoriaMetrics exported, from their second row on, of series that take each of its codings.
func nativeExport(t *testing.T, version string) (body []byte, want []rowstest.Row) {
	body, err := os.ReadFile("vmnative/testdata/" + version + ".bin")
	require.NoError(t, err)
	var batch rows.Batch
	add := func(name string, count, jitter int64, value func(i int64) float64) {
		series := rows.NewSeries("default", rowstest.Labels(name, "note", "a\x01b"))
		for i := int64(1); i < count; i++ {
			batch.Add(series, 1_799_000_000_000+i*1000+i%3*jitter, math.Float64bits(value(i)), "")
		}
	}
	add("constant", 5, 0, func(int64) float64 { return 7 })
	add("regular", 5, 0, func(i int64) float64 { return float64(1000 * i) })
	for suffix, count := range map[string]int64{"": 6, "_long": 300} {
		add("rising"+suffix, count, 0, func(i int64) float64 { return float64(i*i) / 4 })
		add("noisy"+suffix, count, 1, func(i int64) float64 { return float64(i*7%5 - 2) })
	}
	return body, rowstest.List(&batch)
}

func TestANativeImportReadsBothLayouts(t *testing.T) {
	for _, version := range []string{"1.79", "1.151"} {
		body, want := nativeExport(t, version)
		f := newFront(api.Config{})
		requireReply(t, f.post(nativePath, gzipped(t, body), "Content-Encoding", "gzip"), http.StatusNoContent)
		require.ElementsMatch(t, want, f.saved, version)

		requireReply(t, f.post(nativePath, body[:len(body)-1]), http.StatusBadRequest, "ends within a block")
	}
	requireReply(t, newFront(api.Config{}).post(nativePath, []byte(upLine)), http.StatusBadRequest, "not a native export")
}

func TestADamagedNativeImportIsTheSendersFault(t *testing.T) {
	body, _ := nativeExport(t, "1.151")
	rapid.Check(t, func(t *rapid.T) {
		damaged := append([]byte(nil), body...)
		for range rapid.IntRange(1, 4).Draw(t, "bytes") {
			damaged[rapid.IntRange(0, len(body)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		}
		require.Contains(t, []int{http.StatusNoContent, http.StatusBadRequest}, newFront(api.Config{}).post(nativePath, damaged).Code)
	})
}
