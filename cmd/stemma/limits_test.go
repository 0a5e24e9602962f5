package main

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func TestEveryLimitHasAFlag(t *testing.T) {
	var flagged []quota.Limit
	for field := range reflect.TypeFor[tenantLimitsCmd]().Fields() {
		if limit := field.Tag.Get("limit"); limit != "" {
			flagged = append(flagged, quota.Limit(limit))
		}
	}
	require.Equal(t, quota.Names, flagged)
}
