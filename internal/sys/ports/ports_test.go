package ports

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreNotGivenOutTwice(t *testing.T) {
	first, release, err := Reserve(2 * blockPorts)
	require.NoError(t, err)
	defer release()
	for _, block := range []int{first, first + blockPorts} {
		_, ok := reserve(block, 1)
		require.False(t, ok)
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first))
	require.NoError(t, err, "the lock leaves the port itself free")
	require.NoError(t, listener.Close())

	_, _, err = Reserve(10_000)
	require.Error(t, err)
}
