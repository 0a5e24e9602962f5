package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Patience is how long a call to the disk is waited for, where it has a limit.
	Patience = 30 * time.Second
	// maxHung bounds the calls that a waiter has left behind. Each keeps a thread.
	maxHung = 256
	// fewFiles is how many files may hang without that bound, however many readers each has. It is meant for a whole disk.
	fewFiles = 4
)

var (
	// errHung counts as Unreadable, and the others do not, since they say nothing of a file.
	errHung     = fmt.Errorf("the disk has not answered for %v: %w", Patience, syscall.ETIMEDOUT)
	errAllHung  = fmt.Errorf("the disk has left %d calls unanswered: %w", maxHung, syscall.EAGAIN)
	errListHung = fmt.Errorf("the disk does not answer: %w", syscall.EAGAIN)
)

// Hung reports whether err only means that a call to the disk has yet to return.
func Hung(err error) bool {
	return errors.Is(err, errHung) || errors.Is(err, errAllHung) || errors.Is(err, errListHung)
}

// waiter puts a time limit on calls that nothing can interrupt.
type waiter struct {
	rt sched.Runtime

	mu sync.Mutex
	// hung counts by file the calls that were left behind, and allHung is its sum.
	hung    map[string]int
	allHung int
}

func newWaiter(rt sched.Runtime) *waiter { return &waiter{rt: rt, hung: map[string]int{}} }

func (w *waiter) anyHung() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.allHung > 0
}

// busy fails if a call on one of the files has been left behind.
func (w *waiter) busy(op string, names ...string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		if w.hung[name] > 0 {
			return &fs.PathError{Op: op, Path: name, Err: errHung}
		}
	}
	return nil
}

// call is await for a call whose only result is an error.
func (w *waiter) call(op, name string, f func() error) error {
	var failure error
	if err := w.await(op, name, func() { failure = f() }, func() {}); err != nil {
		return err
	}
	return failure
}

// await runs call in a task of its own. If that takes too long it fails, and late is run when call has returned.
func (w *waiter) await(op, name string, call, late func()) (err error) {
	w.mu.Lock()
	if w.hung[name] > 0 {
		err = errHung
	} else if w.allHung >= maxHung && len(w.hung) > fewFiles {
		err = errAllHung
	}
	w.mu.Unlock()
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	var returned, abandoned bool // w.mu guards them
	done := sched.NewSignal()
	w.rt.Go(func() {
		call()
		w.mu.Lock()
		if returned = true; abandoned {
			w.count(name, -1)
		}
		isLate := abandoned
		w.mu.Unlock()
		if done.Notify(); isLate {
			late()
		}
	})
	// In two halves, so that a process which was frozen for all of one does not blame the disk.
	if !w.rt.Wait(context.Background(), done, Patience/2) {
		w.rt.Wait(context.Background(), done, Patience/2)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if abandoned = !returned; abandoned {
		w.count(name, 1)
		return &fs.PathError{Op: op, Path: name, Err: errHung}
	}
	return nil
}

func (w *waiter) count(name string, change int) {
	w.allHung += change
	if w.hung[name] += change; w.hung[name] == 0 {
		delete(w.hung, name)
	}
}
