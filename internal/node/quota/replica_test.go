package quota

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawReplica(t *rapid.T) *replica {
	drawn := changes{}
	for range rapid.IntRange(0, 8).Draw(t, "changes") {
		pick := func(values ...string) string { return rapid.SampledFrom(values).Draw(t, "") }
		drawn.add(pick(Defaults, "a"), Limit(pick("x", "y")), change{rapid.Uint64Range(1, 3).Draw(t, "version"), Value(pick("", "1", "2"))})
	}
	return new(replica).with(&replica{changes: drawn})
}

func TestReplicasMergeAlikeInEitherOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawReplica(t), drawReplica(t)
		before, err := a.encode()
		require.NoError(t, err)
		decoded, err := decodeReplica(before)
		require.NoError(t, err)
		one, other := a.with(b), b.with(decoded)
		require.Equal(t, one.settings(), other.settings())
		require.Equal(t, one.digest, other.digest)
		after, err := a.encode()
		require.NoError(t, err)
		require.Equal(t, before, after)
	})
}

func FuzzReplica(f *testing.F) {
	encoded, err := (&replica{changes: changes{"a": {DropSeries: {1, `["up"]`}}}, known: true}).encode()
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		r, err := decodeReplica(encoded)
		if err != nil {
			return
		}
		encoded, err = r.encode()
		require.NoError(t, err)
		again, err := decodeReplica(encoded)
		require.NoError(t, err)
		require.Equal(t, r.digest, again.digest)
	})
}
