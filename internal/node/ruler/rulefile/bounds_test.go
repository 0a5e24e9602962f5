package rulefile_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

func TestAReplacementPaysForEachSearch(t *testing.T) {
	text := strings.Repeat("a", 8000)
	_, err := expand(t, `{{ reReplaceAll "b|a" "" "`+text+`" }}`)
	require.NoError(t, err)
	_, err = expand(t, `{{ reReplaceAll "a*b|a" "" "`+text+`" }}`)
	require.ErrorIs(t, err, rulefile.ErrTooCostly)
}

func TestATemplateEndsWithItsContext(t *testing.T) {
	compiled, err := rulefile.NewTemplate(`{{ range 100 }}{{ . }}{{ end }}`)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err = compiled.Expand(ctx, scope)
	require.ErrorIs(t, err, context.Canceled)
}

func TestATemplatesDepthIsBounded(t *testing.T) {
	const shorten = `{{ define "a" }}{{ if . }}{{ template "a" slice . 1 }}{{ end }}{{ end }}`
	for text, want := range map[string]error{
		shorten + `{{ range 9 }}{{ template "a" "` + strings.Repeat("x", 100) + `" }}{{ end }}`: nil,
		shorten + `{{ template "a" "` + strings.Repeat("x", 300) + `" }}`:                       rulefile.ErrTooCostly,
		`{{ if 0 }}` + strings.Repeat(`{{ else if 0 }}`, 400) + `{{ end }}`:                     nil,
		`{{ ` + strings.Repeat("(", 2000) + "1" + strings.Repeat(")", 2000) + ` }}`:             rulefile.ErrTooCostly,
	} {
		_, err := expand(t, text)
		require.ErrorIs(t, err, want, "%.100s", text)
	}
}
