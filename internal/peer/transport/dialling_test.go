package transport

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallToAPeerThatIsCutOffCostsOneDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		c := newConn(func() (net.Conn, error) {
			dials.Add(1)
			time.Sleep(connectTimeout)
			return nil, os.ErrDeadlineExceeded
		})
		_, err := c.roundTrip(t.Context(), frame{label: "lab/echo"})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		time.Sleep(lastKnockGap)
		require.EqualValues(t, 1, dials.Load())
	})
}
