package store_test

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestNothingIsSiftedForOrByRelease060(t *testing.T) {
	type released struct {
		MaxBytes int64
		Sift     bool
	}
	pass := func(from, to any) {
		encoded, err := cbor.Marshal(from)
		require.NoError(t, err)
		require.NoError(t, cbor.Unmarshal(encoded, to))
	}
	var (
		asked          = store.Terms{MaxBytes: 7, Sift: true}
		atOld          released
		atNew, fromOld store.Terms
	)
	pass(asked, &atOld)
	pass(asked, &atNew)
	pass(released{MaxBytes: 7, Sift: true}, &fromOld)
	require.Equal(t, released{MaxBytes: 7}, atOld)
	require.Equal(t, asked, atNew)
	require.Equal(t, store.Terms{MaxBytes: 7}, fromOld)
}
