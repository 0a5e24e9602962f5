package main

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAProbeOfControlIsAnsweredWhileItsDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cured, checks := make(chan struct{}), 0
		ready := promptly(func() error {
			checks++
			<-cured
			return nil
		})
		for range 3 {
			require.ErrorContains(t, ready(), "waits for its disk")
		}
		close(cured)
		require.NoError(t, ready())
		require.Equal(t, 2, checks)
	})
}
