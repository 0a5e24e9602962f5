package fetch

import (
	"math"
	"time"
)

// bulkBurst is how much of the bulk rate may start at once.
const bulkBurst = 500 * time.Millisecond

// throttle paces bulk copying. It keeps the bytes that are owed rather than a time to sleep until,
// so that a new rate from control also applies to what was copied under the old one.
type throttle struct {
	owed float64       // bytes
	paid time.Duration // the uptime for which owed holds
	rate int64         // bytes a second since then; 0 is unlimited
}

// settle pays off what the time since the last call has earned, and takes the rate from now on.
func (t *throttle) settle(now time.Duration, rate int64) {
	t.owed = max(t.owed-float64(t.rate)*(now-t.paid).Seconds(), 0)
	t.paid, t.rate = now, rate
	if rate == 0 {
		t.owed = 0
	}
}

// burst returns how many bytes may start at once.
func (t *throttle) burst() int64 {
	if t.rate == 0 {
		return math.MaxInt64
	}
	return int64(float64(t.rate) * bulkBurst.Seconds())
}

func (t *throttle) charge(bytes int64) {
	if t.rate > 0 {
		t.owed += float64(bytes)
	}
}

// wait returns how long to hold bulk copying back before asking again, by when the rate may have changed.
func (t *throttle) wait() time.Duration {
	if t.owed == 0 {
		return 0
	}
	seconds := min(t.owed/float64(t.rate), maxRetry.Seconds())
	return time.Duration(math.Ceil(seconds * float64(time.Second)))
}
