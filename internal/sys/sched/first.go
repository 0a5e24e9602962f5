package sched

import "sync/atomic"

// FirstError keeps the first failure of several tasks, so that the others can stop
// and the caller sees the cause alone. The zero value is ready, and safe for concurrent use.
type FirstError struct{ first atomic.Pointer[error] }

// Set records err, unless it is nil or comes after another.
func (e *FirstError) Set(err error) {
	if err != nil {
		e.first.CompareAndSwap(nil, &err)
	}
}

// Err returns the first failure, if there has been one.
func (e *FirstError) Err() error {
	if err := e.first.Load(); err != nil {
		return *err
	}
	return nil
}

// Each is like the function [Each], but begins no call after a failure, and returns only that one.
func (e *FirstError) Each(rt Runtime, n, width int, f func(i int) error) error {
	_ = Each(rt, n, width, func(i int) error {
		if e.Err() == nil {
			e.Set(f(i))
		}
		return nil
	})
	return e.Err()
}
