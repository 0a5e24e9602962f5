package main

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
)

func TestNoRouteTakesAMethodThatItDoesNotCarryOut(t *testing.T) {
	require.Zero(t, routetest.Walk(t, controlRoutes(nil, prometheus.NewRegistry(), nil)))
}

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
