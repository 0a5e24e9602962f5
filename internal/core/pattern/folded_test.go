package pattern

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWideRangesThatIgnoreCaseCountAsTerms(t *testing.T) {
	for _, class := range []string{`[B-\x{1e942}]`, "[B-\U0001e942]", `[]-\x{1e942}]`, `[[:digit:]\]B-\x{1e942}]`, `[\\x{1e941}-\x{1e942}]`} {
		_, err := Compile("(?si)" + strings.Repeat(class, 40))
		require.ErrorIs(t, err, ErrRepeats, class)
		require.Zero(t, RepeatedTerms(strings.Repeat(class, 40)), class)
	}
	for _, ordinary := range []string{`[a-z0-9]`, `[а-я]`, `[\x{1e900}-\x{1e942}]`, `[ab]-東京|`} {
		_, err := Compile("(?i)" + strings.Repeat(ordinary, 1000))
		require.NoError(t, err, ordinary)
	}
}
