package parse

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func TestPlainLabelsAreExactlyTheValidOnesInASCII(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoded []byte
		for _, name := range rapid.SliceOfN(rapid.SampledFrom([]string{"", "A", rows.MetricName, "a", "ab", "b", "é"}), 0, 3).Draw(t, "names") {
			encoded = rows.AppendLabel(encoded, name, rapid.StringOfN(rapid.RuneFrom([]rune("x\n\x12")), 1, 3, -1).Draw(t, "value"))
		}
		agree := func(labels string) {
			_, why := checkLabels(labels)
			require.Equal(t, isCanonical(labels) && why == nil && isASCII(labels), isPlain(labels), "%q", labels)
		}
		for at, was := range encoded {
			agree(string(encoded[:at]))
			for _, encoded[at] = range []byte{0, 1, was - 1, was + 1, 0x7f, 0x80, was} {
				agree(string(encoded))
			}
		}
	})
}
