package rows

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextsShareAllThatIsAroundTheirDifference(t *testing.T) {
	text := strings.Repeat("abcdefg", longStep/2)
	for before := range len(text) {
		for _, after := range []int{0, 1, 5, longStep - 1, longStep, 2*longStep + 21} {
			a, b := text[:before]+"X"+text[:after], text[:before]+"YZ"+text[:after]
			require.Equal(t, []int{before, after}, []int{sharedPrefix(a, b), sharedSuffix(a, b)})
			require.Equal(t, []int{before, after}, []int{sharedPrefix(text[:before], b), sharedSuffix(a, text[:after])})
		}
	}
}
