package hangup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAChangeThatMayHaveWaitedThroughAPauseIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watched.Store(&looks{last: time.Now()})
		before := WithOneCall(t.Context())
		require.NoError(t, Check(before))
		time.Sleep(pauseOf) // nothing looks
		require.ErrorIs(t, Check(WithOneCall(t.Context())), errPaused, "the watcher has yet to wake")
		require.NoError(t, Check(t.Context()))

		go WatchPauses(t.Context())
		synctest.Wait()
		time.Sleep(time.Minute)
		require.NoError(t, Check(before), "it runs, so there is no pause")
	})
}

func TestAPauseCountsForTheRequestsThatBeganBeforeItOrJustAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer watched.Store(nil)
		l, before := looks{last: time.Now()}, WithOneCall(t.Context())
		run := func(seconds int) {
			for range seconds {
				l = l.at(time.Now())
				watched.Store(new(l))
				time.Sleep(lookEvery)
			}
		}
		time.Sleep(pauseOf)
		run(2)
		justAfter := WithOneCall(t.Context())
		run(60)
		require.ErrorIs(t, Check(before), errPaused)
		require.ErrorIs(t, Check(justAfter), errPaused)
		require.NoError(t, Check(WithOneCall(t.Context())))
	})
}
