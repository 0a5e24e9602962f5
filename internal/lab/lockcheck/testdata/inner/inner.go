// Package inner has one of each fault that the checker must find, and their harmless likenesses.
package inner

import (
	"slices"
	"sync"
)

type Inner struct {
	mu, left, right sync.Mutex
	gate            sync.RWMutex
	Hook, Quiet     func()
}

func (in *Inner) Guarded(f func()) {
	in.gate.RLock()
	defer in.gate.RUnlock()
	f()
}

func (in *Inner) CallsBack() { in.Guarded(func() { in.Hook() }) }

func (in *Inner) CallsBackSafely() {
	in.mu.Lock()
	go in.Quiet()
	in.mu.Unlock()
	in.Quiet()
}

func (in *Inner) ReadsTwice() {
	in.Guarded(func() {
		_ = slices.ContainsFunc([]int{1}, func(int) bool {
			in.gate.RLock()
			defer in.gate.RUnlock()
			return true
		})
	})
}

func (in *Inner) LeftThenRight() {
	in.left.Lock()
	defer in.left.Unlock()
	in.right.Lock()
	defer in.right.Unlock()
}

func (in *Inner) RightThenLeft() {
	in.right.Lock()
	defer in.right.Unlock()
	in.left.Lock()
	defer in.left.Unlock()
}
