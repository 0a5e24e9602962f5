package limits

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func TestTheReplicaLabelIsOneLabel(t *testing.T) {
	c, err := parse([]byte("default: {replica_label: ha}\ntenants: {a: {separate_replicas: true}}"))
	require.NoError(t, err)
	require.Equal(t, quota.Limits{ReplicaLabel: "ha", SeparateReplicas: true}, c.tenants["a"].Limits)
	for _, bad := range []string{`""`, `__name__`, `"a, b"`, `[a, b]`} {
		_, err := parse([]byte("default: {replica_label: " + bad + "}"))
		require.ErrorContains(t, err, "line 1: replica_label takes one label", bad)
	}
}
