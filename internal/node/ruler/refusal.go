package ruler

import (
	"errors"
)

// RefusedError is the failure of a query or a write that may work later, and that says nothing of the tenant's rows.
type RefusedError struct {
	Err error
	// Limit says that its cause is one of the tenant's limits, and no trouble of the cluster.
	Limit bool
	// away says that senders are refused too, so that it is an outage.
	away bool
	// waits says that the rule only waits, for senders or for another rule.
	waits bool
	// holds says that the wait is one after an outage, and lasts that no retry for the same slot can end it.
	holds, lasts bool
	// via has the rules through which a shortfall has reached this one. pending says that its end may yet be heard of.
	via     []uint64
	pending bool
}

func (e *RefusedError) Error() string { return e.Err.Error() }
func (e *RefusedError) Unwrap() error { return e.Err }

// refused makes a refusal of any error but nil.
func refused(err error) error {
	if err == nil {
		return nil
	}
	return &RefusedError{Err: err}
}

func refusalOf(err error) *RefusedError {
	refusal, _ := errors.AsType[*RefusedError](err)
	return refusal
}

func isRefusal(err error) bool { return refusalOf(err) != nil }

// ShortError is the failure of a write of which the tenant's limits have rejected some series. The others are saved.
type ShortError struct{ Err error }

func (e *ShortError) Error() string { return e.Err.Error() }
func (e *ShortError) Unwrap() error { return e.Err }

func isShort(err error) bool {
	_, short := errors.AsType[*ShortError](err)
	return short
}
