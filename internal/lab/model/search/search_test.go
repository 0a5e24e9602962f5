package search_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/model/search"
)

// counter counts to ten by ones and threes. Repair counts down, but from loopsAt it goes up.
type counter struct{ failsAt, loopsAt, healedAt int8 }

func (counter) Start() int8 { return 0 }

func (c counter) Healed(n int8) bool { return n == c.healedAt }

func (c counter) Steps(n int8, to search.Visit[int8]) {
	if n == c.loopsAt {
		to(search.Step{Format: "up", Repairs: true}, n+1)
	} else if n > 0 {
		to(search.Step{Format: "down", Repairs: true}, n-1)
	}
	for _, by := range []int8{1, 3} {
		st := search.Step{Format: "add %d", A: by}
		if n+by == c.failsAt {
			st.Shows = search.ShortAnswer
		}
		if n+by <= 10 {
			to(st, n+by)
		}
	}
}

const never = 100

func TestEveryStateIsVisited(t *testing.T) {
	r, err := search.Holds("", counter{failsAt: never, loopsAt: never}).Run()
	require.NoError(t, err)
	require.Equal(t, 11, r.States)
}

func TestAFailureHasAShortestPath(t *testing.T) {
	r, err := search.Holds("", counter{failsAt: 7, loopsAt: never}).Run()
	require.Error(t, err)
	require.Equal(t, []string{"add 1", "add 3", "add 3"}, r.Path)
}

func TestRepairMustComeToRest(t *testing.T) {
	require.Equal(t, search.NeverRests, search.Run(counter{failsAt: never, loopsAt: 4}).Failure, "in a circle")
	require.Equal(t, search.NeverRests, search.Run(counter{failsAt: never, loopsAt: never, healedAt: 1}).Failure, "too early")
}

func TestACheckMustReachWhatItExpects(t *testing.T) {
	sound := counter{failsAt: never, loopsAt: never}
	_, err := search.Holds("", sound, search.Released).Run()
	require.Error(t, err)
	_, err = search.Needs("", sound, "a clause", search.ShortAnswer).Run()
	require.Error(t, err)
}

func TestAClauseMayBeNeededOnlyForRest(t *testing.T) {
	_, err := search.Needs("", counter{failsAt: never, loopsAt: 4}, "a clause", search.NeverRests).Run()
	require.NoError(t, err)
}
