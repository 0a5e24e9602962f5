package prom

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// releasedAnswers has checksums that this test gave on release 0.7.0, for each function of a range but those that seek a peak.
var releasedAnswers = map[string]uint32{
	"absent_over_time($)": 0xc889a49a,
	"avg_over_time($)":    0x10dc81a8,
	"changes($)":          0x91aaf8ef,
	"count_over_time($)":  0x744992cf,
	"delta($)":            0xcd292caa,
	"deriv($)":            0x9bb4692c,
	"double_exponential_smoothing($, 0.5, 0.5)": 0x59c3577d,
	"first_over_time($)":                        0xea31e966,
	"idelta($)":                                 0x5152e7ac,
	"increase($)":                               0x98e8b69f,
	"integral($)":                               0xe721cc1b,
	"irate($)":                                  0x86a9c2b4,
	"last_over_time($)":                         0x3f4acd79,
	"mad_over_time($)":                          0xc8d13eca,
	"predict_linear($, 60)":                     0x72e6ae58,
	"present_over_time($)":                      0x2b8b0ad5,
	"quantile_over_time(0.9, $)":                0x1e1fe0ba,
	"rate($)":                                   0x1f9d0361,
	"resets($)":                                 0x4a84bc13,
	"stddev_over_time($)":                       0x13b77994,
	"stdvar_over_time($)":                       0x93b42b89,
	"sum_over_time($)":                          0x04da1b99,
	"ts_of_first_over_time($)":                  0xb9a4efd8,
	"ts_of_last_over_time($)":                   0x06729122,
	"x_total":                                   0x89ada92d,
}

func TestOtherFunctionsOfTwinsWithGapsAnswerAsReleased(t *testing.T) {
	f, random := newFixture(t, querytest.Options{}, engine.Config{Experimental: true}), rand.New(rand.NewPCG(3, 4))
	var batch rows.Batch
	for pod := range 10 {
		for _, agent := range []string{"a", "b", "c"}[:2+pod%2] {
			series, phase := rows.NewSeries("t", rowstest.Labels("x_total", pairs.DefaultLabel, agent, "pod", fmt.Sprint(pod))), random.Int64N(3)*5
			for at := phase; at < 3000; at += 15 * []int64{1, 1, 1, 1, 1, 1, 1, 2, 3, 12}[random.IntN(10)] {
				since := at % int64(700+100*pod) // the counter's last reset
				batch.Add(series, 1000*at, math.Float64bits(float64(since*since/100)), "")
			}
		}
	}
	f.Write(&batch)
	for text, want := range releasedAnswers {
		sum := crc32.NewIEEE()
		for _, window := range []string{"10s", "1m", "10m"} {
			for _, filters := range []string{"", `&extra_filters[]={pod!=""}&extra_filters[]={pod="0"}`} {
				_, body := f.ask("query_range?start=0&end=3700&step=37&query=round(" + strings.ReplaceAll(text, "$", "x_total["+window+"]") + ", 0.001)" + filters)
				require.Contains(t, body, `"success"`)
				_, _ = sum.Write([]byte(body))
			}
		}
		require.Equal(t, want, sum.Sum32(), text)
	}
}
