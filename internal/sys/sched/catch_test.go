package sched

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMistakeIsCaught(t *testing.T) {
	rt := Catching(Real)
	var none []error
	mistaken := func(i int) error { return none[i] }
	before := Mistakes()
	require.ErrorAs(t, Catch(rt, func() error { return Each(rt, 8, 4, mistaken) }), new(*MistakeError))
	require.Greater(t, Mistakes(), before)

	require.PanicsWithValue(t, "a broken rule", func() { _ = Catch(rt, func() error { panic("a broken rule") }) })
	require.Panics(t, func() { _ = Catch(Real, func() error { return mistaken(0) }) })
	require.Panics(t, func() {
		_ = Catch(rt, func() (err error) {
			Uncaught(func() { err = mistaken(0) })
			return err
		})
	})
}
