package sched_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestPausesDoubleUpToTheLast(t *testing.T) {
	var b sched.Backoff
	for _, want := range []time.Duration{3, 6, 12, 20, 20} {
		assert.Equal(t, want, b.Next(3, 20))
	}
	assert.EqualValues(t, 2, b.Next(3, 2), "a lower limit holds at once")
}
