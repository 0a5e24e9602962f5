package sched

import "sync"

// ProbeLocks returns once each of the locks has been free. It holds one at a time.
func ProbeLocks(locks ...sync.Locker) {
	for _, l := range locks {
		l.Lock()
		l.Unlock() //nolint:staticcheck // getting the lock is the whole test
	}
}
