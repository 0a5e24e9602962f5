package etcd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMemberStopsWaitingForItsStreamsSoonAfterACutEnds(t *testing.T) {
	cutOff := []standing{{Phase: stalled}, {Phase: unreachable}, {Phase: unreachable}}
	joined := []standing{{Phase: stalled}, {Phase: leading}, {Phase: following}}
	const ended, wait = time.Minute, reconnectedStall + time.Second
	for name, c := range map[string]struct {
		cut  func(at time.Duration) bool
		want time.Duration
	}{
		"a starved member":  {func(time.Duration) bool { return false }, longStall + time.Second},
		"a cut that ends":   {func(at time.Duration) bool { return at < ended }, ended + wait},
		"a cut that recurs": {func(at time.Duration) bool { return at != ended && at < 2*ended }, 2*ended + wait},
	} {
		s := stall{began: time.Unix(1, 0)}
		var at time.Duration
		for ; ; at += time.Second {
			all := joined
			if c.cut(at) {
				all = cutOff
			}
			if shouldYield(all, 0, 3, s.isLong(s.began.Add(at), all)) {
				break
			}
		}
		require.Equal(t, c.want, at, name)
	}
}
