package rulefile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

func TestATemplatePaysForCompilingItsExpressions(t *testing.T) {
	for text, want := range map[string]error{
		`{{ match "` + strings.Repeat("a", 1024) + `" "" }}`: nil,
		`{{ match "` + strings.Repeat("a", 1025) + `" "" }}`: rulefile.ErrTooCostly,
		`{{ range 100 }}{{ match "a{10}" "" }}{{ end }}`:     nil,
		`{{ range 100 }}{{ match "a{1000}" "" }}{{ end }}`:   rulefile.ErrTooCostly,
	} {
		_, err := expand(t, text)
		require.ErrorIs(t, err, want, "%.100s", text)
	}
}
