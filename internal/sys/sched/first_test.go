package sched_test

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestNoCallBeginsAfterTheFirstError(t *testing.T) {
	var first sched.FirstError
	var called []int
	err := first.Each(sched.Real, 5, 1, func(i int) error {
		called = append(called, i)
		if i == 2 {
			return io.EOF
		}
		return nil
	})
	require.Same(t, io.EOF, err)
	require.Equal(t, []int{0, 1, 2}, called)

	first.Set(errors.New("later"))
	require.Same(t, io.EOF, first.Err())
}
