// Package rulegaps checks that rules miss slots only during a fault and the wait after it.
package rulegaps

import (
	"fmt"
	"slices"
	"time"
)

const (
	// Takeover is how long a group may have no evaluator after a fault of one node has begun.
	Takeover = 10 * time.Second
	// longestWait is the default of the limit on the wait for silent senders.
	longestWait = time.Minute
)

// Faults are the spans of time in which slots may be missed: each fault, with the wait that the manual states for it.
type Faults [][2]time.Time

// Add adds a span.
func (f *Faults) Add(from, to time.Time) { *f = append(*f, [2]time.Time{from, to}) }

// AddOutage adds one after which groups start again, and wait for senders.
func (f *Faults) AddOutage(from, to time.Time) {
	to = to.Add(Takeover)
	f.Add(from, to.Add(min(2*to.Sub(from), longestWait)))
}

// Touch reports whether a slot was due during any.
func (f Faults) Touch(slot time.Time, interval time.Duration) bool {
	return slices.ContainsFunc(f, func(span [2]time.Time) bool { return slot.Add(interval).After(span[0]) && slot.Before(span[1]) })
}

// CheckSlots takes the slots that a rule has run, in order and in Unix milliseconds, and returns
// how many are missing between them. It fails unless they are on one schedule, and a fault touches each missing one.
func (f Faults) CheckSlots(slots []int64, interval time.Duration) (missing int, _ error) {
	step := interval.Milliseconds()
	for i := 1; i < len(slots); i++ {
		if gap := slots[i] - slots[i-1]; gap == 0 || gap%step != 0 {
			return 0, fmt.Errorf("a row at %d follows one at %d", slots[i], slots[i-1])
		}
		for slot := slots[i-1] + step; slot < slots[i]; slot += step {
			if missing++; !f.Touch(time.UnixMilli(slot), interval) {
				return 0, f.Unexcused(time.UnixMilli(slot))
			}
		}
	}
	return missing, nil
}

// Unexcused returns the error for a missing slot that none touches.
func (f Faults) Unexcused(slot time.Time) error {
	var spans []string
	for _, span := range f {
		spans = append(spans, fmt.Sprintf("[%v, %v]", span[0].Sub(slot).Round(time.Millisecond), span[1].Sub(slot).Round(time.Millisecond)))
	}
	return fmt.Errorf("a slot is missing outside any fault: %d, beside %s", slot.UnixMilli(), spans)
}
