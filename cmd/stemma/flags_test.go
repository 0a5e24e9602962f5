package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASizeIsReadAsMeantOrRefused(t *testing.T) {
	for text, want := range map[string]byteSize{"1048576": 1 << 20, "4gib": 4 << 30, "500mb": 500e6, "1.125GB": 1125e6,
		"1.5 GB": 1_500_000_000} {
		var size byteSize
		require.NoError(t, size.UnmarshalText([]byte(text)))
		require.Equal(t, want, size, text)
	}
	for _, text := range []string{"1,5GiB", "500Mb", "1 Gib", "500Mbit", "500.000", "1.500MB", "0", "-1", "50%", ""} {
		require.Error(t, new(byteSize).UnmarshalText([]byte(text)), text)
	}
}

func TestAddressesAreReadAsMeantOrRefused(t *testing.T) {
	var list addresses
	require.NoError(t, list.UnmarshalText([]byte("c1.example.com:9410,10.0.2.1:9410, [::1]:9410,")))
	require.Equal(t, addresses{"c1.example.com:9410", "10.0.2.1:9410", "[::1]:9410"}, list)
	for _, text := range []string{"", "c1:9410,c2", "c1:", "9410", "https://c1:9410"} {
		require.Error(t, new(addresses).UnmarshalText([]byte(text)), text)
	}
}
