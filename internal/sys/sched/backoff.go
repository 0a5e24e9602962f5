package sched

import "time"

// Backoff is the last of a run of pauses, each twice as long as the one before. The zero value begins a run.
// It only counts, since the libraries that also sleep do so on the real clock.
type Backoff time.Duration

// Next returns the next pause of a run that begins with first and grows to last.
func (b *Backoff) Next(first, last time.Duration) time.Duration {
	pause := min(max(2*time.Duration(*b), first), last)
	*b = Backoff(pause)
	return pause
}
