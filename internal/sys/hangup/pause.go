package hangup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// A client can give up without a close that the node sees: its machine may be gone, or a proxy may wait on in its place.
// So a change that may have waited in a frozen process is refused. A client that is still there sends it again.

const (
	// The process looks at the clock every lookEvery, and has been paused if two looks are pauseOf apart.
	lookEvery, pauseOf = time.Second, 2500 * time.Millisecond
	// wakingFor is how long after a pause a request may be one that has waited through it.
	wakingFor = 3 * time.Second
)

var errPaused = errors.New("the node has just been paused, so the request may be older than another change; send it again if you still want it")

// looks has the times of the last look, and of the last that followed a pause.
type looks struct{ last, woke time.Time }

var watched atomic.Pointer[looks]

// WatchPauses notes those of the process, until ctx ends.
func WatchPauses(ctx context.Context) {
	defer watched.Store(nil)
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for l := (looks{last: time.Now()}); ; l = l.at(time.Now()) {
		watched.Store(new(l))
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (l looks) at(now time.Time) looks {
	if now.Sub(l.last) >= pauseOf {
		l.woke = now
	}
	return looks{now, l.woke}
}

type beganKey struct{}

// WithOneCall returns the context for a change whose request does not say when it was sent. Check then also fails after a pause.
func WithOneCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, beganKey{}, time.Now())
}

// checkPauses takes a look of its own, since the watcher may wake only after the handler has.
func checkPauses(ctx context.Context) error {
	began, oneCall := ctx.Value(beganKey{}).(time.Time)
	if l := watched.Load(); oneCall && l != nil && l.at(time.Now()).woke.After(began.Add(-wakingFor)) {
		return errPaused
	}
	return nil
}
