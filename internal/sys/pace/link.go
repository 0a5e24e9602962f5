package pace

import (
	"context"
	"math"
	"time"
)

const (
	// A queue on the node's own link delays every call, and a slow peer only its own. So the quickest of callsPerVerdict is judged.
	callsPerVerdict = 4
	// They are delayed if that took lateFactor times as long as in the calm, and linkMargin more.
	linkMargin = 2 * time.Millisecond
	// The link's speed is measured over linkSpan. If calls were delayed for over a third of it, the limit falls to linkShare of that.
	linkSpan, linkShare = 500 * time.Millisecond, 0.8
	// Otherwise it grows, by a step that starts at linkStep and itself grows by linkStepGrowth.
	linkStep, linkStepGrowth = 0.01, 1.1
	// A delay that outlasts maxLinkCuts in a row has another cause, such as busy processors. There is then no limit for linkRest.
	maxLinkCuts, linkRest = 3, 10 * time.Second
)

// link is the gate for what a node fetches for a rebuild. It has no limit until the node's small calls are delayed.
type link struct {
	gate
	// limit is in bytes a second, or zero.
	limit, step float64
	// cuts counts the last spans that lowered it. None does before the uptime restTill.
	cuts     int
	restTill time.Duration
	// calm is the usual time of the quickest of some calls, with nothing being fetched.
	calm time.Duration
	// calls counts those since the last verdict, and quickest is the least of their times.
	calls    int
	quickest time.Duration
	// These are of the span that began at the uptime began.
	began             time.Duration
	bytes             int64
	verdicts, delayed int
	// lastEnd is the uptime at which a fetch last ended.
	lastEnd time.Duration
}

// Called notes how long a small call to another node took.
func (b *Budget) Called(took time.Duration) {
	l := b.link
	if !l.mu.TryLock() { // a sample will do, and no request waits for it
		return
	}
	defer l.mu.Unlock()
	if l.calls++; l.calls == 1 || took < l.quickest {
		l.quickest = took
	}
	if l.calls < callsPerVerdict {
		return
	}
	switch l.calls = 0; {
	case !l.isIdle():
		if l.verdicts++; l.calm > 0 && l.quickest > lateFactor*l.calm+linkMargin {
			l.delayed++
		}
	case l.calm == 0:
		l.calm = l.quickest
	default:
		l.calm += (l.quickest - l.calm) / calmCommits
	}
}

func (l *link) isIdle() bool {
	return l.underWay == 0 && !l.timing && (l.lastEnd == 0 || l.rt.Uptime()-l.lastEnd > requestGap)
}

// Fetch waits until a peer may be asked for so many bytes. The caller calls done with those that came.
// Only a node that is Helping, and has requests, ever waits.
func (b *Budget) Fetch(ctx context.Context, bytes int64) (done func(got int64), err error) {
	if b == nil || !b.isHelping() || !b.demand().any() {
		return func(int64) {}, nil
	}
	l, s := b.link, &step{class: TwoCopies, cost: 1, room: math.MaxInt64}
	l.mu.Lock()
	if l.isIdle() {
		l.limit, l.cuts = 0, 0
		l.restart()
	}
	if l.limit > 0 {
		s.spacing = min(time.Duration(float64(bytes)/l.limit*float64(time.Second)), linkSpan)
	}
	l.mu.Unlock()
	if err := l.pass(ctx, s); err != nil {
		return nil, err
	}
	return func(got int64) { l.leave(s, got) }, nil
}

func (l *link) leave(s *step, got int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastEnd, l.bytes = l.rt.Uptime(), l.bytes+got
	if span := l.lastEnd - l.began; span >= linkSpan {
		l.steer(float64(l.bytes) / span.Seconds())
		l.restart()
	}
	l.release(s)
}

func (l *link) steer(speed float64) {
	switch {
	case 3*l.delayed <= l.verdicts || l.lastEnd < l.restTill:
		l.limit, l.step, l.cuts = l.limit*(1+l.step), min(l.step*linkStepGrowth, maxStep), 0
	case l.cuts < maxLinkCuts:
		l.limit, l.step, l.cuts = linkShare*speed, linkStep, l.cuts+1
	default:
		l.limit, l.cuts, l.restTill = 0, 0, l.lastEnd+linkRest
	}
}

func (l *link) restart() { l.began, l.bytes, l.verdicts, l.delayed = l.rt.Uptime(), 0, 0, 0 }
